package dev.ebb.sql.value;

import static java.util.Objects.requireNonNull;

import dev.ebb.api.Context;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Schema;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The record between stages: it removes one copy of {@code before}, and adds one of {@code after}.
 * A stage splits it only where the next keys of the two rows differ. A row and its retraction thus
 * take the same channel, and no stage sees a retraction before its row.
 */
public record RowChange(@Nullable Object @Nullable [] before, @Nullable Object @Nullable [] after) {
  /** Emits a change, unless the two rows are equal or both absent. */
  public static void emitChange(
      @Nullable Object @Nullable [] before,
      @Nullable Object @Nullable [] after,
      Context<RowChange> context) {
    if (!Arrays.deepEquals(before, after)) {
      context.emit(new RowChange(before, after));
    }
  }

  public static Codec<RowChange> createCodec(RowCodec rowCodec) {
    return new Codec<>() {
      @Override
      public void encode(RowChange change, Encoder encoder) {
        encodeRow(change.before, encoder);
        encodeRow(change.after, encoder);
      }

      @Override
      public RowChange decode(Decoder decoder) {
        return new RowChange(decodeRow(decoder), decodeRow(decoder));
      }

      @Override
      public Schema getSchema() {
        var row = new Schema.NullableOf(rowCodec.getSchema());
        return new Schema.RecordOf(
            "RowChange",
            List.of(new Schema.Member("before", row), new Schema.Member("after", row)));
      }

      private void encodeRow(@Nullable Object @Nullable [] row, Encoder encoder) {
        encoder.writeByte(row == null ? 0 : 1);
        if (row != null) {
          rowCodec.encode(row, encoder);
        }
      }

      private @Nullable Object @Nullable [] decodeRow(Decoder decoder) {
        return decoder.readByte() == 0 ? null : rowCodec.decode(decoder);
      }
    };
  }

  /** Returns a row that has the change's key. */
  public @Nullable Object[] getAnyRow() {
    return after != null ? after : requireNonNull(before);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RowChange change
        && Arrays.deepEquals(before, change.before)
        && Arrays.deepEquals(after, change.after);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.deepHashCode(before) + Arrays.deepHashCode(after);
  }

  @Override
  public String toString() {
    return Arrays.deepToString(before) + " -> " + Arrays.deepToString(after);
  }
}

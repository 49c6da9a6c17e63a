package dev.ebb.sql.operator;

import dev.ebb.api.KeyType;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Schema;
import dev.ebb.sql.format.JsonRowWriter;
import dev.ebb.sql.plan.Column;
import dev.ebb.sql.plan.SqlType;
import dev.ebb.sql.value.RowCodec;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The values by which a stage is keyed. NULLs are equal. */
public record RowKey(@Nullable Object[] values) {
  /**
   * Returns the type of a group's or a join's key. A single string or integer has its plain text,
   * so producers that use it as their record key reach the right task directly.
   */
  public static KeyType<RowKey> createType(List<SqlType> types) {
    if (types.size() == 1 && types.getFirst().kind() == SqlType.Kind.STRING) {
      return createType(
          types,
          (key, text) -> KeyType.STRING.textWriter().accept(String.valueOf(key.values[0]), text));
    }
    var writers =
        types.stream().map(JsonRowWriter::createWriter).toArray(JsonRowWriter.ValueWriter[]::new);
    return createType(
        types,
        (key, text) -> {
          for (int index = 0; index < writers.length; index++) {
            if (index > 0) {
              text.writeByte(',');
            }
            writers[index].writeNullable(key.values[index], text);
          }
        });
  }

  /** Returns the type of a table's primary key, whose text is the key of the table's records. */
  public static KeyType<RowKey> createPrimaryType(List<Column> columns) {
    var writer = new JsonRowWriter(columns);
    return createType(Column.listTypes(columns), (key, text) -> writer.writeRow(key.values, text));
  }

  private static KeyType<RowKey> createType(
      List<SqlType> types, BiConsumer<RowKey, Encoder> textWriter) {
    return new KeyType<>(
        Codecs.declareCanonical(new KeyCodec(RowCodec.ofTypes(types))), textWriter);
  }

  boolean hasNullAt(int[] positions) {
    for (int position : positions) {
      if (values[position] == null) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RowKey key && Arrays.deepEquals(values, key.values);
  }

  @Override
  public int hashCode() {
    return Arrays.deepHashCode(values);
  }

  @Override
  public String toString() {
    return Arrays.deepToString(values);
  }

  private record KeyCodec(RowCodec rowCodec) implements Codec<RowKey> {
    @Override
    public void encode(RowKey key, Encoder encoder) {
      rowCodec.encode(key.values, encoder);
    }

    @Override
    public RowKey decode(Decoder decoder) {
      return new RowKey(rowCodec.decode(decoder));
    }

    @Override
    public Schema getSchema() {
      return rowCodec.getSchema();
    }
  }
}

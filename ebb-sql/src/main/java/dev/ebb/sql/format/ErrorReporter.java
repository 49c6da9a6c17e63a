package dev.ebb.sql.format;

import static java.util.Objects.requireNonNull;

import dev.ebb.api.Context;
import dev.ebb.api.OutputTag;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Encoder;
import dev.ebb.sql.plan.Column;
import dev.ebb.sql.value.ValueException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the rows that an operator omits to its statement's error topic. */
public final class ErrorReporter {
  public static final OutputTag<Bytes> TAG = new OutputTag<>("errors", Codecs.BYTES);

  private final JsonRowWriter rowWriter;

  public ErrorReporter(List<Column> columns) {
    rowWriter = new JsonRowWriter(Column.makeNamesUnique(columns));
  }

  /** Reports that {@code row} has arrived, or else that it has been retracted. */
  public void reportError(
      ValueException error, @Nullable Object[] row, boolean isAdded, Context<?> context) {
    var output = new Encoder();
    output.tryWriteAscii("{\"error\":");
    JsonRowWriter.writeString(requireNonNull(error.getMessage()), output);
    output.tryWriteAscii(",\"row\":");
    rowWriter.writeRow(row, output);
    output.tryWriteAscii(isAdded ? ",\"weight\":1}" : ",\"weight\":-1}");
    context.emit(TAG, output.asBytes());
  }
}

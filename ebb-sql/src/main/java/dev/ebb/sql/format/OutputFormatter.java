package dev.ebb.sql.format;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.sql.plan.OutputTable;
import dev.ebb.sql.plan.TopicFormat;
import dev.ebb.sql.value.RowChange;
import dev.ebb.sql.value.Values;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns a change into one record. Only for an upsert may it have two rows, with equal keys. */
public final class OutputFormatter implements Function<RowChange, Message> {
  private final TopicFormat format;
  private final int[] keyIndexes;
  private final JsonRowWriter keyWriter;
  private final JsonRowWriter rowWriter;
  private final int estimatedSizeBytes;

  public OutputFormatter(OutputTable table) {
    format = table.format();
    keyIndexes = Values.toIndexArray(table.primaryKey());
    keyWriter = new JsonRowWriter(table.primaryKey().stream().map(table.columns()::get).toList());
    rowWriter = new JsonRowWriter(table.columns());
    estimatedSizeBytes = 48 + 32 * table.columns().size();
  }

  @Override
  public Message apply(RowChange change) {
    var output = new Encoder(estimatedSizeBytes);
    @Nullable Object[] row = change.getAnyRow();
    boolean isRemoval = change.after() == null;
    Bytes key = null;
    if (format == TopicFormat.UPSERT_JSON) {
      keyWriter.writeRow(Values.selectColumns(row, keyIndexes), output);
      key = Bytes.wrap(output.toByteArray());
      output.clear();
      if (isRemoval) {
        return new Message(key, null);
      }
    }
    if (format == TopicFormat.DEBEZIUM_JSON) {
      output.tryWriteAscii(isRemoval ? "{\"before\":" : "{\"before\":null,\"after\":");
      rowWriter.writeRow(row, output);
      output.tryWriteAscii(isRemoval ? ",\"after\":null,\"op\":\"d\"}" : ",\"op\":\"c\"}");
    } else {
      rowWriter.writeRow(row, output);
    }
    return new Message(key, output.asBytes());
  }
}

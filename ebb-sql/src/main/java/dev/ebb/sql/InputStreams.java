package dev.ebb.sql;

import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.sql.format.InputParser;
import dev.ebb.sql.plan.InputTable;
import dev.ebb.sql.value.RowChange;
import dev.ebb.sql.value.RowCodec;
import java.util.HashMap;
import java.util.Map;

/** Reads each topic once, and parses it once for each table. Statements share nothing else. */
final class InputStreams {
  private final Pipeline pipeline;
  private final Map<String, Stream<Message>> messagesByTopic = new HashMap<>();
  private final Map<InputTable, Stream<RowChange>> rowsByTable = new HashMap<>();

  InputStreams(Pipeline pipeline) {
    this.pipeline = pipeline;
  }

  Stream<RowChange> getRows(InputTable table) {
    Stream<RowChange> rows = rowsByTable.get(table);
    if (rows == null) {
      long earlierCount =
          rowsByTable.keySet().stream()
              .filter(other -> other.topic().equals(table.topic()))
              .count();
      String name = table.topic() + ".parse" + (earlierCount == 0 ? "" : earlierCount + 1);
      pipeline.allowDeadLetters(name);
      rows =
          messagesByTopic
              .computeIfAbsent(table.topic(), pipeline::readFrom)
              .flatMap(
                  name,
                  new InputParser(table),
                  RowChange.createCodec(new RowCodec(table.columns())));
      rowsByTable.put(table, rows);
    }
    return rows;
  }
}

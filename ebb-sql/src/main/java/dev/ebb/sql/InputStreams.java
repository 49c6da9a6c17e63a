package dev.ebb.sql;

import static java.util.Objects.requireNonNull;

import dev.ebb.api.Message;
import dev.ebb.api.Pipeline;
import dev.ebb.api.Stream;
import dev.ebb.sql.format.InputParser;
import dev.ebb.sql.plan.Column;
import dev.ebb.sql.plan.InputTable;
import dev.ebb.sql.plan.Plan;
import dev.ebb.sql.value.RowChange;
import dev.ebb.sql.value.RowCodec;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Reads each topic once, and parses it once for each table. Statements share nothing else. */
final class InputStreams {
  private final Pipeline pipeline;
  private final Map<String, Stream<Message>> messagesByTopic = new HashMap<>();
  private final Map<InputTable, Set<Column>> usedColumnsByTable = new HashMap<>();
  private final Map<InputTable, Stream<RowChange>> rowsByTable = new HashMap<>();

  InputStreams(Pipeline pipeline, Plan plan) {
    this.pipeline = pipeline;
    plan.inserts().stream()
        .flatMap(insert -> insert.query().listScans().stream())
        .forEach(
            scan ->
                usedColumnsByTable
                    .computeIfAbsent(scan.table(), _ -> new HashSet<>())
                    .addAll(scan.columns()));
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
                  new InputParser(table, requireNonNull(usedColumnsByTable.get(table))),
                  RowChange.createCodec(new RowCodec(table.columns())));
      rowsByTable.put(table, rows);
    }
    return rows;
  }
}

package dev.ebb.connectors.jdbc;

import dev.ebb.connectors.jdbc.TargetTable.Change;
import dev.ebb.connectors.jdbc.TargetTable.Shape;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/**
 * Applies a transaction's changes in order, by a loop on the server. That plans each statement once
 * per block, without a prepared statement in the session. A DO block has no parameters, so the
 * records reach it in a setting of the transaction.
 */
final class ChangeScript {
  private static final String SEND = "SELECT FROM set_config(?, ?, true)";

  /** A block keeps its plans until it ends, at about 7 KiB for each column of the table. */
  private static final int MAX_PLANNED_COLUMNS = 8192;

  /** The fixed size of a plan, in columns. */
  private static final int PLAN_OVERHEAD = 16;

  /** Consecutive changes, which one DO block applies. */
  private record Block(
      String settingName, Map<Shape, Integer> indexesByShape, StringJoiner changes) {}

  private final TargetTable table;
  private final int maxShapesPerBlock;
  private final List<Block> blocks = new ArrayList<>();

  ChangeScript(TargetTable table) {
    this.table = table;
    maxShapesPerBlock = MAX_PLANNED_COLUMNS / (table.columns().size() + PLAN_OVERHEAD);
  }

  void addChange(Change change) {
    if (blocks.isEmpty() || !canAddShape(blocks.getLast(), change.shape())) {
      blocks.add(
          new Block(
              "ebb.changes" + blocks.size(),
              new LinkedHashMap<>(),
              new StringJoiner(",", "[", "]")));
    }
    Block block = blocks.getLast();
    int index =
        block.indexesByShape.computeIfAbsent(change.shape(), _ -> block.indexesByShape.size());
    block.changes.add("[" + index + "," + change.json() + "]");
  }

  void sendRecords(Connection connection) throws SQLException {
    try (PreparedStatement send = connection.prepareStatement(SEND)) {
      for (Block block : blocks) {
        send.setString(1, block.settingName);
        send.setString(2, block.changes.toString());
        send.execute();
      }
    }
  }

  /** Call it after {@link #sendRecords}. */
  void executeChanges(Connection connection) throws SQLException {
    for (Block block : blocks) {
      executeBlock(connection, block);
    }
  }

  private boolean canAddShape(Block block, Shape shape) {
    return block.indexesByShape.size() < maxShapesPerBlock
        || block.indexesByShape.containsKey(shape);
  }

  private void executeBlock(Connection connection, Block block) throws SQLException {
    String branches =
        block.indexesByShape.entrySet().stream()
            .map(
                shape ->
                    "WHEN %d THEN %s;"
                        .formatted(
                            shape.getValue(),
                            table.formatStatement(shape.getKey(), "ebb_block.fields")))
            .collect(Collectors.joining("\n"));
    String code =
        """
        #variable_conflict use_column
        <<ebb_block>> DECLARE shape integer; fields json;
        BEGIN
          FOR shape, fields IN SELECT (change->>0)::integer, change->1
            FROM json_array_elements(current_setting('%s')::json) AS change
          LOOP
            CASE shape %s END CASE;
          END LOOP;
        END
        """
            .formatted(block.settingName, branches);
    String literal = code.replace("\\", "\\\\").replace("'", "''");
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute("DO E'" + literal + "'");
    }
  }
}

package dev.ebb.connectors.jdbc;

import dev.ebb.connectors.jdbc.TargetTable.Change;
import dev.ebb.connectors.jdbc.TargetTable.Shape;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/**
 * Applies a transaction's changes in order, by a loop on the server. That plans each statement
 * once, without a prepared statement in the session. A DO block has no parameters, so the records
 * reach it in a setting of the transaction.
 */
final class ChangeScript {
  private static final String SEND = "SELECT FROM set_config('ebb.changes', ?, true)";

  private final TargetTable table;
  private final Map<Shape, Integer> indexesByShape = new LinkedHashMap<>();
  private final StringJoiner changes = new StringJoiner(",", "[", "]");

  ChangeScript(TargetTable table) {
    this.table = table;
  }

  void addChange(Change change) {
    int index = indexesByShape.computeIfAbsent(change.shape(), _ -> indexesByShape.size());
    changes.add("[" + index + "," + change.json() + "]");
  }

  void sendRecords(Connection connection) throws SQLException {
    try (PreparedStatement send = connection.prepareStatement(SEND)) {
      send.setString(1, changes.toString());
      send.execute();
    }
  }

  /** Call it after {@link #sendRecords}. */
  void executeChanges(Connection connection) throws SQLException {
    if (indexesByShape.isEmpty()) {
      return;
    }
    String branches =
        indexesByShape.entrySet().stream()
            .map(
                shape ->
                    "WHEN %d THEN %s;"
                        .formatted(
                            shape.getValue(),
                            table.formatStatement(shape.getKey(), "ebb_block.fields")))
            .collect(Collectors.joining("\n"));
    String block =
        """
        #variable_conflict use_column
        <<ebb_block>> DECLARE shape integer; fields json;
        BEGIN
          FOR shape, fields IN SELECT (change->>0)::integer, change->1
            FROM json_array_elements(current_setting('ebb.changes')::json) AS change
          LOOP
            CASE shape %s END CASE;
          END LOOP;
        END
        """
            .formatted(branches);
    String literal = block.replace("\\", "\\\\").replace("'", "''");
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute("DO E'" + literal + "'");
    }
  }
}

package dev.ebb.connectors.jdbc;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.sink.RejectedRecordException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/**
 * Turns records into statements. Their SQL has only names and types from the database's catalog. A
 * record is their one parameter, as JSON, which the server converts to the columns' types.
 *
 * @param sqlName qualified and quoted as SQL needs it
 */
record TargetTable(String sqlName, List<Column> columns) {
  private static final JsonMapper MAPPER = JsonMapper.shared();

  private static final String DESCRIBE =
      """
      SELECT attrelid::regclass::text AS sql_table, attname, quote_ident(attname) AS sql_name,
        format_type(atttypid, atttypmod) AS sql_type,
        EXISTS (SELECT FROM pg_constraint
          WHERE conrelid = attrelid AND contype = 'p' AND attnum = ANY (conkey)) AS is_key
      FROM pg_attribute WHERE attrelid = to_regclass(?) AND attnum > 0 AND NOT attisdropped
      ORDER BY attnum
      """;

  record Column(String name, String sqlName, String sqlType, boolean isKey) {}

  /** What a statement does. Records of the same shape share one. */
  record Shape(boolean isDeletion, List<Column> columns) {}

  record Change(Shape shape, String json) {}

  static TargetTable describeTable(Connection connection, String name)
      throws SQLException, IOException {
    try (PreparedStatement describe = connection.prepareStatement(DESCRIBE)) {
      describe.setString(1, name);
      ResultSet rows = describe.executeQuery();
      var columns = new ArrayList<Column>();
      String sqlName = null;
      while (rows.next()) {
        sqlName = rows.getString("sql_table");
        columns.add(
            new Column(
                rows.getString("attname"),
                rows.getString("sql_name"),
                rows.getString("sql_type"),
                rows.getBoolean("is_key")));
      }
      if (sqlName == null) {
        throw new IOException("the database has no table '" + name + "'");
      }
      return new TargetTable(sqlName, columns);
    }
  }

  /** Returns the table's present columns, which no ALTER can change until the transaction ends. */
  TargetTable lockTable(Connection connection) throws SQLException, IOException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("LOCK TABLE " + sqlName + " IN ROW EXCLUSIVE MODE");
    }
    return describeTable(connection, sqlName);
  }

  Change createChange(Message message) throws RejectedRecordException {
    Bytes value = message.value();
    if (value != null) {
      return createChange(/* isDeletion= */ false, parseObject(value, "value"));
    }
    List<Column> keyColumns = listKeyColumns();
    Bytes key = message.key();
    if (key == null || keyColumns.isEmpty()) {
      throw new RejectedRecordException(
          "a record without a value deletes a row, so it needs a key, and the table a primary key");
    }
    Change deletion =
        createChange(
            /* isDeletion= */ true,
            keyColumns.size() == 1
                ? Map.of(
                    keyColumns.getFirst().name, MAPPER.writeValueAsString(decodeText(key, "key")))
                : parseObject(key, "key"));
    if (!Set.copyOf(deletion.shape.columns).equals(Set.copyOf(keyColumns))) {
      throw new RejectedRecordException(
          "the key must have exactly the fields " + keyColumns.stream().map(Column::name).toList());
    }
    return deletion;
  }

  String formatStatement(Shape shape) {
    String record =
        "json_to_record(?::json) AS r (%s)"
            .formatted(joinColumns(shape.columns, "%1$s %2$s", ", "));
    if (shape.isDeletion) {
      return "DELETE FROM %s AS t USING %s WHERE %s"
          .formatted(sqlName, record, joinColumns(shape.columns, "t.%1$s = r.%1$s", " AND "));
    }
    String insert =
        "INSERT INTO %s (%s) SELECT * FROM "
            .formatted(sqlName, joinColumns(shape.columns, "%s", ", "));
    List<Column> keyColumns = listKeyColumns();
    return keyColumns.isEmpty() || !shape.columns.containsAll(keyColumns)
        ? insert + record
        : formatUpsert(
            record, insert, shape.columns.stream().filter(column -> !column.isKey).toList());
  }

  /**
   * It updates first, since an insert checks its row for NOT NULL before it finds a conflict. A
   * conflict remains only if another transaction inserts the same key.
   */
  private String formatUpsert(String record, String insert, List<Column> updated) {
    List<Column> keyColumns = listKeyColumns();
    String match = joinColumns(keyColumns, "t.%1$s = r.%1$s", " AND ");
    String update =
        updated.isEmpty()
            ? "SELECT FROM %s AS t, ebb_record AS r WHERE %s".formatted(sqlName, match)
            : "UPDATE %s AS t SET %s FROM ebb_record AS r WHERE %s RETURNING 1"
                .formatted(sqlName, joinColumns(updated, "%1$s = r.%1$s", ", "), match);
    return """
    WITH ebb_record AS (SELECT * FROM %s), ebb_update AS (%s)
    %s ebb_record WHERE NOT EXISTS (SELECT FROM ebb_update) ON CONFLICT (%s) DO %s
    """
        .formatted(
            record,
            update,
            insert,
            joinColumns(keyColumns, "%s", ", "),
            updated.isEmpty()
                ? "NOTHING"
                : "UPDATE SET " + joinColumns(updated, "%1$s = EXCLUDED.%1$s", ", "));
  }

  private Change createChange(boolean isDeletion, Map<String, String> fields)
      throws RejectedRecordException {
    var named = new ArrayList<Column>();
    ObjectNode row = MAPPER.createObjectNode();
    for (Map.Entry<String, String> field : fields.entrySet()) {
      Column column = findColumn(field.getKey());
      if (row.has(column.name)) {
        throw new RejectedRecordException("two fields match the column '" + column.name + "'");
      }
      row.putRawValue(column.name, new RawValue(field.getValue()));
      named.add(column);
    }
    return new Change(new Shape(isDeletion, named), MAPPER.writeValueAsString(row));
  }

  /** Letter case and underscores count only where they tell columns apart. */
  private Column findColumn(String fieldName) throws RejectedRecordException {
    for (Column column : columns) {
      if (column.name.equals(fieldName)) {
        return column;
      }
    }
    String letters = fieldName.replace("_", "");
    List<Column> similar =
        columns.stream()
            .filter(column -> column.name.replace("_", "").equalsIgnoreCase(letters))
            .toList();
    if (similar.size() != 1) {
      throw new RejectedRecordException(
          "%s has %s for the field '%s'"
              .formatted(sqlName, similar.isEmpty() ? "no column" : "several columns", fieldName));
    }
    return similar.getFirst();
  }

  private List<Column> listKeyColumns() {
    return columns.stream().filter(Column::isKey).toList();
  }

  private static String decodeText(Bytes bytes, String partName) throws RejectedRecordException {
    try {
      return StandardCharsets.UTF_8
          .newDecoder()
          .decode(ByteBuffer.wrap(bytes.array(), bytes.offset(), bytes.length()))
          .toString();
    } catch (CharacterCodingException _) {
      throw new RejectedRecordException("the " + partName + " is not UTF-8");
    }
  }

  /** Returns each field's JSON as it was written, so that only the server converts it. */
  private static Map<String, String> parseObject(Bytes json, String partName)
      throws RejectedRecordException {
    String text = decodeText(json, partName);
    var fields = new LinkedHashMap<String, String>();
    try (JsonParser parser = MAPPER.createParser(text)) {
      if (parser.nextToken() == JsonToken.START_OBJECT) {
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
          parser.nextToken();
          int start = (int) parser.currentTokenLocation().getCharOffset();
          parser.skipChildren().finishToken();
          fields.put(name, text.substring(start, (int) parser.currentLocation().getCharOffset()));
        }
      }
      if (!fields.isEmpty() && parser.nextToken() == null) {
        return fields;
      }
    } catch (JacksonException _) {
      // Its message quotes the record, which those who read the status may not be allowed to see.
    }
    throw new RejectedRecordException("the " + partName + " is no JSON object with fields");
  }

  /** {@code template} gets each column's name and type. */
  private static String joinColumns(List<Column> selected, String template, String delimiter) {
    return selected.stream()
        .map(column -> template.formatted(column.sqlName, column.sqlType))
        .collect(Collectors.joining(delimiter));
  }
}

package dev.ebb.connectors.jdbc;

import dev.ebb.api.sink.SinkBatch;
import dev.ebb.api.sink.SinkContext;
import dev.ebb.api.sink.TransactionalSink.Position;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** One sink's rows in a table that all sinks of a database share. The caller commits. */
record OffsetTable(SinkContext context) {
  /** Serializes the preparations of all sinks. */
  private static final String LOCK = "SELECT pg_advisory_xact_lock(hashtext('ebb_sink_offsets'))";

  private static final String EXISTS = "SELECT 1 WHERE to_regclass('ebb_sink_offsets') IS NOT NULL";

  private static final String CREATE =
      """
      CREATE TABLE IF NOT EXISTS ebb_sink_offsets (
        topic text, target text, cluster_id text, partition integer,
        next_offset bigint NOT NULL,
        has_advanced boolean NOT NULL DEFAULT false,
        update_time timestamptz NOT NULL DEFAULT now(),
        PRIMARY KEY (topic, target, cluster_id, partition))
      """;

  private static final String SELECT =
      """
      SELECT cluster_id, partition, next_offset, has_advanced FROM ebb_sink_offsets
      WHERE topic = ? AND target = ? ORDER BY update_time
      """;

  private static final String INSERT =
      """
      INSERT INTO ebb_sink_offsets (topic, target, cluster_id, partition, next_offset)
      SELECT ?, ?, ?, * FROM unnest(?::integer[], ?::bigint[]) ON CONFLICT DO NOTHING
      """;

  private static final String UPDATE =
      """
      UPDATE ebb_sink_offsets SET next_offset = end_offset, has_advanced = true, update_time = now()
      FROM unnest(?::integer[], ?::bigint[], ?::bigint[]) AS batch (index, stored_offset, end_offset)
      WHERE topic = ? AND target = ? AND cluster_id = ?
        AND partition = batch.index AND next_offset = stored_offset
      """;

  /**
   * Returns a statement which records that a table has had a JSON text as a key. No sink has an
   * empty topic. {@code tableName} is an SQL expression.
   */
  static String formatJsonKeyMarking(String tableName) {
    return """
    INSERT INTO ebb_sink_offsets (topic, target, cluster_id, partition, next_offset)
    VALUES ('', %s, 'json-keys', 0, 0) ON CONFLICT DO NOTHING
    """
        .formatted(tableName);
  }

  /** Returns the condition that {@link #formatJsonKeyMarking} makes true. */
  static String formatJsonKeyCondition(String tableName) {
    return "EXISTS (SELECT FROM ebb_sink_offsets WHERE topic = '' AND target = %s)"
        .formatted(tableName);
  }

  /** A user without the right to create tables can use one that exists. */
  static void createIfAbsent(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(LOCK);
      if (!statement.executeQuery(EXISTS).next()) {
        statement.execute(CREATE);
      }
    }
  }

  SequencedMap<String, Position> readPositions(Connection connection) throws SQLException {
    var positions = new LinkedHashMap<String, Position>();
    try (PreparedStatement select = connection.prepareStatement(SELECT)) {
      bindParameters(select, context.topic(), context.target());
      ResultSet rows = select.executeQuery();
      while (rows.next()) {
        String clusterId = rows.getString("cluster_id");
        Position previous = positions.getOrDefault(clusterId, new Position(new HashMap<>(), false));
        previous.offsets().put(rows.getInt("partition"), rows.getLong("next_offset"));
        positions.putLast(
            clusterId,
            new Position(
                previous.offsets(), previous.hasAdvanced() || rows.getBoolean("has_advanced")));
      }
    }
    return positions;
  }

  /** Returns false, and stores nothing, if this cluster's sink has a position. */
  boolean tryStoreStart(Connection connection, Map<Integer, Long> offsets) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(LOCK);
    }
    boolean isFirst = !readPositions(connection).containsKey(context.clusterId());
    if (isFirst) {
      insertOffsets(connection, offsets);
    }
    return isFirst;
  }

  /**
   * Moves each partition to the end of its batch, and locks it until the transaction ends.
   *
   * @throws IOException if a partition is not at the start of its batch
   */
  void advanceOffsets(Connection connection, List<SinkBatch> batches)
      throws SQLException, IOException {
    // A deploy can add partitions to the dead-letter topic.
    insertOffsets(
        connection,
        batches.stream()
            .filter(batch -> batch.storedOffset() == 0)
            .collect(Collectors.toMap(SinkBatch::partition, SinkBatch::storedOffset)));
    try (PreparedStatement update = connection.prepareStatement(UPDATE)) {
      bindParameters(
          update,
          batches.stream().mapToInt(SinkBatch::partition).toArray(),
          batches.stream().mapToLong(SinkBatch::storedOffset).toArray(),
          batches.stream().mapToLong(SinkBatch::endOffset).toArray(),
          context.topic(),
          context.target(),
          context.clusterId());
      if (update.executeUpdate() != batches.size()) {
        throw new IOException("the sink's offsets in the database have changed");
      }
    }
  }

  private void insertOffsets(Connection connection, Map<Integer, Long> offsets)
      throws SQLException {
    if (offsets.isEmpty()) {
      return;
    }
    var sorted = new TreeMap<>(offsets);
    try (PreparedStatement insert = connection.prepareStatement(INSERT)) {
      bindParameters(
          insert,
          context.topic(),
          context.target(),
          context.clusterId(),
          sorted.keySet().stream().mapToInt(Integer::intValue).toArray(),
          sorted.values().stream().mapToLong(Long::longValue).toArray());
      insert.execute();
    }
  }

  private static void bindParameters(PreparedStatement statement, Object... values)
      throws SQLException {
    for (int index = 0; index < values.length; index++) {
      statement.setObject(index + 1, values[index]);
    }
  }
}

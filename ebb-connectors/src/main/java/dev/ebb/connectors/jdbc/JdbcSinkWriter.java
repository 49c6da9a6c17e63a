package dev.ebb.connectors.jdbc;

import dev.ebb.api.Message;
import dev.ebb.api.sink.RejectedRecordException;
import dev.ebb.api.sink.SinkBatch;
import dev.ebb.api.sink.SinkWriter;
import dev.ebb.connectors.jdbc.TargetTable.Change;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Writes rows and their offsets in one transaction, over one connection. */
final class JdbcSinkWriter implements SinkWriter {
  /**
   * Data exceptions, violated constraints and check options, exceeded limits, a value for a
   * generated column, and a trigger's exception.
   */
  private static final Pattern REJECTION_STATE = Pattern.compile("(22|23|44|54)...|428C9|P0001");

  private final Connection connection;
  private final String tableName;
  private final OffsetTable offsets;

  /** As of the latest write, or null before the first. */
  private @Nullable TargetTable table;

  JdbcSinkWriter(Connection connection, String tableName, OffsetTable offsets) {
    this.connection = connection;
    this.tableName = tableName;
    this.offsets = offsets;
  }

  @Override
  public void writeBatches(List<SinkBatch> batches) throws RejectedRecordException, IOException {
    try {
      try {
        commitBatches(batches);
      } catch (RejectedRecordException rejection) {

        connection.rollback();
        throw rejection;
      }
    } catch (SQLException e) {
      throw new IOException("cannot write to '" + tableName + "'", findServerError(e));
    }
  }

  @Override
  public void close() throws IOException {
    try {
      connection.close();
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }

  private void commitBatches(List<SinkBatch> batches)
      throws RejectedRecordException, SQLException, IOException {
    TargetTable current =
        (table != null ? table : TargetTable.describeTable(connection, tableName))
            .lockTable(connection);
    table = current;
    var changes = new ArrayList<Change>();
    for (SinkBatch batch : batches) {
      for (Message message : batch.messages()) {
        changes.add(current.createChange(message));
      }
    }
    offsets.advanceOffsets(connection, batches);
    try {
      executeChanges(current, changes);
      connection.commit();
    } catch (SQLException e) {
      SQLException cause = findServerError(e);
      if (REJECTION_STATE.matcher(String.valueOf(cause.getSQLState())).matches()) {
        throw new RejectedRecordException(String.valueOf(cause.getMessage()), cause);
      }
      throw e;
    }
  }

  /** Only consecutive changes share a statement, so that they keep their order. */
  private void executeChanges(TargetTable current, List<Change> changes) throws SQLException {
    int index = 0;
    while (index < changes.size()) {
      TargetTable.Shape shape = changes.get(index).shape();
      try (PreparedStatement statement =
          connection.prepareStatement(current.formatStatement(shape))) {
        for (; index < changes.size() && changes.get(index).shape().equals(shape); index++) {
          statement.setString(1, changes.get(index).json());
          statement.addBatch();
        }
        statement.executeBatch();
      }
    }
  }

  private static SQLException findServerError(SQLException failure) {
    return Objects.requireNonNullElse(failure.getNextException(), failure);
  }
}

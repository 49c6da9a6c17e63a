package dev.ebb.connectors.jdbc;

import dev.ebb.api.Message;
import dev.ebb.api.sink.RejectedRecordException;
import dev.ebb.api.sink.SinkBatch;
import dev.ebb.api.sink.SinkWriter;
import dev.ebb.connectors.common.UnknownFailure;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** Writes rows and their offsets in one transaction. */
final class JdbcSinkWriter implements SinkWriter {
  /**
   * Data exceptions, violated constraints and check options, exceeded limits, a value for a
   * generated column, a type's syntax error, and a trigger's exception.
   */
  private static final Pattern REJECTION_STATE =
      Pattern.compile("(22|23|44|54)...|428C9|42601|P0001");

  /**
   * The state of the connection, the transaction, the server or the user's rights. PostgreSQL has
   * no complete list of the errors that a record can cause, so any other may be one.
   */
  private static final Pattern TRANSIENT_STATE =
      Pattern.compile("(08|25|28|3D|3F|40|53|55|57|58|72|F0)...|42501|XX00[12]|null");

  /** It reports a row that a security policy forbids, with the state of a missing privilege. */
  private static final String POLICY_ROUTINE = "ExecWithCheckOptions";

  private interface Step {
    void run() throws SQLException;
  }

  private final Database database;
  private final TargetTable table;
  private final OffsetTable offsets;

  JdbcSinkWriter(Database database, TargetTable table, OffsetTable offsets) {
    this.database = database;
    this.table = table;
    this.offsets = offsets;
  }

  @Override
  public void writeBatches(List<SinkBatch> batches) throws RejectedRecordException, IOException {
    try {
      database.runTransaction(connection -> commitBatches(connection, batches));
    } catch (SQLException e) {
      throw new IOException("cannot write to " + table.sqlName(), e);
    }
  }

  /** The records come before any row's lock, which a worker that stalls amid them would keep. */
  private ChangeScript commitBatches(Connection connection, List<SinkBatch> batches)
      throws RejectedRecordException, SQLException, IOException {
    TargetTable current = table.lockTable(connection);
    var script = new ChangeScript(current);
    for (SinkBatch batch : batches) {
      for (Message message : batch.messages()) {
        script.addChange(current.createChange(message));
      }
    }
    runRejectable(() -> script.sendRecords(connection));
    offsets.advanceOffsets(connection, batches);
    runRejectable(
        () -> {
          script.executeChanges(connection);
          connection.commit(); // It checks the deferred constraints.
        });
    return script;
  }

  private static void runRejectable(Step step) throws RejectedRecordException, SQLException {
    try {
      step.run();
    } catch (SQLException e) {
      String state = String.valueOf(e.getSQLState());
      if (REJECTION_STATE.matcher(state).matches() || violatesPolicy(e)) {
        throw new RejectedRecordException(String.valueOf(e.getMessage()), e);
      }
      if (TRANSIENT_STATE.matcher(state).matches()) {
        throw e;
      }
      throw new RejectedRecordException(String.valueOf(e.getMessage()), new UnknownFailure(e));
    }
  }

  private static boolean violatesPolicy(SQLException failure) {
    ServerErrorMessage error =
        failure instanceof PSQLException server ? server.getServerErrorMessage() : null;
    return error != null && POLICY_ROUTINE.equals(error.getRoutine());
  }
}

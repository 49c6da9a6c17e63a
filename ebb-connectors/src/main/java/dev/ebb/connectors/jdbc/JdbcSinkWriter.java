package dev.ebb.connectors.jdbc;

import dev.ebb.api.Message;
import dev.ebb.api.sink.RejectedRecordException;
import dev.ebb.api.sink.SinkBatch;
import dev.ebb.connectors.common.TrialWriter;
import dev.ebb.connectors.common.UnknownFailure;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.regex.Pattern;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** Writes rows and their offsets in one transaction. */
final class JdbcSinkWriter implements TrialWriter {
  /** A data exception, other than an exhausted sequence, needs a value to fail on. */
  private static final Pattern VALUE_STATE = Pattern.compile("22(?!00H)...");

  /**
   * Violated constraints and check options, exceeded limits, a value for a generated column, a
   * type's syntax error, and a trigger's exception. In a trigger's own statement, they concern its
   * SQL or another table.
   */
  private static final Pattern ROW_STATE = Pattern.compile("(23|44|54)...|428C9|42601|P0001");

  /** A line of an error's context that names a trigger's function, which has no parameters. */
  private static final Pattern TRIGGER_FRAME = Pattern.compile("PL/.*\\S\\(\\)");

  private static final String RAISE_ROUTINE = "exec_stmt_raise";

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
    runTransaction(connection -> commitBatches(connection, batches));
  }

  @Override
  public void tryBatch(SinkBatch batch) throws RejectedRecordException, IOException {
    runTransaction(
        connection -> {
          ChangeScript script = sendRecords(connection, List.of(batch));
          runRejectable(
              () -> {
                script.executeChanges(connection);
                try (Statement statement = connection.createStatement()) {
                  statement.execute("SET CONSTRAINTS ALL IMMEDIATE");
                }
              });
          connection.rollback();
          return script;
        });
  }

  private void runTransaction(Database.Transaction<?, RejectedRecordException> transaction)
      throws RejectedRecordException, IOException {
    try {
      database.runTransaction(transaction);
    } catch (SQLException e) {
      throw new IOException("cannot write to " + table.sqlName(), e);
    }
  }

  /** The records come before any row's lock, which a worker that stalls amid them would keep. */
  private ChangeScript commitBatches(Connection connection, List<SinkBatch> batches)
      throws RejectedRecordException, SQLException, IOException {
    ChangeScript script = sendRecords(connection, batches);
    offsets.advanceOffsets(connection, batches);
    runRejectable(
        () -> {
          script.executeChanges(connection);
          connection.commit(); // It checks the deferred constraints.
        });
    return script;
  }

  private ChangeScript sendRecords(Connection connection, List<SinkBatch> batches)
      throws RejectedRecordException, SQLException, IOException {
    TargetTable current = table.lockTable(connection);
    var script = new ChangeScript(current);
    for (SinkBatch batch : batches) {
      for (Message message : batch.messages()) {
        script.addChange(current.createChange(message));
      }
    }
    runRejectable(() -> script.sendRecords(connection));
    return script;
  }

  private static void runRejectable(Step step) throws RejectedRecordException, SQLException {
    try {
      step.run();
    } catch (SQLException e) {
      String state = String.valueOf(e.getSQLState());
      if (VALUE_STATE.matcher(state).matches() || concernsRow(e)) {
        throw new RejectedRecordException(String.valueOf(e.getMessage()), e);
      }
      if (TRANSIENT_STATE.matcher(state).matches()) {
        throw e;
      }
      throw new RejectedRecordException(String.valueOf(e.getMessage()), new UnknownFailure(e));
    }
  }

  private static boolean concernsRow(SQLException failure) {
    ServerErrorMessage error =
        failure instanceof PSQLException server ? server.getServerErrorMessage() : null;
    String routine = error == null ? null : error.getRoutine();
    boolean isInTrigger =
        error != null && TRIGGER_FRAME.matcher(String.valueOf(error.getWhere())).find();
    return (!isInTrigger || RAISE_ROUTINE.equals(routine))
        && (ROW_STATE.matcher(String.valueOf(failure.getSQLState())).matches()
            || POLICY_ROUTINE.equals(routine));
  }
}

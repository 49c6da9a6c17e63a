package dev.ebb.worker;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.Command.RecordFailedCall.Action;
import dev.ebb.cluster.metadata.FailedRecord;
import dev.ebb.worker.operator.Call;
import dev.ebb.worker.operator.CallGuard;
import dev.ebb.worker.operator.OutputLimit;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Why a task has ended its worker's incarnation.
 *
 * @param call null if the task was not in user code
 */
record CallFailure(
    TaskId task,
    @Nullable Call call,
    String reason,
    StackTraceElement[] stack,
    Action action,
    List<FailedRecord> recordsToSkip) {
  private static final int MAX_FRAME_COUNT = 20;

  static CallFailure ofError(TaskId task, CallGuard guard, Error error) {
    Action action =
        switch (error) {
          case OutputLimit.ExceededError _ -> Action.STOP;
          case StackOverflowError _ when !guard.isRepeatingBlock() -> Action.SKIP;
          default -> Action.RETRY;
        };
    String reason =
        action == Action.STOP
            ? String.valueOf(error.getMessage())
            : "threw %.500s".formatted(error);
    return new CallFailure(
        task, guard.findCall(), reason, error.getStackTrace(), action, guard.listRecordsToSkip());
  }

  /** Runs the record's codec. */
  Command createCommand(Incarnation worker) {
    if (call == null) {
      return createCommandWithoutRecord(worker);
    }
    var record = new FailedRecord(call.computeFingerprint(), reason);
    // If skipping the record has not prevented the failure, it would recur without end.
    Action chosen = action == Action.SKIP && recordsToSkip.contains(record) ? Action.RETRY : action;
    return new Command.RecordFailedCall(
        task, worker, describeError(worker), record, chosen, recordsToSkip);
  }

  Command createCommandWithoutRecord(Incarnation worker) {
    return new Command.RecordCrash(task, worker, describeError(worker));
  }

  String describeError(Incarnation worker) {
    return "on %s, %s %s".formatted(worker, call == null ? "it" : call, reason)
        + Arrays.stream(stack)
            .limit(MAX_FRAME_COUNT)
            .map(
                frame ->
                    "%n    at %s.%s(%s:%d)"
                        .formatted(
                            frame.getClassName(),
                            frame.getMethodName(),
                            frame.getFileName(),
                            frame.getLineNumber()))
            .collect(Collectors.joining());
  }
}

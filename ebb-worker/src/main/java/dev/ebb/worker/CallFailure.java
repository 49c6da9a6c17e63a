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
 * @param unmatchedRequest the last of {@code recordsToSkip}, or null if a call has matched it
 */
record CallFailure(
    TaskId task,
    @Nullable Call call,
    String reason,
    StackTraceElement[] stack,
    Action action,
    List<FailedRecord> recordsToSkip,
    @Nullable FailedRecord unmatchedRequest) {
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
        task,
        guard.findCall(),
        reason,
        error.getStackTrace(),
        action,
        guard.listRecordsToSkip(),
        guard.findUnmatchedRequest());
  }

  /** Runs the record's codec. */
  Command createCommand(Incarnation worker) {
    if (call == null) {
      return createCommandWithoutRecord(worker);
    }
    var record =
        new FailedRecord(
            call.computeFingerprint(),
            call.hasInitialFingerprint() ? null : call.toString(),
            reason);
    return new Command.RecordFailedCall(
        task, worker, describeError(worker), record, chooseAction(call, record), recordsToSkip);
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

  private Action chooseAction(Call failedCall, FailedRecord record) {
    // A request that misses a repeat of its own failure has the hash of a mutated record.
    if (unmatchedRequest != null
        && failedCall.hasInitialFingerprint()
        && failedCall.toString().equals(unmatchedRequest.startedCall())
        && reason.equals(unmatchedRequest.reason())) {
      return Action.REPLACE_SKIP;
    }
    // If skipping the record has not prevented the failure, it would recur without end.
    boolean wasSkipped =
        recordsToSkip.stream().anyMatch(other -> other.fingerprint() == record.fingerprint());
    return action == Action.SKIP && wasSkipped ? Action.RETRY : action;
  }
}

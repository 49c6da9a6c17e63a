package dev.ebb.worker;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.Command.RecordFailedCall.Action;
import dev.ebb.cluster.metadata.FailedRecord;
import dev.ebb.runtime.call.Call;
import dev.ebb.runtime.call.CallGuard;
import dev.ebb.runtime.call.StageFailedError;
import dev.ebb.runtime.call.UserCode;
import dev.ebb.runtime.keyed.compat.ChangedKeyError;
import dev.ebb.runtime.operator.OutputLimit;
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
    List<FailedRecord> recordsToSkip,
    boolean isReplayed) {
  private static final int MAX_FRAME_COUNT = 20;
  private static final int MAX_REASON_LENGTH = 500;
  private static final int MAX_ERROR_LENGTH = 10_000;
  private static final int MAX_AUTOMATIC_SKIP_COUNT = 2;

  static CallFailure ofError(TaskId task, CallGuard guard, Throwable thrown) {
    Call call = guard.findCall();
    Action action =
        switch (thrown) {
          case Error _ when isDeliberateStop(thrown) -> Action.STOP;
          case StackOverflowError _
              when !guard.isRepeatingBlock()
                  && !guard.stopsOnException()
                  && call != null
                  && !hasExhaustedSkips(guard, call) ->
              Action.SKIP;
          default -> Action.RETRY;
        };
    Throwable failure = UserCode.copyFailure(thrown);
    String reason =
        action == Action.STOP
            ? String.valueOf(thrown.getMessage())
            : "threw " + UserCode.truncateText(failure.toString(), MAX_REASON_LENGTH);
    return new CallFailure(
        task,
        call,
        guard.qualifyReason(reason),
        failure.getStackTrace(),
        action,
        guard.listRecordsToSkip(),
        guard.isRepeatingBlock());
  }

  /** Returns whether the JVM or the engine is at fault for {@code error}. */
  static boolean mustEndProcess(Throwable error) {
    return error instanceof VirtualMachineError
        || (!isDeliberateStop(error) && CallGuard.hasInterruptedEngine(error));
  }

  Command createCommand(Incarnation worker) {
    if (call == null) {
      return new Command.RecordCrash(task, worker, describeError(worker));
    }
    var record =
        new FailedRecord(call.position(), call.toString(), reason, isReplayed, call.isKeyed());
    return new Command.RecordFailedCall(
        task, worker, describeError(worker), record, action, recordsToSkip);
  }

  String describeError(Incarnation worker) {
    String error =
        "on %s, %s %s".formatted(worker, call == null ? "it" : call, reason)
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
    return UserCode.truncateText(error, MAX_ERROR_LENGTH);
  }

  private static boolean isDeliberateStop(Throwable error) {
    return error instanceof OutputLimit.ExceededError
        || error instanceof StageFailedError
        || error instanceof ChangedKeyError;
  }

  /** An automatic skip that keeps failing, or missing its record, must not recur without end. */
  private static boolean hasExhaustedSkips(CallGuard guard, Call call) {
    long failedCount =
        guard.listRecordsToSkip().stream()
            .filter(request -> request.position() == call.position())
            .count();
    long missedCount =
        guard.listUnmatchedRequests().stream()
            .filter(request -> call.toString().equals(request.call()))
            .filter(request -> request.reason().contains(StackOverflowError.class.getName()))
            .count();
    return failedCount + missedCount >= MAX_AUTOMATIC_SKIP_COUNT;
  }
}

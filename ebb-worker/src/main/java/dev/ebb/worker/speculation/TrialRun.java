package dev.ebb.worker.speculation;

import dev.ebb.runtime.call.UserCode;
import dev.ebb.state.TaskStore;
import java.util.Arrays;
import java.util.function.Supplier;

/** Runs a candidate version on a live task's store, outside the task's turns. */
public final class TrialRun {
  private TrialRun() {}

  /** Returns the result of {@code step}. If that throws, its open transaction is undone. */
  static <T> T callOnStore(TaskStore store, Supplier<T> step) {
    try {
      return step.get();
    } catch (Throwable e) {
      if (!hasCorruptedWorker(e)) {
        store.rollback();
      }
      throw e;
    }
  }

  /** Returns whether {@code failure} may have left the worker's stores half updated. */
  public static boolean hasCorruptedWorker(Throwable failure) {
    return failure instanceof VirtualMachineError
        && Arrays.stream(UserCode.copyFailure(failure).getStackTrace())
            .anyMatch(frame -> frame.getClassName().startsWith(TaskStore.class.getPackageName()));
  }
}

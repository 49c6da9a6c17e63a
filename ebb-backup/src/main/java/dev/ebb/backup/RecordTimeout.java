package dev.ebb.backup;

import dev.ebb.cluster.TaskId;
import dev.ebb.runtime.call.CallGuard;
import java.io.IOError;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Runs a task's user code on another thread, and fails where a cluster would stop the task. It
 * counts time in its own checks, so a pause of the whole process does not count.
 */
record RecordTimeout(Duration timeout) {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  void runTask(OfflineTask task, Transfers.Action<OfflineTask> action) throws IOException {
    var result =
        new FutureTask<>(
            () -> {
              action.run(task);
              return task;
            });
    // A daemon, since nothing can stop a call that never returns.
    Thread.ofPlatform().name("restore-" + task.getId()).daemon().start(result);
    try {
      awaitResult(result, task.getId(), task.getCallGuard());
    } catch (ExecutionException e) {
      switch (Objects.requireNonNull(e.getCause())) {
        case IOException cause -> throw cause;
        case IOError cause -> throw cause;
        case Throwable cause ->
            throw createFailure(
                task.getId(), task.getCallGuard(), "threw " + cause.getClass().getName(), cause);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the restore was interrupted");
    }
  }

  private void awaitResult(FutureTask<?> result, TaskId task, CallGuard guard)
      throws ExecutionException, InterruptedException, IOException {
    Duration blockedTime = Duration.ZERO;
    while (true) {
      CallGuard.Position position = guard.getPosition();
      try {
        result.get(CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        return;
      } catch (TimeoutException e) {
        blockedTime =
            position.equals(guard.getPosition()) ? blockedTime.plus(CHECK_INTERVAL) : Duration.ZERO;
        if (blockedTime.compareTo(timeout) >= 0 && guard.findCall() != null) {
          throw createFailure(
              task, guard, "exceeded the --record-timeout of " + timeout.toSeconds() + " s", e);
        }
      }
    }
  }

  private static IOException createFailure(
      TaskId task, CallGuard guard, String problem, Throwable cause) {
    return new IOException(
        ("%s %s in %s. Restore with the backup's shard count, deploy a fix or run 'ebb skip', and"
                + " take another backup")
            .formatted(
                task, problem, Objects.toString(guard.findCall(), "a record that was in flight")),
        cause);
  }
}

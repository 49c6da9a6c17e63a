package dev.ebb.worker.task;

import dev.ebb.worker.context.TaskSleep;
import dev.ebb.worker.context.WorkerResources;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Passes a worker's ticks to the tasks that need them. An idle task sleeps until its next timer or
 * input, so a tick reads one field of it, and not dozens of objects outside the CPU's cache.
 */
public final class TaskTicks {
  /** A longer step of the clock is a pause or a jump, which holds producers back. */
  private static final long MAX_STEP_MS = 400;

  private final WorkerResources worker;
  private final List<Task> tasks = new ArrayList<>();

  /** Those of {@link #tasks}, at the same indexes. */
  private final List<TaskSleep> sleeps = new ArrayList<>();

  private long lastTickMs;

  public TaskTicks(WorkerResources worker) {
    this.worker = worker;
  }

  /** Includes {@code task} until it is closed. */
  public void addTask(Task task) {
    tasks.add(task);
    sleeps.add(task.getSleep());
  }

  /** See {@link TaskReporter#getQueueDelayMs}. */
  public Duration findQueueDelay(long nowMs) {
    long delayMs = 0;
    for (int index = 0; index < tasks.size(); index++) {
      if (!sleeps.get(index).isAsleep()) {
        delayMs = Math.max(delayMs, tasks.get(index).getReporter().getQueueDelayMs(nowMs));
      }
    }
    return Duration.ofMillis(delayMs);
  }

  public void tick(long nowMs) {
    boolean isDisrupted =
        nowMs > lastTickMs + MAX_STEP_MS
            || worker.clients().isIsolated()
            || !worker.groupCommit().hasCapacity();
    boolean hasClockJumpedBack = nowMs < lastTickMs;
    lastTickMs = nowMs;
    boolean hasClosedTask = false;
    for (int index = 0; index < tasks.size(); index++) {
      Task task = tasks.get(index);
      if (hasClockJumpedBack
          || (isDisrupted && task.getExecutor().tracksProducers())
          || !sleeps.get(index).trySkipTick(nowMs)) {
        if (task.getLifecycle().isClosed()) {
          hasClosedTask = true;
        } else {
          task.getInput().tick(nowMs);
        }
      }
    }
    if (hasClosedTask) {
      tasks.removeIf(task -> task.getLifecycle().isClosed());
      sleeps.clear();
      tasks.forEach(task -> sleeps.add(task.getSleep()));
    }
  }
}

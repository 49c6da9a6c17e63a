package dev.ebb.worker.task;

import dev.ebb.worker.context.TaskServices;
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

  private final TaskServices services;
  private final List<Task> tasks = new ArrayList<>();
  private long lastTickMs;

  public TaskTicks(TaskServices services) {
    this.services = services;
  }

  /** Includes {@code task} until it is closed. */
  public void addTask(Task task) {
    tasks.add(task);
  }

  /** See {@link Task#getQueueDelayMs}. */
  public Duration findQueueDelay(long nowMs) {
    long delayMs = 0;
    for (Task task : tasks) {
      delayMs = Math.max(delayMs, task.getQueueDelayMs(nowMs));
    }
    return Duration.ofMillis(delayMs);
  }

  public void tick(long nowMs) {
    boolean isDisrupted =
        nowMs > lastTickMs + MAX_STEP_MS
            || services.isIsolated().getAsBoolean()
            || !services.groupCommit().hasCapacity();
    boolean hasClockJumpedBack = nowMs < lastTickMs;
    lastTickMs = nowMs;
    boolean hasClosedTask = false;
    for (Task task : tasks) {
      if (hasClockJumpedBack || !task.trySkipTick(nowMs, isDisrupted)) {
        if (task.isClosed()) {
          hasClosedTask = true;
        } else {
          task.tick(nowMs);
        }
      }
    }
    if (hasClosedTask) {
      tasks.removeIf(Task::isClosed);
    }
  }
}

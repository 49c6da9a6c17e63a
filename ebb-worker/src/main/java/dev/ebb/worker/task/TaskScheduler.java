package dev.ebb.worker.task;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.EventLoop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Runs a worker's runnable tasks in turn, and returns to the loop often enough for its I/O. */
public final class TaskScheduler {
  private static final long TIME_SLICE_NANOS = Duration.ofMillis(2).toNanos();

  private final EventLoop loop;
  private final WorkerMetrics metrics;
  private final Supplier<Duration> flushInterval;
  private final Runnable onIdle;
  private final BiConsumer<TaskId, Error> onError;
  private final LinkedHashSet<Task> runnableTasks = new LinkedHashSet<>();
  private boolean isScheduled;
  private long busyStartNanos;
  private long lastSliceEndNanos;

  /**
   * Creates an idle scheduler.
   *
   * @param onIdle runs each time that the last runnable task has finished
   * @param onError receives a JVM error that a task met; no task runs after that
   */
  public TaskScheduler(
      EventLoop loop,
      WorkerMetrics metrics,
      Supplier<Duration> flushInterval,
      Runnable onIdle,
      BiConsumer<TaskId, Error> onError) {
    this.loop = loop;
    this.metrics = metrics;
    this.flushInterval = flushInterval;
    this.onIdle = onIdle;
    this.onError = onError;
  }

  public boolean isIdle() {
    return !isScheduled;
  }

  void schedule(Task task) {
    runnableTasks.add(task);
    if (!isScheduled) {
      isScheduled = true;
      busyStartNanos = loop.getNanoTime();
      lastSliceEndNanos = busyStartNanos;
      loop.execute(this::runTimeSlice);
    }
  }

  private void runTimeSlice() {
    long nowNanos = loop.getNanoTime();
    long deadlineNanos = nowNanos + TIME_SLICE_NANOS;
    BooleanSupplier shouldYield = () -> loop.getNanoTime() - deadlineNanos >= 0;
    while (!runnableTasks.isEmpty() && nowNanos - deadlineNanos < 0) {
      Task task = runnableTasks.removeFirst();
      try {
        task.run(shouldYield);
      } catch (Error error) {
        onError.accept(task.getId(), error);
        return;
      }
      long startNanos = nowNanos;
      nowNanos = loop.getNanoTime();
      task.addExecutionNanos(nowNanos - startNanos);
    }
    if (nowNanos - busyStartNanos > flushInterval.get().toNanos()) {
      metrics.addSaturatedNanos(nowNanos - lastSliceEndNanos);
    }
    lastSliceEndNanos = nowNanos;
    if (runnableTasks.isEmpty()) {
      isScheduled = false;
      onIdle.run();
    } else {
      loop.schedule(Duration.ZERO, this::runTimeSlice);
    }
  }
}

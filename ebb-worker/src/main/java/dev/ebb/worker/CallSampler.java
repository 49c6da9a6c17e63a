package dev.ebb.worker;

import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.worker.scheduler.RunningTasks;
import java.time.Duration;
import java.util.SplittableRandom;

/** Samples the keys of a worker's calls by time, from another loop, while the worker is busy. */
final class CallSampler implements AutoCloseable {
  private static final long MEAN_INTERVAL_NANOS = Duration.ofMillis(25).toNanos();

  /** Below this execution load, in cores, few samples would find a call. */
  private static final double MIN_LOAD = 0.1;

  private final EventLoop loop;
  private final RunningTasks runningTasks;

  /** Random intervals avoid a fixed phase relative to the ticks. */
  private final SplittableRandom random = new SplittableRandom(0);

  private volatile boolean isEnabled;
  private boolean isScheduled;

  CallSampler(EventLoop systemLoop, RunningTasks runningTasks) {
    loop = systemLoop;
    this.runningTasks = runningTasks;
  }

  void observeLoad(WorkerReport report) {
    long executionNanos = report.tasks().stream().mapToLong(TaskReport::executionNanos).sum();
    boolean wasEnabled = isEnabled;
    isEnabled = executionNanos > MIN_LOAD * report.intervalNanos();
    if (isEnabled && !wasEnabled) {
      loop.execute(this::scheduleSample);
    }
  }

  @Override
  public void close() {
    isEnabled = false;
  }

  private void scheduleSample() {
    if (isEnabled && !isScheduled) {
      isScheduled = true;
      long delayNanos = MEAN_INTERVAL_NANOS / 2 + random.nextLong(MEAN_INTERVAL_NANOS);
      loop.schedule(Duration.ofNanos(delayNanos), this::takeSample);
    }
  }

  private void takeSample() {
    isScheduled = false;
    runningTasks.sampleCalls();
    scheduleSample();
  }
}

package dev.ebb.worker.standby;

import dev.ebb.cluster.background.BackgroundJob;
import dev.ebb.cluster.background.BackgroundScheduler;
import dev.ebb.cluster.io.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Paces the chunks of all seeds from and to a worker, as one background job. Those of migrations go
 * first, and then the oldest, so that a busy source loses its first task early.
 */
final class SeedPacer {
  /** Guarantees 5 MB/s, however small the background budget is. */
  private static final long MAX_NANOS_PER_BYTE = 200;

  /** One standby's position in the order of the steps. */
  final class Seed {
    private final long number = seedCount++;
    private boolean isMigrating;

    void setMigrating(boolean isMigrating) {
      this.isMigrating = isMigrating;
    }

    void submitStep(long byteCount, Runnable action) {
      steps.add(new Step(this, byteCount, action));
      if (steps.size() == 1) {
        scheduleStep();
      }
    }
  }

  private record Step(Seed seed, long byteCount, Runnable action) {}

  private static final Comparator<Step> ORDER =
      Comparator.<Step, Boolean>comparing(step -> !step.seed.isMigrating)
          .thenComparingLong(step -> step.seed.number);

  private final EventLoop loop;
  private final BackgroundJob job;
  private final List<Step> steps = new ArrayList<>();
  private long seedCount;
  private long lastByteCount;
  private long resumeNanos;

  SeedPacer(EventLoop loop, BackgroundScheduler scheduler) {
    this.loop = loop;
    resumeNanos = loop.getNanoTime();
    job = scheduler.createJob(BackgroundScheduler.Priority.MIGRATION);
  }

  Seed addSeed() {
    return new Seed();
  }

  void suspendSeeds(Duration duration) {
    resumeNanos = loop.getNanoTime() + duration.toNanos();
  }

  /** Waits for the previous step's bytes, since an older seed may yet submit the next step. */
  private void scheduleStep() {
    long costNanos = lastByteCount * BackgroundJob.TRANSFER_NANOS_PER_BYTE;
    job.setDeadline(Duration.ofNanos(lastByteCount * MAX_NANOS_PER_BYTE), costNanos);
    job.submitStep(costNanos, this::runStep);
  }

  private void runStep() {
    long suspensionNanos = resumeNanos - loop.getNanoTime();
    if (suspensionNanos > 0) {
      loop.schedule(Duration.ofNanos(suspensionNanos), this::runStep);
      return;
    }
    Step step = Collections.min(steps, ORDER);
    steps.remove(step);
    lastByteCount = step.byteCount;
    if (!steps.isEmpty()) {
      scheduleStep();
    }
    step.action.run();
  }
}

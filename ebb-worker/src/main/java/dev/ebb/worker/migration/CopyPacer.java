package dev.ebb.worker.migration;

import dev.ebb.cluster.background.BackgroundJob;
import dev.ebb.cluster.background.BackgroundScheduler;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.state.TransferPacer;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * Paces the chunks of all copies from and to a worker, as one background job. The oldest copy goes
 * first, so that a busy source loses its first task early, and tasks arrive one at a time.
 */
final class CopyPacer {
  /** Guarantees 5 MB/s, however small the background budget is. */
  private static final long MAX_NANOS_PER_BYTE = 200;

  private record Step(long copyNumber, int byteCount, Runnable action) {}

  private final EventLoop loop;
  private final BackgroundJob job;
  private final PriorityQueue<Step> steps =
      new PriorityQueue<>(Comparator.comparingLong(Step::copyNumber));
  private long copyCount;
  private int lastByteCount;
  private long resumeNanos;

  CopyPacer(EventLoop loop, BackgroundScheduler scheduler) {
    this.loop = loop;
    resumeNanos = loop.getNanoTime();
    job = scheduler.createJob(BackgroundScheduler.Priority.MIGRATION);
  }

  TransferPacer addCopy() {
    long copyNumber = copyCount++;
    return (byteCount, action) -> {
      steps.add(new Step(copyNumber, byteCount, action));
      if (steps.size() == 1) {
        scheduleStep();
      }
    };
  }

  void suspendCopies(Duration duration) {
    resumeNanos = loop.getNanoTime() + duration.toNanos();
  }

  /** Waits for the previous step's bytes, since an older copy may yet submit the next step. */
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
    Step step = steps.remove();
    lastByteCount = step.byteCount;
    if (!steps.isEmpty()) {
      scheduleStep();
    }
    step.action.run();
  }
}

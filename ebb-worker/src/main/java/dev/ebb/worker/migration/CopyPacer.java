package dev.ebb.worker.migration;

import dev.ebb.cluster.background.BackgroundJob;
import dev.ebb.cluster.background.BackgroundScheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.Executor;

/**
 * Paces the chunks of all copies from and to a worker, as one background job. The oldest copy goes
 * first, so that a busy source loses its first task early, and tasks arrive one at a time.
 */
final class CopyPacer {
  /** Guarantees 5 MB/s, however small the background budget is. */
  private static final Duration MAX_CHUNK_INTERVAL = Duration.ofMillis(50);

  private static final long CHUNK_COST_NANOS =
      StateCopy.CHUNK_BYTES * BackgroundJob.TRANSFER_NANOS_PER_BYTE;

  private record Step(long copyNumber, Runnable action) {}

  private final BackgroundJob job;
  private final PriorityQueue<Step> steps =
      new PriorityQueue<>(Comparator.comparingLong(Step::copyNumber));
  private long copyCount;

  CopyPacer(BackgroundScheduler scheduler) {
    job = scheduler.createJob(BackgroundScheduler.Priority.MIGRATION);
  }

  /** Returns the executor of a new copy. Each of its actions counts as one chunk. */
  Executor createChunkExecutor() {
    long copyNumber = copyCount++;
    return action -> {
      steps.add(new Step(copyNumber, action));
      if (steps.size() == 1) {
        scheduleStep();
      }
    };
  }

  private void scheduleStep() {
    job.setDeadline(MAX_CHUNK_INTERVAL, CHUNK_COST_NANOS);
    job.submitStep(CHUNK_COST_NANOS, this::runStep);
  }

  private void runStep() {
    Step step = steps.remove();
    if (!steps.isEmpty()) {
      scheduleStep();
    }
    step.action.run();
  }
}

package dev.ebb.worker.ownership;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.background.BackgroundJob;
import dev.ebb.cluster.background.BackgroundScheduler.Priority;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Starts a worker's checkpoint rounds. It captures the tasks one by one, so that their copies never
 * stall the loop together. A task that ends its block too late for a round gets a further one.
 */
final class CheckpointScheduler {
  /** Bounds the rate of object-store writes, unless a task is urgent. */
  private static final long MIN_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

  private static final Duration CAPTURE_TIMEOUT = Duration.ofMillis(500);
  private static final long CAPTURE_COST_NANOS = Duration.ofMillis(1).toNanos();
  private static final long BLOCK_END_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  private final WorkerServices worker;
  private final long maxIntervalNanos;
  private final BundleCollector collector;
  private final List<TaskCheckpointer> checkpointers = new ArrayList<>();
  private final Set<TaskCheckpointer> awaitedTasks = new HashSet<>();

  /** The tasks that a round has locked, and captures at the end of their blocks. */
  private final Set<TaskCheckpointer> pendingCaptures = new HashSet<>();

  private final List<CheckpointRound> closedRounds = new ArrayList<>();
  private @Nullable CheckpointRound openRound;
  private long roundCount;
  private long startNanos;
  private long intervalNanos;

  CheckpointScheduler(WorkerServices worker, Duration interval, Predicate<TaskId> isLocal) {
    this.worker = worker;
    maxIntervalNanos = interval.toNanos();
    collector = new BundleCollector(worker, isLocal);
    startNanos = worker.loop().getNanoTime();
  }

  void addTask(OwnedTask owned) {
    checkpointers.add(new TaskCheckpointer(owned, worker));
  }

  List<TaskCheckpointer> listCheckpointers() {
    return List.copyOf(checkpointers);
  }

  /** Adds a task to the open round. Call it between blocks, with the lock, which it releases. */
  void captureTask(TaskCheckpointer checkpointer) {
    if (openRound == null) {
      openRound = new CheckpointRound(worker, collector, roundCount++);
    }
    openRound.captureTask(checkpointer);
  }

  /** Unlocks a task whose capture awaits the end of a block. The caller will capture it instead. */
  void cancelPendingCapture(TaskCheckpointer checkpointer) {
    if (pendingCaptures.remove(checkpointer)) {
      stopAwaitingTask(checkpointer);
      checkpointer.getOwnedTask().unlock();
    }
  }

  void tick(long nowNanos) {
    pendingCaptures.removeIf(checkpointer -> checkpointer.getOwnedTask().isClosed());
    checkpointers.removeIf(checkpointer -> checkpointer.getOwnedTask().isClosed());
    if (nowNanos - startNanos > BLOCK_END_TIMEOUT_NANOS) {
      awaitedTasks.clear();
    }
    closeRoundIfCaptured();
    closedRounds.removeIf(CheckpointRound::isFinished);
    closedRounds.forEach(CheckpointRound::uploadIfComplete);
    if (closedRounds.isEmpty() && awaitedTasks.isEmpty() && isRoundDue(nowNanos - startNanos)) {
      startRound(nowNanos);
    }
    collector.startProbeIfDue(nowNanos);
  }

  private boolean isRoundDue(long elapsedNanos) {
    boolean isReplayLong =
        checkpointers.stream().mapToLong(TaskCheckpointer::getReplayNanos).sum()
            > TaskCheckpointer.MAX_REPLAY_NANOS;
    for (TaskCheckpointer task : checkpointers) {
      long dueNanos =
          isReplayLong || task.needsEarlierLog()
              ? Math.min(MIN_INTERVAL_NANOS, intervalNanos)
              : intervalNanos;
      if (task.canStart() && (elapsedNanos >= dueNanos || task.isUrgent())) {
        return true;
      }
    }
    return false;
  }

  private void startRound(long nowNanos) {
    startNanos = nowNanos;
    // The jitter spreads the rounds of workers that started together.
    intervalNanos = worker.loop().getRandom().nextLong(maxIntervalNanos * 9 / 10, maxIntervalNanos);
    BackgroundJob job = worker.background().createJob(Priority.CHECKPOINT);
    job.setDeadline(CAPTURE_TIMEOUT, checkpointers.size() * CAPTURE_COST_NANOS);
    awaitedTasks.addAll(checkpointers);
    submitCaptures(job, listCheckpointers().iterator());
  }

  private void submitCaptures(BackgroundJob job, Iterator<TaskCheckpointer> remaining) {
    job.submitStep(
        CAPTURE_COST_NANOS,
        () -> {
          long endNanos = worker.loop().getNanoTime() + CAPTURE_COST_NANOS;
          do {
            requestCapture(remaining.next());
          } while (remaining.hasNext() && worker.loop().getNanoTime() - endNanos < 0);
          if (remaining.hasNext()) {
            submitCaptures(job, remaining);
          }
        });
  }

  private void requestCapture(TaskCheckpointer checkpointer) {
    OwnedTask owned = checkpointer.getOwnedTask();
    if (checkpointer.canStart()) {
      owned.lock(
          () -> {
            pendingCaptures.add(checkpointer);
            owned.getTask().runBetweenBlocks(() -> runPendingCapture(checkpointer));
          });
    } else {
      stopAwaitingTask(checkpointer);
    }
  }

  private void runPendingCapture(TaskCheckpointer checkpointer) {
    if (!checkpointer.canCapture()) {
      cancelPendingCapture(checkpointer); // A migration has frozen it at the end of this block.
    } else if (pendingCaptures.remove(checkpointer)) {
      captureTask(checkpointer);
      stopAwaitingTask(checkpointer);
    }
  }

  private void stopAwaitingTask(TaskCheckpointer checkpointer) {
    awaitedTasks.remove(checkpointer);
    closeRoundIfCaptured();
  }

  private void closeRoundIfCaptured() {
    if (openRound != null && awaitedTasks.isEmpty()) {
      closedRounds.add(openRound);
      openRound = null;
      closedRounds.getLast().endCaptures();
    }
  }
}

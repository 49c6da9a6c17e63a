package dev.ebb.worker.ownership;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.background.BackgroundJob;
import dev.ebb.cluster.background.BackgroundScheduler.Priority;
import dev.ebb.worker.commit.ScanPacer;
import dev.ebb.worker.scheduler.CatchUpGate;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Starts a worker's checkpoint rounds. It captures the tasks one by one, with pauses unless
 * something waits for the round. A task that ends its block too late for a round gets a further
 * one.
 */
final class CheckpointScheduler {
  /** Bounds the rate of object-store writes, unless a task is urgent. */
  private static final long MIN_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

  /** Without a standby, or while a departing node's log replicas wait to become obsolete. */
  private static final long SHORT_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  /** Covers two short intervals, since the first round may precede the log's change of replicas. */
  private static final long MEMBER_CHANGE_NANOS = 2 * SHORT_INTERVAL_NANOS;

  /**
   * Bounds the CPU time of the replay when the standbys are lost too, as in a cluster's restart.
   */
  private static final long MAX_TOTAL_REPLAY_NANOS = Duration.ofSeconds(10).toNanos();

  /** Bounds the share of a core that the rounds of many small tasks take. */
  private static final long MIN_INTERVAL_NANOS_PER_TASK = Duration.ofMillis(20).toNanos();

  /** For this time after a task's arrival, its producers' redirects need the worker's idle time. */
  private static final long ARRIVAL_NANOS = Duration.ofSeconds(2).toNanos();

  private static final Duration CAPTURE_TIMEOUT = Duration.ofMillis(500);
  private static final long CAPTURE_COST_NANOS = Duration.ofMillis(1).toNanos();
  private static final long BLOCK_END_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  private final WorkerServices worker;
  private final long maxIntervalNanos;
  private final BundleCollector collector;
  private final CatchUpGate roundGate;
  private final List<TaskCheckpointer> checkpointers = new ArrayList<>();
  private final Set<TaskCheckpointer> awaitedTasks = new HashSet<>();
  private final ArrayDeque<TaskCheckpointer> unrequestedTasks = new ArrayDeque<>();

  /** The tasks that a round has locked, and captures at the end of their blocks. */
  private final Set<TaskCheckpointer> pendingCaptures = new HashSet<>();

  private final List<CheckpointRound> closedRounds = new ArrayList<>();
  private @Nullable CheckpointRound openRound;
  private final CapturePacer pacer = new CapturePacer();
  private final ScanPacer scans = new ScanPacer();
  private long roundCount;
  private long startNanos;
  private boolean isPaused;
  private long lastRequestNanos;
  private long memberChangeNanos;
  private long arrivalNanos;

  /** Shortens the intervals, which spreads the rounds of workers that started together. */
  private double intervalFactor;

  CheckpointScheduler(WorkerServices worker, Duration interval, Predicate<TaskId> isLocal) {
    this.worker = worker;
    maxIntervalNanos = interval.toNanos();
    roundGate = worker.resources().scheduler().createCatchUpGate();
    collector = new BundleCollector(worker, isLocal);
    startNanos = worker.loop().getNanoTime();
    memberChangeNanos = startNanos;
  }

  void addTask(OwnedTask owned) {
    arrivalNanos = worker.loop().getNanoTime();
    if (checkpointers.isEmpty()) {
      // An idle worker's round is overdue, and would start at once.
      startNanos = Math.max(startNanos, arrivalNanos - MIN_INTERVAL_NANOS);
    }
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

  void onMembersChanged() {
    memberChangeNanos = worker.loop().getNanoTime();
  }

  void tick(long nowNanos) {
    pendingCaptures.removeIf(checkpointer -> checkpointer.getOwnedTask().isClosed());
    boolean isScanDue = scans.tryStartScan(checkpointers.size());
    if (isScanDue) {
      checkpointers.removeIf(checkpointer -> checkpointer.getOwnedTask().isClosed());
    }
    if (isPaused && (pacer.isCaptureDue(nowNanos) || (isScanDue && isRoundAwaited()))) {
      resumeCaptures();
    }
    if (unrequestedTasks.isEmpty() && nowNanos - lastRequestNanos > BLOCK_END_TIMEOUT_NANOS) {
      awaitedTasks.clear();
    }
    closeRoundIfCaptured();
    closedRounds.removeIf(CheckpointRound::isFinished);
    closedRounds.forEach(CheckpointRound::uploadIfComplete);
    if (isScanDue && closedRounds.isEmpty() && awaitedTasks.isEmpty() && isRoundDue(nowNanos)) {
      startRound(nowNanos);
    }
    collector.startProbeIfDue(nowNanos);
  }

  private boolean isRoundDue(long nowNanos) {
    long totalReplayNanos = 0;
    long failoverReplayNanos = 0;
    long dueNanos = maxIntervalNanos;
    boolean canStart = false;
    for (TaskCheckpointer task : checkpointers) {
      boolean hasStandby = task.getOwnedTask().hasCurrentStandby();
      totalReplayNanos += task.getReplayNanos();
      failoverReplayNanos += hasStandby ? 0 : task.getReplayNanos();
      if (task.canStart()) {
        if (task.isUrgent()) {
          return true;
        }
        canStart = true;
        if (task.needsEarlyCheckpoint()) {
          dueNanos = Math.min(dueNanos, MIN_INTERVAL_NANOS);
        } else if (!hasStandby || nowNanos - memberChangeNanos < MEMBER_CHANGE_NANOS) {
          dueNanos = Math.min(dueNanos, SHORT_INTERVAL_NANOS);
        }
      }
    }
    if (failoverReplayNanos > TaskCheckpointer.MAX_REPLAY_NANOS
        || totalReplayNanos > MAX_TOTAL_REPLAY_NANOS) {
      dueNanos = Math.min(dueNanos, MIN_INTERVAL_NANOS);
    }
    if (nowNanos - arrivalNanos < ARRIVAL_NANOS) {
      dueNanos = maxIntervalNanos;
    }
    dueNanos =
        Math.clamp(checkpointers.size() * MIN_INTERVAL_NANOS_PER_TASK, dueNanos, maxIntervalNanos);
    // A backlog itself makes a round due, since it stops the cuts of the standbys.
    long elapsedNanos = nowNanos - startNanos;
    return roundGate.tryPass(canStart && elapsedNanos >= intervalFactor * dueNanos)
        || (canStart && elapsedNanos >= maxIntervalNanos);
  }

  private void startRound(long nowNanos) {
    long totalBytes =
        checkpointers.stream().mapToLong(TaskCheckpointer::estimateCaptureBytes).sum();
    pacer.startRound(nowNanos, Math.min(nowNanos - startNanos, maxIntervalNanos), totalBytes);
    startNanos = nowNanos;
    intervalFactor = worker.loop().getRandom().nextDouble(0.9, 1);
    awaitedTasks.addAll(checkpointers);
    unrequestedTasks.addAll(checkpointers);
    resumeCaptures();
  }

  private boolean isRoundAwaited() {
    return checkpointers.stream()
        .filter(task -> !task.getOwnedTask().isClosed())
        .anyMatch(task -> task.isUrgent() || task.getOwnedTask().isAwaitedByBackup());
  }

  private void resumeCaptures() {
    isPaused = false;
    if (isRoundAwaited()) {
      pacer.stopPausing(worker.loop().getNanoTime());
    }
    BackgroundJob job = worker.background().createJob(Priority.CHECKPOINT);
    job.setDeadline(CAPTURE_TIMEOUT, unrequestedTasks.size() * CAPTURE_COST_NANOS);
    submitCaptures(job);
  }

  private void submitCaptures(BackgroundJob job) {
    job.submitStep(
        CAPTURE_COST_NANOS,
        () -> {
          long endNanos = worker.loop().getNanoTime() + CAPTURE_COST_NANOS;
          do {
            TaskCheckpointer next = unrequestedTasks.remove();
            pacer.recordCapture(next.estimateCaptureBytes());
            requestCapture(next);
            lastRequestNanos = worker.loop().getNanoTime();
            isPaused = !unrequestedTasks.isEmpty() && !pacer.isCaptureDue(lastRequestNanos);
          } while (!unrequestedTasks.isEmpty() && !isPaused && lastRequestNanos - endNanos < 0);
          if (!unrequestedTasks.isEmpty() && !isPaused) {
            submitCaptures(job);
          }
        });
  }

  private void requestCapture(TaskCheckpointer checkpointer) {
    OwnedTask owned = checkpointer.getOwnedTask();
    if (checkpointer.canStart()) {
      owned.lock(
          () -> {
            pendingCaptures.add(checkpointer);
            owned.getTask().getTurns().runBetweenBlocks(() -> runPendingCapture(checkpointer));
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

package dev.ebb.worker.migration;

import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.worker.commit.GroupCommit;
import dev.ebb.worker.format.TaskSnapshot;
import dev.ebb.worker.ownership.OwnedTask;
import dev.ebb.worker.ownership.TaskTable;
import dev.ebb.worker.ownership.WorkerServices;
import dev.ebb.worker.standby.StandbyFeed;
import dev.ebb.worker.task.Task;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands a task over to its standby, after making the target that standby. It passes through the
 * {@link State}s in order, and aborts from any of them: at the leader's deadline, on a failure, or
 * if its task has to wait for the target for longer than {@link #MAX_PAUSE}.
 *
 * <p>No abort is possible after the target's commit. So the task freezes only when that target will
 * need no I/O: it has the indexes of every uploaded checkpoint, and the last cut needs no log.
 */
final class Migration implements StandbyFeed.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Migration.class);
  private static final Duration MAX_PAUSE = Duration.ofMillis(600);
  private static final Duration MAX_ROUND_WAIT = Duration.ofMillis(250);

  /** A block that takes longer is abandoned, and the target replays the log from the last cut. */
  private static final Duration MAX_BLOCK_WAIT = Duration.ofMillis(500);

  /** A longer replay would prolong the pause, whereas a task that finishes its block has none. */
  private static final long MAX_REPLAY_NANOS = Duration.ofMillis(100).toNanos();

  /** The further wait before a longer replay. The task's keys have been stalled for this long. */
  private static final Duration MAX_BLOCK_WAIT_BEFORE_REPLAY = Duration.ofSeconds(20);

  private static final Duration BACKUP_POLL_INTERVAL = Duration.ofMillis(20);

  /** More changes are first sent while the task runs. */
  private static final long MAX_LAST_DELTA_BYTES = 1 << 20;

  /** If this many deltas have left too much, the task is outrunning them, and is throttled. */
  private static final int MAX_UNTHROTTLED_DELTA_COUNT = 2;

  private enum State {
    /** Waits until the target is warm, and has a warm standby. */
    OFFERING,
    /** Waits for the task's block of a round, after which it is idle for most of an interval. */
    AWAITING_ROUND,
    /** Sends the deltas so far at full speed. */
    SENDING_DELTAS,
    AWAITING_BLOCK_END,
    /** The task is paused. Sends the last delta, and waits until the log holds its blocks. */
    FROZEN,
    /** The target may commit at any time, so the task resumes here only in a new epoch. */
    HANDED_OVER,
    ENDED
  }

  /** Learns how a migration ends. */
  interface Listener {
    void onAborted(String reason);

    /** Reports that the migration holds nothing any more. Calls may repeat. */
    void onEnded();
  }

  private final WorkerServices worker;
  private final TaskTable table;
  private final OwnedTask owned;
  private final Task task;
  private final StandbyFeed feed;
  private final Listener listener;
  private final boolean hadStandby;
  private final long startNanos;
  private State state = State.OFFERING;
  private Cancellable waitTimer = () -> {};
  private Cancellable deadlineTimer = () -> {};
  private Cancellable deferral = () -> {};
  private long readyNanos;
  private long freezeNanos;
  private long handoverNanos;
  private long readyBytes;
  private long progressBytes = -1;
  private long deltaBytes;
  private int deltaCount;
  private boolean isUrgent;
  private boolean hasInterruptedBlock;

  Migration(
      WorkerServices worker,
      TaskTable table,
      OwnedTask owned,
      StandbyFeed feed,
      Listener listener) {
    this.worker = worker;
    this.table = table;
    this.owned = owned;
    this.feed = feed;
    this.listener = listener;
    task = owned.getTask();
    hadStandby = feed.isSeeded();
    startNanos = worker.loop().getNanoTime();
  }

  /** An urgent migration does not wait for the end of a round. */
  void start(Duration timeout, boolean isUrgent) {
    this.isUrgent = isUrgent;
    task.getTurns().setLeaving(true);
    deadlineTimer = worker.loop().schedule(timeout, () -> abort("the deadline has passed"));
    feed.startMigration(this);
  }

  @Override
  public void onReady() {
    if (!isIn(State.OFFERING)) {
      return;
    }
    state = State.AWAITING_ROUND;
    readyNanos = worker.loop().getNanoTime();
    readyBytes = feed.getSentBytes();
    if (isUrgent) {
      endRoundWait();
      return;
    }
    startTimer(MAX_ROUND_WAIT, this::endRoundWait);
    GroupCommit groupCommit = worker.resources().groupCommit();
    Runnable onRoundEnded = () -> worker.loop().execute(this::endRoundWait);
    task.getTurns().whenBlockEnds(onRoundEnded);
    if (worker.control().getDeployment().chains().get(task.getId().chain()).isSource()) {
      groupCommit.whenBatchesDurable(onRoundEnded);
    } else {
      groupCommit.whenSlicesDurable(Duration.ZERO, onRoundEnded);
    }
  }

  @Override
  public void onRebasing() {
    if (isIn(State.AWAITING_ROUND)
        || isIn(State.SENDING_DELTAS)
        || isIn(State.AWAITING_BLOCK_END)) {
      state = State.OFFERING;
      waitTimer.cancel();
      feed.hurryDeltas(/* throttlesTask= */ false);
    }
  }

  @Override
  public void onProgress() {
    if (!isIn(State.SENDING_DELTAS)) {
      return;
    }
    if (feed.isFlushed()) {
      awaitBlockEnd();
    } else if (isThrottling() && feed.getSentBytes() > progressBytes) {
      progressBytes = feed.getSentBytes();
      limitPause();
    }
  }

  @Override
  public void onResumed() {
    if (state == State.HANDED_OVER) {
      finishMove();
    }
  }

  @Override
  public void onClosed(String reason) {
    abort(reason);
  }

  /** Leaves the task running here, unless the target has taken it over already. */
  void abort(String reason) {
    State abortedState = state;
    if (abortedState == State.ENDED) {
      return;
    }
    if (owned.isClosed()) {
      if (abortedState == State.HANDED_OVER) {
        finishMove();
      } else {
        end();
      }
      return;
    }
    state = State.ENDED;
    listener.onAborted(reason + ", in state " + abortedState);
    switch (abortedState) {
      case HANDED_OVER -> retainTask();
      case FROZEN -> {
        recordPause();
        task.resume();
        end();
      }
      default -> end();
    }
  }

  /** Releases what the migration holds. It leaves a frozen task frozen. */
  void end() {
    state = State.ENDED;
    task.getTurns().setLeaving(false);
    deadlineTimer.cancel();
    deferral.cancel();
    waitTimer.cancel();
    feed.endMigration();
    listener.onEnded();
  }

  private void endRoundWait() {
    if (isIn(State.AWAITING_ROUND)) {
      sendDeltas();
    }
  }

  private void sendDeltas() {
    waitTimer.cancel();
    state = State.SENDING_DELTAS;
    progressBytes = -1;
    feed.hurryDeltas(isThrottling());
  }

  private boolean isThrottling() {
    return deltaCount > MAX_UNTHROTTLED_DELTA_COUNT;
  }

  private void awaitBlockEnd() {
    state = State.AWAITING_BLOCK_END;
    startTimer(MAX_BLOCK_WAIT, this::interruptBlockIfReplayIsShort);
    feed.hurryDeltas(/* throttlesTask= */ false); // A blocked task could not end its block.
    task.getTurns().runBetweenBlocks(this::cutTask);
  }

  private void cutTask() {
    if (!isIn(State.AWAITING_BLOCK_END) || postponeForBackup()) {
      return;
    }
    TaskSnapshot snapshot = task.takeSnapshot();
    long sizeBytes = StandbyFeed.estimateBytes(snapshot);
    if (sizeBytes > StandbyFeed.MAX_SNAPSHOT_BYTES) {
      abort(
          "its queues and buffers hold %d bytes, over %d"
              .formatted(sizeBytes, StandbyFeed.MAX_SNAPSHOT_BYTES));
    } else if (needsFurtherDelta()) {
      deltaCount++;
      deltaBytes = feed.getBacklogBytes();
      feed.addCut(snapshot);
      sendDeltas();
    } else {
      freezeTask(snapshot);
    }
  }

  /** Throttling halves each delta, except for the writes of the block that precedes its cut. */
  private boolean needsFurtherDelta() {
    long backlogBytes = feed.getBacklogBytes();
    return backlogBytes > MAX_LAST_DELTA_BYTES
        && (!isThrottling() || backlogBytes < deltaBytes * 3 / 4);
  }

  /** The replay of a task that waits for reads would take far longer than its execution time. */
  private void interruptBlockIfReplayIsShort() {
    boolean isWaitingForReads =
        task.getExecutor().isWaitingForStore() && task.getStore().isWritable();
    if (feed.getReplayNanos() <= MAX_REPLAY_NANOS && !isWaitingForReads) {
      interruptBlock();
    } else {
      startTimer(MAX_BLOCK_WAIT_BEFORE_REPLAY, this::interruptBlock);
    }
  }

  private void interruptBlock() {
    if (isIn(State.AWAITING_BLOCK_END) && !postponeForBackup()) {
      freezeTask(/* snapshot= */ null);
    }
  }

  /** A backup would have to start again without the task. */
  private boolean postponeForBackup() {
    if (owned.isInBackup()) {
      state = State.AWAITING_ROUND;
      startTimer(BACKUP_POLL_INTERVAL, this::endRoundWait);
    }
    return owned.isInBackup();
  }

  /** {@code snapshot} is null if the task is in the middle of a block. */
  private void freezeTask(@Nullable TaskSnapshot snapshot) {
    hasInterruptedBlock = snapshot == null;
    state = State.FROZEN;
    freezeNanos = worker.loop().getNanoTime();
    limitPause();
    deferral = worker.resources().scheduler().getHandovers().addHandover(MAX_PAUSE);
    task.freeze();
    GroupCommit groupCommit = worker.resources().groupCommit();
    var logEndIndex = new AtomicLong();
    groupCommit.commitTasks(List.of(task.getLog()), () -> handOver(logEndIndex.get()));
    logEndIndex.set(groupCommit.getNextIndex());
    if (snapshot != null) {
      feed.addCut(snapshot); // It follows the task's last entry, so the target reads no log.
    }
    feed.hurryDeltas(/* throttlesTask= */ false);
  }

  private void handOver(long logEndIndex) {
    if (isIn(State.FROZEN)) {
      state = State.HANDED_OVER;
      handoverNanos = worker.loop().getNanoTime();
      feed.handOver(logEndIndex, /* isAtLastCut= */ !hasInterruptedBlock);
    }
  }

  /** Competes with the target for the next epoch. Exactly one of them gets it. */
  private void retainTask() {
    table.claimNextEpoch(
        task.getId(),
        new Command.RetainTask(task.getId(), owned.getEpoch(), worker.getIncarnation()),
        outcome -> {
          if (outcome.isAccepted()) {
            owned.advanceEpoch();
            task.resume();
          }
          recordPause();
          end();
        });
  }

  private void finishMove() {
    recordPause();
    end();
    long endNanos = worker.loop().getNanoTime();
    LOG.info(
        "Moved {} to {}{} in {} ms: standby {} ms, last deltas {} ms for {} bytes{}, last commit {}"
            + " ms, handover {} ms",
        task.getId(),
        hadStandby ? "its standby on " : "",
        feed.getHolder().node(),
        toMillis(endNanos - startNanos),
        toMillis(readyNanos - startNanos),
        toMillis(freezeNanos - readyNanos),
        feed.getSentBytes() - readyBytes,
        hasInterruptedBlock ? " and an interrupted block" : "",
        toMillis(handoverNanos - freezeNanos),
        toMillis(endNanos - handoverNanos));
  }

  private void recordPause() {
    worker
        .resources()
        .metrics()
        .addMigrationPause(Duration.ofNanos(worker.loop().getNanoTime() - freezeNanos));
  }

  private void limitPause() {
    startTimer(
        MAX_PAUSE,
        () -> {
          // Once the task has left, only the measurement of its pause remains.
          if (!owned.isClosed() || state != State.HANDED_OVER) {
            abort("the task has waited for " + MAX_PAUSE.toMillis() + " ms");
          }
        });
  }

  private void startTimer(Duration delay, Runnable action) {
    waitTimer.cancel();
    waitTimer = worker.loop().schedule(delay, action);
  }

  private boolean isIn(State expected) {
    return state == expected && !owned.isClosed();
  }

  private static long toMillis(long nanos) {
    return Duration.ofNanos(nanos).toMillis();
  }
}

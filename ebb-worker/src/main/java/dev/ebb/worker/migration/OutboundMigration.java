package dev.ebb.worker.migration;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.Receiver;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.state.StateExport;
import dev.ebb.state.StoredState;
import dev.ebb.state.TransferPacer;
import dev.ebb.worker.format.TaskSnapshot;
import dev.ebb.worker.migration.MigrationMessage.Pace;
import dev.ebb.worker.ownership.OwnedTask;
import dev.ebb.worker.ownership.TaskTable;
import dev.ebb.worker.ownership.WorkerServices;
import dev.ebb.worker.task.GroupCommit;
import dev.ebb.worker.task.Task;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The source's side of a migration. It passes through the {@link State}s in order, and aborts from
 * any of them: at the leader's deadline, on a failure, or if its task has to wait for the target
 * for longer than {@link #MAX_PAUSE}.
 */
final class OutboundMigration implements Receiver<MigrationMessage> {
  private static final Logger LOG = LoggerFactory.getLogger(OutboundMigration.class);
  private static final Duration SPILL_POLL_INTERVAL = Duration.ofMillis(1);
  private static final Duration MAX_PAUSE = Duration.ofMillis(800);

  /** How long a silent target may keep the task from taking checkpoints. */
  private static final Duration MAX_LOCKED_WAIT = Duration.ofSeconds(3);

  /** The handover is one message, and one block's outputs can exceed the outbox's limit. */
  private static final long MAX_QUEUED_BYTES = Network.MAX_MESSAGE_BYTES / 2;

  private enum State {
    /** Uploads the runs that the target will open. */
    PREPARING,
    /** Waits until the target is warm, has opened them, and has loaded the working set. */
    OFFERING,
    /** Sends cached entries in the background. The task runs, and takes checkpoints. */
    COPYING,
    /** Sends the rest at full speed. From here on, the task's lock excludes checkpoints. */
    CONVERGING,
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
  private final Member target;
  private final BooleanSupplier isSaturated;
  private final TransferPacer pacer;
  private final Listener listener;

  private final Map<State, Long> entryNanos = new EnumMap<>(State.class);
  private State state = State.PREPARING;
  private Cancellable waitTimer = () -> {};
  private Cancellable deadlineTimer = () -> {};
  private long backgroundEndNanos;
  private boolean holdsLock;
  private @Nullable StateCopy copy;
  private @Nullable Connection<MigrationMessage> connection;

  OutboundMigration(
      WorkerServices worker,
      TaskTable table,
      OwnedTask owned,
      Member target,
      BooleanSupplier isSaturated,
      TransferPacer pacer,
      Listener listener) {
    this.worker = worker;
    this.table = table;
    this.owned = owned;
    this.target = target;
    this.isSaturated = isSaturated;
    this.pacer = pacer;
    this.listener = listener;
    task = owned.getTask();
  }

  void start(Duration timeout) {
    enterState(State.PREPARING);
    task.setLeaving(true);
    deadlineTimer = worker.loop().schedule(timeout, () -> abort("the deadline has passed"));
    backgroundEndNanos = worker.loop().getNanoTime() + timeout.toNanos() * 2 / 3;
    acquireLock(() -> worker.loop().whenSucceeded(task.getStore().startExport(), this::sendOffer));
  }

  @Override
  public void onMessage(Connection<MigrationMessage> source, MigrationMessage message) {
    if (message instanceof MigrationMessage.Resumed && state == State.HANDED_OVER) {
      finishMove();
    } else if (message instanceof MigrationMessage.Ready) {
      if (state == State.OFFERING) {
        enterState(State.COPYING);
      }
      continueCopy();
    }
  }

  @Override
  public void onClose(Connection<MigrationMessage> source) {
    abort("the connection closed");
  }

  void endTargetWarmUp() {
    if (isIn(State.OFFERING)) {
      send(new MigrationMessage.EndWarmUp());
    }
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
    enterState(State.ENDED);
    listener.onAborted(reason + ", in state " + abortedState);
    switch (abortedState) {
      case HANDED_OVER -> retainTask();
      case FROZEN -> {
        recordPause();
        task.resume();
        end();
      }
      // An upload cannot be cancelled, and excludes checkpoints until sendOffer.
      case PREPARING -> {
        if (!holdsLock) {
          end();
        }
      }
      default -> end();
    }
  }

  /** Releases what the migration holds. It leaves a frozen task frozen. */
  void end() {
    enterState(State.ENDED);
    task.setLeaving(false);
    deadlineTimer.cancel();
    waitTimer.cancel();
    if (connection != null) {
      connection.close();
    }
    if (copy != null && !owned.isClosed()) {
      copy.close();
    }
    releaseLock();
    listener.onEnded();
  }

  private void sendOffer(StateExport export) {
    copy = new StateCopy(export);
    owned.addUploadedRuns(export.getRuns());
    if (state == State.ENDED) {
      end();
      return;
    }
    enterState(State.OFFERING);
    connection =
        worker
            .network()
            .connect(target.descriptor().address(), MigrationMessage.PROTOCOL, worker.loop(), this);
    send(
        new MigrationMessage.Offer(
            task.getId(),
            owned.getEpoch(),
            target.getIncarnation(),
            worker.network().getAddress(),
            new StoredState(export.getRuns(), export.getWorkingSet()),
            export.omitWorkingSet(),
            isSaturated.getAsBoolean()));
    releaseLock();
  }

  private void continueCopy() {
    if (isIn(State.CONVERGING)) {
      converge();
    } else if (isIn(State.COPYING)) {
      // A saturated source is late until its tasks leave.
      if (isSaturated.getAsBoolean()
          || getCopy().shouldConverge()
          || worker.loop().getNanoTime() - backgroundEndNanos > 0) {
        acquireLock(this::startConvergence);
      } else {
        pacer.submitStep(StateCopy.CHUNK_BYTES, this::copyInBackground);
      }
    }
  }

  private void copyInBackground() {
    if (isIn(State.COPYING)) {
      sendChunk(Pace.PACED, this::continueCopy);
    }
  }

  private void startConvergence() {
    enterState(State.CONVERGING);
    getCopy().startConvergence();
    converge();
  }

  private void converge() {
    if (getCopy().hasConverged()) {
      scheduleFreeze();
      return;
    }
    boolean wasThrottling = getCopy().isThrottling();
    boolean hasProgressed = sendChunk(Pace.UNPACED, this::continueCopy) > 0;
    if (state == State.CONVERGING && (hasProgressed || getCopy().isThrottling() != wasThrottling)) {
      limitWait(getCopy().isThrottling() ? MAX_PAUSE : MAX_LOCKED_WAIT);
    }
  }

  private void scheduleFreeze() {
    waitTimer.cancel();
    if (getCopy().isThrottling()) {
      getCopy().endThrottling();
      freezeBetweenBlocks();
      return;
    }
    // After its round, the task's inputs are logged, and it gets no others for most of an interval.
    GroupCommit groupCommit = worker.taskServices().groupCommit();
    Runnable freeze = () -> worker.loop().execute(this::freezeBetweenBlocks);
    if (worker.control().getDeployment().chains().get(task.getId().chain()).isSource()) {
      groupCommit.whenBatchesDurable(freeze);
    } else {
      groupCommit.whenSlicesDurable(Duration.ZERO, freeze);
    }
  }

  private void freezeBetweenBlocks() {
    if (isIn(State.CONVERGING)) {
      task.runBetweenBlocks(this::freezeTask);
    }
  }

  private void freezeTask() {
    if (!isIn(State.CONVERGING)) {
      return;
    }
    enterState(State.FROZEN);
    limitWait(MAX_PAUSE);
    task.freeze();
    TaskSnapshot snapshot = task.takeSnapshot();
    long sizeBytes = task.getQueuedBytes() + countCombinedBytes(snapshot);
    if (sizeBytes > MAX_QUEUED_BYTES) {
      abort("its queues and buffers hold " + sizeBytes + " bytes, over " + MAX_QUEUED_BYTES);
    } else {
      sendLastDelta(snapshot);
    }
  }

  private static long countCombinedBytes(TaskSnapshot snapshot) {
    return snapshot.combineBuffers().stream()
        .flatMap(buffer -> buffer.records().stream())
        .mapToLong(Bytes::length)
        .sum();
  }

  private void sendLastDelta(TaskSnapshot snapshot) {
    if (!isIn(State.FROZEN)) {
      return;
    }
    while (!getCopy().isComplete()) {
      if (sendChunk(Pace.LAST_DELTA, () -> sendLastDelta(snapshot)) == 0) {
        return;
      }
    }
    worker
        .taskServices()
        .groupCommit()
        .commitNow(logEndIndex -> sendHandover(snapshot, logEndIndex));
  }

  private void sendHandover(TaskSnapshot snapshot, long logEndIndex) {
    if (state == State.FROZEN) {
      enterState(State.HANDED_OVER);
      send(
          new MigrationMessage.Handover(
              snapshot, owned.getCheckpoint(), logEndIndex, task.getTransientState()));
    }
  }

  /** Returns the chunk's size. It is 0 after an abort, or if {@code retry} will follow a spill. */
  private int sendChunk(Pace pace, Runnable retry) {
    Bytes entries;
    try {
      entries = getCopy().readChunk();
    } catch (IOException e) {
      abort(e.toString());
      return 0;
    }
    if (entries.length() > 0) {
      send(new MigrationMessage.Chunk(entries, pace));
    } else {
      worker.loop().schedule(SPILL_POLL_INTERVAL, retry);
    }
    return entries.length();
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
    LOG.info(
        "Moved {} to {}: upload {} ms, open {} ms, copy {} ms for {} bytes, convergence {} ms, last"
            + " commit {} ms, handover {} ms",
        task.getId(),
        target.getNodeId(),
        getElapsedMs(State.PREPARING, State.OFFERING),
        getElapsedMs(State.OFFERING, State.COPYING),
        getElapsedMs(State.COPYING, State.CONVERGING),
        getCopy().getCopiedBytes(),
        getElapsedMs(State.CONVERGING, State.FROZEN),
        getElapsedMs(State.FROZEN, State.HANDED_OVER),
        getElapsedMs(State.HANDED_OVER, State.ENDED));
  }

  private void recordPause() {
    worker
        .taskServices()
        .metrics()
        .addMigrationPause(
            Duration.ofNanos(worker.loop().getNanoTime() - getEntryNanos(State.FROZEN)));
  }

  /** Runs {@code action} with the task's lock, unless the migration has ended by then. */
  private void acquireLock(Runnable action) {
    owned.lock(
        () -> {
          holdsLock = true;
          if (state == State.ENDED || owned.isClosed()) {
            end();
          } else {
            action.run();
          }
        });
  }

  private void releaseLock() {
    if (holdsLock) {
      holdsLock = false;
      owned.unlock();
    }
  }

  private void limitWait(Duration limit) {
    waitTimer.cancel();
    waitTimer =
        worker
            .loop()
            .schedule(limit, () -> abort("the task has waited for " + limit.toMillis() + " ms"));
  }

  private void enterState(State next) {
    state = next;
    entryNanos.put(next, worker.loop().getNanoTime());
  }

  private boolean isIn(State expected) {
    return state == expected && !owned.isClosed();
  }

  private long getElapsedMs(State first, State second) {
    return Duration.ofNanos(getEntryNanos(second) - getEntryNanos(first)).toMillis();
  }

  private long getEntryNanos(State entered) {
    return Objects.requireNonNull(entryNanos.get(entered));
  }

  private StateCopy getCopy() {
    return Objects.requireNonNull(copy);
  }

  private void send(MigrationMessage message) {
    Objects.requireNonNull(connection).send(message);
  }
}

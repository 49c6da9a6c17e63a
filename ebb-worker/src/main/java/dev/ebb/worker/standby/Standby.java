package dev.ebb.worker.standby;

import dev.ebb.api.codec.DecodingException;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.background.TransferQueue.Transfer;
import dev.ebb.cluster.background.TransferQueue.Urgency;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.Ownership;
import dev.ebb.cluster.metadata.RecoveryOverride;
import dev.ebb.state.ChangeFeed;
import dev.ebb.state.StandbyStore;
import dev.ebb.state.TaskStore;
import dev.ebb.worker.commit.GroupCommit;
import dev.ebb.worker.format.Compression;
import dev.ebb.worker.ownership.Cut;
import dev.ebb.worker.ownership.Promotion;
import dev.ebb.worker.ownership.WorkerServices;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The holder's side of one stream. It follows the owner's deltas, and claims the task at a
 * handover. It outlasts its connection for a while, since the owner may have failed.
 */
final class Standby implements StandbyState.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Standby.class);
  private static final Duration READY_POLL_INTERVAL = Duration.ofMillis(10);

  /** The object store may be slow, or this worker may have no idle time. */
  private static final long MAX_WORKING_SET_WAIT_NANOS = Duration.ofSeconds(15).toNanos();

  private static final Duration MAX_DEFERRAL = Duration.ofSeconds(1);

  /** The worker that holds a standby. */
  interface Holder {
    boolean isSaturated();

    ChainWarmUps getWarmUps();

    /** Runs {@code action} once a new JVM has warmed up. */
    void whenWarm(Runnable action);

    /** Submits {@code command}. Once that is accepted, the task's recovery promotes the standby. */
    void claimTask(Command.TransferTask command, Runnable onRejected);

    /** Reports that a claimed task admits inputs. */
    void onTaskServing(TaskId task);

    /** See {@link StandbyFeeds#resumeFeed}. */
    void resumeFeed(Route previous, ChangeFeed changes);

    void onClosed(Standby standby);
  }

  private final WorkerServices worker;
  private final Holder holder;
  private final Connection<StandbyMessage> connection;
  private final long stream;
  private final StandbyState state;
  private final Transfer seed;
  private Cancellable deferral = () -> {};
  private Route source;
  private StandbyMessage.@Nullable Handover handover;
  private long acknowledgedPosition;
  private long workingSetDeadlineNanos;
  private boolean isSeeded;
  private boolean isReady;
  private boolean isOffered;
  private boolean isClosed;

  Standby(
      WorkerServices worker,
      Holder holder,
      Connection<StandbyMessage> connection,
      StandbyMessage.Open open) {
    this.worker = worker;
    this.holder = holder;
    this.connection = connection;
    seed = worker.background().getTransfers().createTransfer(Urgency.STANDBY);
    stream = open.stream();
    source = open.source();
    state =
        new StandbyState(
            worker.loop(),
            worker.stateEngine(),
            source.task(),
            open.address(),
            open.base(),
            seed,
            this);
  }

  /**
   * Returns the owner, and the latest epoch that it has named. It has had no successor in between.
   */
  Route getSource() {
    return source;
  }

  long getStream() {
    return stream;
  }

  Connection<StandbyMessage> getConnection() {
    return connection;
  }

  /** {@code demoted} is null unless the stream is resumed. */
  void start(@Nullable CompletableFuture<StandbyStore> demoted) {
    Optional.ofNullable(demoted).ifPresentOrElse(state::resumeStore, state::openStore);
  }

  /** Returns whether the standby has once had its seed, the hot rows and the working set. */
  boolean isReady() {
    isReady = isReady || (isSeeded && state.findAppliedCut() != null && !isAwaitingWorkingSet());
    return isReady;
  }

  /**
   * Handles a message of the stream.
   *
   * @throws DecodingException if it is malformed or out of order
   */
  void onMessage(StandbyMessage message) {
    switch (message) {
      case StandbyMessage.Chunk chunk -> {
        state.getStore().addChunk(Compression.decompress(chunk.rows()));
        acknowledgePosition(chunk.position(), chunk.isPaced());
      }
      case StandbyMessage.Confirm confirm -> {
        state.confirmCut(confirm.number(), confirm.cut());
        adoptEpoch(confirm.cut().epoch());
        acknowledgePosition(confirm.position(), /* isPaced= */ false);
        if (isReady() && holder.getWarmUps().tryRequestSample(source.task().chain())) {
          connection.send(new StandbyMessage.SampleRequest(stream));
        }
      }
      case StandbyMessage.SampleResponse response ->
          holder
              .getWarmUps()
              .runSample(
                  source.task(),
                  state.getStore().getStore(),
                  response.sample(),
                  () -> !isClosed && state.findAppliedCut() != null);
      case StandbyMessage.Seeded _ -> {
        isSeeded = true;
        restartWorkingSetWait();
      }
      case StandbyMessage.Uploaded uploaded ->
          state.addUploadedCheckpoint(uploaded.cutNumber(), uploaded.checkpoint());
      case StandbyMessage.Committed _ -> state.commitCheckpoint();
      case StandbyMessage.Offer _ -> {
        if (!isOffered) {
          restartWorkingSetWait();
        }
        setOffered(true);
        answerOffer();
      }
      case StandbyMessage.Withdraw _ -> setOffered(false);
      case StandbyMessage.Handover received -> claimTask(received);
      case StandbyMessage.Close close -> closeUnlessClaiming(close.reason());
      default -> throw new DecodingException("an owner has sent the holder's message " + message);
    }
  }

  /** No migration can follow, so the store may be evicted again. */
  void onDisconnected() {
    setOffered(false);
  }

  /** Ends the standby, and returns it as a promotion if it fits {@code record}. */
  @Nullable Promotion promote(Ownership record) {
    boolean hasUsableRecord =
        record.epoch() == source.epoch() + 1
            && record.faults().allowsReplay()
            && record.faults().waiver() == RecoveryOverride.NONE;
    if (!hasUsableRecord || !state.tryRebase(record.checkpoint())) {
      LOG.info("The standby of {} does not fit the ownership record {}", source, record);
      close("it does not fit the ownership record");
      return null;
    }
    Cut cut = Objects.requireNonNull(state.findAppliedCut());
    boolean isOwnerAlive = worker.control().findLiveMember(source.owner()) != null;
    boolean isOwnerDemoting =
        handover != null && handover.demotionCut() == state.getStore().getAppliedCut();
    CompletableFuture<TaskStore> store = state.promoteStore(record.epoch(), isOwnerAlive);
    // The feed must precede the store's first write.
    CompletableFuture<Optional<ChangeFeed>> changes =
        store.thenApply(
            promoted ->
                isOwnerDemoting ? Optional.of(promoted.resumeChangeFeed()) : Optional.empty());
    releaseResources();
    return new Promotion(
        source.owner(),
        cut,
        store,
        handover == null ? null : handover.transientState(),
        handover == null || handover.mayLeaveGarbage() ? null : state.listBaseObjects(),
        () -> {
          deferral.cancel();
          holder.onTaskServing(source.task());
          connection.send(new StandbyMessage.Resumed(stream));
          changes.resultNow().ifPresent(resumed -> holder.resumeFeed(source, resumed));
        });
  }

  /** Leaves a claim's outcome to decide, since its standby may be the task by then. */
  void closeUnlessClaiming(String reason) {
    if (handover == null) {
      close(reason);
    }
  }

  void close(String reason) {
    if (!isClosed) {
      connection.send(new StandbyMessage.Close(stream, reason));
      releaseResources();
    }
  }

  @Override
  public void onOpened() {
    connection.send(new StandbyMessage.Ack(stream, 0));
  }

  @Override
  public void onLost(String reason) {
    close(reason);
  }

  private void restartWorkingSetWait() {
    workingSetDeadlineNanos = worker.loop().getNanoTime() + MAX_WORKING_SET_WAIT_NANOS;
  }

  private boolean isAwaitingWorkingSet() {
    return state.getStore().isLoadingWorkingSet()
        && worker.loop().getNanoTime() - workingSetDeadlineNanos < 0;
  }

  private void releaseResources() {
    isClosed = true;
    state.close();
    holder.onClosed(this);
  }

  private void adoptEpoch(int epoch) {
    source = new Route(source.task(), Math.max(epoch, source.epoch()), source.owner());
  }

  private void setOffered(boolean isNowOffered) {
    isOffered = isNowOffered;
    seed.setUrgency(isOffered ? Urgency.MIGRATION : Urgency.STANDBY);
    state.setRequired(isOffered || handover != null);
    if (isOffered && acknowledgedPosition > 0) {
      sendAck(acknowledgedPosition); // A paced answer may still be waiting.
    }
  }

  /** A saturated worker answers late, so that owners send it fewer deltas. */
  private void acknowledgePosition(long position, boolean isPaced) {
    long byteCount = position - acknowledgedPosition;
    if (byteCount < ChunkSender.CHUNK_BYTES) {
      return;
    }
    acknowledgedPosition = position;
    if (isPaced || (!isOffered && holder.isSaturated())) {
      seed.submitStep(
          () -> {
            seed.addBytes(Math.min(byteCount, 2L * ChunkSender.CHUNK_BYTES));
            sendAck(position);
          });
    } else {
      sendAck(position);
    }
  }

  private void sendAck(long position) {
    if (!isClosed) {
      state
          .getStore()
          .whenWritable(() -> connection.send(new StandbyMessage.Ack(stream, position)));
    }
  }

  private void answerOffer() {
    if (isClosed || !isOffered) {
      return;
    }
    GroupCommit groupCommit = worker.resources().groupCommit();
    if (isReady()
        && !isAwaitingWorkingSet()
        && !state.getStore().isLoadingIndexes()
        && worker.control().isLeaderResponsive()
        && !groupCommit.isStalled()) {
      // The task's pause would otherwise last until this worker's log works.
      holder.whenWarm(() -> groupCommit.probeLog(this::sendReady));
    } else {
      worker.loop().schedule(READY_POLL_INTERVAL, this::answerOffer);
    }
  }

  private void sendReady() {
    if (!isClosed && isOffered) {
      deferSlowCalls();
      connection.send(new StandbyMessage.Ready(stream));
    }
  }

  private void deferSlowCalls() {
    deferral.cancel();
    deferral = worker.resources().scheduler().getHandovers().addHandover(MAX_DEFERRAL);
  }

  private void claimTask(StandbyMessage.Handover received) {
    if (handover != null) {
      return; // The source has retained the task, so the first claim is about to be rejected.
    }
    if (state.findAppliedCut() == null) {
      close("the standby is at no cut");
      return;
    }
    adoptEpoch(received.epoch());
    handover = received;
    deferSlowCalls();
    holder.claimTask(
        new Command.TransferTask(
            source.task(),
            received.epoch(),
            worker.getIncarnation(),
            received.logEndIndex(),
            worker.resources().groupCommit().getNextIndex()),
        () -> close("the transfer was rejected"));
  }
}

package dev.ebb.worker.standby;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.io.Network;
import dev.ebb.state.ChangeFeed;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.TaskSnapshot;
import dev.ebb.worker.ownership.Checkpoint;
import dev.ebb.worker.ownership.Cut;
import dev.ebb.worker.ownership.OwnedTask;
import dev.ebb.worker.ownership.WorkerServices;
import dev.ebb.worker.task.Task;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The owner's side of one standby. It cuts the task between blocks, sends the rows that have
 * changed, and confirms each cut once it is durable. A task never waits for it outside a migration.
 */
public final class StandbyFeed implements OwnedTask.CheckpointObserver {
  /** A snapshot is one message, and one block's outputs can exceed the outbox's limit. */
  public static final long MAX_SNAPSHOT_BYTES = Network.MAX_MESSAGE_BYTES / 2;

  /** A task with longer queues is overloaded, and its periodic cuts would copy them each time. */
  private static final long MAX_PERIODIC_QUEUED_BYTES = 1 << 20;

  private static final long PRODUCER_BYTES = 64;
  private static final long CHANNEL_BYTES = 8;
  private static final long MAX_LAG_NANOS = Duration.ofSeconds(45).toNanos();
  private static final long MAX_CURRENT_LAG_NANOS = Duration.ofSeconds(3).toNanos();
  private static final Duration SPILL_POLL_INTERVAL = Duration.ofMillis(1);

  /** A migration to the feed's standby. */
  public interface Listener {
    /** Reports that the standby is warm, and could be promoted without I/O. */
    void onReady();

    /** Reports that the standby must load a new checkpoint's indexes. {@link #onReady} follows. */
    void onRebasing();

    /** Reports that the holder has consumed more of the feed, or that more has been sent. */
    void onProgress();

    void onResumed();

    /** Reports that the feed has ended. */
    void onClosed(String reason);
  }

  private final FeedServices services;
  private final OwnedTask owned;
  private final Task task;
  private final StandbyLink link;
  private final long stream;
  private final BiConsumer<StandbyFeed, String> onClosed;
  private final BooleanSupplier keepsStore;
  private final PendingCuts cuts;
  private @Nullable ChunkSender sender;
  private @Nullable Listener migration;
  private StandbyMessage.@Nullable Handover handover;
  private long captureCutNumber;
  private long cutBlockNumber;
  private long reportedExecutionNanos;
  private long cutExecutionNanos;
  private int cutEpoch;
  private int unansweredOfferCount;
  private boolean isCutRequested;
  private boolean isPolling;
  private boolean isSeeded;
  private boolean isHolderReady;
  private @Nullable String closeReason;

  /**
   * Creates a feed that waits for {@link #start} or {@link #openStream}.
   *
   * @param keepsStore tells whether this worker should be the task's standby after a handover
   * @param onClosed receives the reason
   */
  StandbyFeed(
      FeedServices services,
      OwnedTask owned,
      StandbyLink link,
      BooleanSupplier keepsStore,
      BiConsumer<StandbyFeed, String> onClosed) {
    this.keepsStore = keepsStore;
    this.services = services;
    this.owned = owned;
    this.link = link;
    this.onClosed = onClosed;
    task = owned.getTask();
    reportedExecutionNanos = task.getTurns().getTotalExecutionNanos();
    cuts = new PendingCuts(task, services.worker().resources(), this::advance);
    stream = link.addFeed(this);
  }

  /** Returns about how large {@code snapshot} is when it is encoded. */
  public static long estimateBytes(TaskSnapshot snapshot) {
    return PRODUCER_BYTES * snapshot.producers().positions().size()
        + CHANNEL_BYTES * (snapshot.sources().size() + snapshot.channels().size())
        + snapshot.blocks().stream().mapToLong(Block::getSizeBytes).sum()
        + snapshot.channels().stream()
            .flatMap(channel -> channel.unacknowledged().stream())
            .mapToLong(Block::getSizeBytes)
            .sum()
        + snapshot.combineBuffers().stream()
            .flatMap(buffer -> buffer.records().stream())
            .mapToLong(Bytes::length)
            .sum();
  }

  public Incarnation getHolder() {
    return link.getHolder();
  }

  /** Returns whether the seed and the hot rows have been sent. */
  public boolean isSeeded() {
    return isSeeded;
  }

  /** Asks the holder to get ready for the task, and sends all deltas without delay from now on. */
  public void startMigration(Listener listener) {
    migration = listener;
    isHolderReady = false;
    unansweredOfferCount = 0;
    link.markBusy(this);
    if (closeReason != null) {
      listener.onClosed(closeReason);
    } else if (sender != null) {
      sender.setPace(ChunkSender.Pace.MIGRATING);
      sendOffer();
      requestCut();
      advance();
    }
  }

  /** Ends the pacing of a feed whose standby is ready, and perhaps throttles its task. */
  public void hurryDeltas(boolean throttlesTask) {
    getSender().setPace(throttlesTask ? ChunkSender.Pace.THROTTLING : ChunkSender.Pace.UNPACED);
    advance();
  }

  /** Leaves the standby as it was before the migration. */
  public void endMigration() {
    migration = null;
    handover = null;
    if (sender != null && isActive()) {
      sender.setPace(ChunkSender.Pace.STANDING);
      link.send(new StandbyMessage.Withdraw(stream));
    }
  }

  /** Returns whether all deltas so far are sent, and the holder takes more. */
  public boolean isFlushed() {
    return !getSender().hasUnsentDeltas() && getSender().isWindowOpen();
  }

  /** Returns about how many bytes of changed rows have not been sent. */
  public long getBacklogBytes() {
    return getSender().getBacklogBytes();
  }

  /** Returns the execution time of the blocks that have ended since the last cut. */
  public long getReplayNanos() {
    return task.getTurns().getFinishedExecutionNanos() - cutExecutionNanos;
  }

  public long getSentBytes() {
    return getSender().getSentBytes();
  }

  /** Cuts the task, which is between blocks and has just given {@code snapshot}. */
  public void addCut(TaskSnapshot snapshot) {
    addCut(snapshot, /* isCapture= */ false);
  }

  /**
   * Hands the frozen task over, after its deltas. The log must hold all its blocks below {@code
   * logEndIndex}. The holder replays those that follow the last cut.
   *
   * @param isAtLastCut whether the task was frozen at that cut, so that there are none
   */
  public void handOver(long logEndIndex, boolean isAtLastCut) {
    boolean isDemoting = isAtLastCut && keepsStore.getAsBoolean();
    if (isDemoting) {
      services
          .demotions()
          .prepareDemotion(owned, getHolder(), () -> isActive() && getBacklogBytes() == 0);
    }
    cuts.markDurable(getSender().getLastCutNumber());
    handover =
        new StandbyMessage.Handover(
            stream,
            owned.getEpoch(),
            logEndIndex,
            isDemoting ? getSender().getLastCutNumber() : 0,
            owned.mayHaveGarbage() || getSender().hasUnlistedObjects(),
            task.getInput().getTransientState());
    advance();
  }

  @Override
  public void onCaptured(TaskSnapshot snapshot) {
    captureCutNumber = addCut(snapshot, /* isCapture= */ true);
    cuts.skipSettling(captureCutNumber);
  }

  /** Once the checkpoint is committed, the standby is useless without the cut of its capture. */
  @Override
  public void onUploaded(Checkpoint checkpoint) {
    link.send(new StandbyMessage.Uploaded(stream, captureCutNumber, checkpoint));
    if (migration != null) {
      sendOffer();
      migration.onRebasing();
    }
    cuts.commitBlocks();
    advance();
  }

  @Override
  public void onCommitted() {
    link.send(new StandbyMessage.Committed(stream));
  }

  @Override
  public boolean isStandbyCurrent() {
    return isSeeded && cuts.getAgeNanos() < MAX_CURRENT_LAG_NANOS && allowsPeriodicCuts();
  }

  /** Returns the task's execution time since the last call. */
  long takeExecutionNanos() {
    long previousNanos = reportedExecutionNanos;
    reportedExecutionNanos = task.getTurns().getTotalExecutionNanos();
    return reportedExecutionNanos - previousNanos;
  }

  void start() {
    task.getTurns()
        .runBetweenBlocks(
            () -> {
              if (isActive()) {
                task.getStore()
                    .openChangeFeed()
                    .ifPresentOrElse(
                        changes -> openStream(changes, /* isResumed= */ false),
                        () -> close("the state disk is full"));
              }
            });
  }

  boolean isFeeding(OwnedTask source, Incarnation holder) {
    return owned.equals(source) && link.getHolder().equals(holder);
  }

  boolean isMigrating() {
    return migration != null;
  }

  boolean hasTaskLeft() {
    return owned.isClosed();
  }

  /** Returns whether ticks have nothing to do until the next cut or migration. */
  boolean isIdle() {
    return closeReason != null || (isSeeded && migration == null && cuts.isEmpty());
  }

  void requestPeriodicCut() {
    if (isActive() && sender != null && cuts.isEmpty() && allowsPeriodicCuts()) {
      requestCut();
    }
  }

  void tick() {
    if (owned.isClosed()) {
      if (migration == null) {
        close("the task has left");
      }
    } else if (migration == null && cuts.getAgeNanos() > MAX_LAG_NANOS) {
      close("the standby lags by over " + MAX_LAG_NANOS / 1_000_000_000 + " s");
    } else if (sender != null) {
      cuts.commitOverdueBlocks();
      advance();
    }
  }

  void onMessage(StandbyMessage message) {
    switch (message) {
      case StandbyMessage.Ack ack when sender != null -> {
        sender.onAcknowledged(ack.position());
        advance();
      }
      case StandbyMessage.Ready _ when migration != null && isSeeded -> {
        // An answer to an earlier migration's offer may have been counted.
        unansweredOfferCount = Math.max(0, unansweredOfferCount - 1);
        isHolderReady = unansweredOfferCount == 0;
        advance();
      }
      case StandbyMessage.Resumed _ when migration != null -> migration.onResumed();
      case StandbyMessage.SampleRequest _ when isActive() ->
          Optional.ofNullable(ChainWarmUps.findSample(task))
              .ifPresent(sample -> link.send(new StandbyMessage.SampleResponse(stream, sample)));
      case StandbyMessage.Close close -> close(close.reason());
      default -> {}
    }
  }

  void close(String reason) {
    if (closeReason != null) {
      return;
    }
    closeReason = reason;
    link.send(new StandbyMessage.Close(stream, reason));
    link.removeFeed(stream);
    if (sender != null) {
      owned.setCheckpointObserver(null);
      sender.close();
    }
    onClosed.accept(this, reason);
    if (migration != null) {
      migration.onClosed(reason);
    }
  }

  /** Call it between blocks. */
  void openStream(ChangeFeed changes, boolean isResumed) {
    var opened = new ChunkSender(services, link, stream, changes, this::advance);
    sender = opened;
    WorkerServices worker = services.worker();
    link.send(
        new StandbyMessage.Open(
            stream,
            new Route(task.getId(), owned.getEpoch(), worker.getIncarnation()),
            worker.network().getAddress(),
            link.getHolder(),
            new Checkpoint(owned.getCheckpoint(), changes.getBase()),
            isResumed));
    owned
        .findPendingCheckpoint()
        .ifPresent(pending -> link.send(new StandbyMessage.Uploaded(stream, 0, pending)));
    owned.setCheckpointObserver(this);
    if (migration != null) {
      opened.setPace(ChunkSender.Pace.MIGRATING);
      sendOffer();
    }
    cuts.skipSettling(addCut(task.takeSnapshot(), /* isCapture= */ false));
  }

  private void sendOffer() {
    isHolderReady = false;
    unansweredOfferCount++;
    link.send(new StandbyMessage.Offer(stream));
  }

  /** Seals no block early, so that a cut neither adds a block nor copies a round's inputs. */
  private void requestCut() {
    if (!isCutRequested) {
      isCutRequested = true;
      task.getTurns()
          .runAfterNextBlock(
              () -> {
                isCutRequested = false;
                if (isActive() && task.isRunning() && hasChanges()) {
                  addCut(task.takeSnapshot(), /* isCapture= */ false);
                }
              });
    }
  }

  private boolean allowsPeriodicCuts() {
    return task.getReporter().getQueuedBytes() <= MAX_PERIODIC_QUEUED_BYTES;
  }

  private boolean hasChanges() {
    return task.getLog().getNextBlockNumber() != cutBlockNumber
        || owned.getEpoch() != cutEpoch
        || getSender().getBacklogBytes() > 0;
  }

  private long addCut(TaskSnapshot snapshot, boolean isCapture) {
    long number = getSender().cutDelta(isCapture);
    cutBlockNumber = snapshot.getFirstUnprocessedBlockNumber();
    cutExecutionNanos = task.getTurns().getFinishedExecutionNanos();
    cutEpoch = owned.getEpoch();
    link.markBusy(this);
    cuts.addCut(number, Cut.of(owned, snapshot, services.worker().resources().groupCommit()));
    return number;
  }

  /** Sends whatever is due. */
  private void advance() {
    if (sender == null || !isActive()) {
      return;
    }
    if (migration != null) {
      cuts.skipSettling(sender.getLastCutNumber());
    }
    try {
      if (!sender.sendChunks(cuts.isFirstDue()) && migration != null) {
        pollSpill();
      }
    } catch (IOException e) {
      close(e.toString());
      return;
    }
    confirmCuts(sender);
    if (!isSeeded && isActive() && sender.hasSentSeed()) {
      isSeeded = true;
      link.send(new StandbyMessage.Seeded(stream));
    }
    if (isHolderReady && migration != null) {
      isHolderReady = false;
      migration.onReady();
    }
    if (handover != null && cuts.isEmpty()) {
      link.send(handover);
      handover = null;
    }
    if (migration != null) {
      migration.onProgress();
    }
  }

  private void confirmCuts(ChunkSender chunks) {
    PendingCuts.Entry entry =
        chunks.isWindowOpen() || handover != null
            ? cuts.takeConfirmable(chunks.getLastSentCutNumber())
            : null;
    if (entry == null) {
      return;
    }
    Cut cut =
        entry
            .cut()
            .withSnapshot(task.getOutputs().removeAcknowledgedSlices(entry.cut().snapshot()));
    long sizeBytes = estimateBytes(cut.snapshot());
    if (sizeBytes > MAX_SNAPSHOT_BYTES) {
      close("its queues and buffers hold " + sizeBytes + " bytes, over " + MAX_SNAPSHOT_BYTES);
      return;
    }
    link.send(
        new StandbyMessage.Confirm(
            stream, entry.number(), cut, chunks.addSnapshotBytes(sizeBytes)));
  }

  private void pollSpill() {
    if (!isPolling) {
      isPolling = true;
      services
          .worker()
          .loop()
          .schedule(
              SPILL_POLL_INTERVAL,
              () -> {
                isPolling = false;
                advance();
              });
    }
  }

  private boolean isActive() {
    return closeReason == null && !owned.isClosed();
  }

  private ChunkSender getSender() {
    return Objects.requireNonNull(sender);
  }
}

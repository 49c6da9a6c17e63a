package dev.ebb.worker.standby;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.background.TransferQueue.Transfer;
import dev.ebb.cluster.background.TransferQueue.Urgency;
import dev.ebb.state.ChangeFeed;
import java.io.IOException;

/**
 * Sends the chunks of one change feed, within the holder's window. A seed and hot rows wait for the
 * background budget, and later deltas for the {@link DeltaBudget}, unless a migration needs them.
 */
final class ChunkSender {
  static final int CHUNK_BYTES = 256 << 10;

  /**
   * The bytes that may be unacknowledged. The holder answers at least each {@link #CHUNK_BYTES}.
   */
  private static final long WINDOW_BYTES = 4L * CHUNK_BYTES;

  private static final int MAX_HOT_ENTRY_BYTES = 2 * CHUNK_BYTES;

  /** How the feed's chunks are paced. */
  enum Pace {
    STANDING,
    /** A seed stays in the holder's background, and in the owner's unless that is saturated. */
    MIGRATING,
    UNPACED,
    /** The task may write only half as fast as its deltas are sent. */
    THROTTLING
  }

  private final FeedServices services;
  private final StandbyLink link;
  private final long stream;
  private final ChangeFeed changes;
  private final Transfer seed;
  private final Runnable onSeedStep;
  private Pace pace = Pace.STANDING;
  private long sentPosition;
  private long acknowledgedPosition = -1;
  private long lastCutNumber;
  private long maxBacklogBytes = Long.MAX_VALUE;
  private boolean areHotEntriesDue;
  private boolean isAwaitingSeedStep;
  private boolean hasSeedStep;

  /** {@code onSeedStep} runs when the background budget allows another chunk. */
  ChunkSender(
      FeedServices services,
      StandbyLink link,
      long stream,
      ChangeFeed changes,
      Runnable onSeedStep) {
    this.services = services;
    this.link = link;
    this.stream = stream;
    this.changes = changes;
    this.onSeedStep = onSeedStep;
    seed = services.worker().background().getTransfers().createTransfer(Urgency.STANDBY);
  }

  void setPace(Pace next) {
    pace = next;
    seed.setUrgency(next == Pace.STANDING ? Urgency.STANDBY : Urgency.MIGRATION);
    limitBacklog(next == Pace.THROTTLING ? changes.getBacklogBytes() : Long.MAX_VALUE);
  }

  /** Ends a delta, and returns the number of its cut. */
  long cutDelta(boolean isCapture) {
    lastCutNumber = isCapture ? changes.cutAtCheckpoint() : changes.cut();
    areHotEntriesDue = true;
    return lastCutNumber;
  }

  long getLastCutNumber() {
    return lastCutNumber;
  }

  long getLastSentCutNumber() {
    return changes.getLastReadCut();
  }

  long getBacklogBytes() {
    return changes.getBacklogBytes();
  }

  boolean hasUnlistedObjects() {
    return changes.hasUnlistedObjects();
  }

  long getSentBytes() {
    return sentPosition;
  }

  boolean hasUnsentDeltas() {
    return changes.getLastReadCut() < lastCutNumber;
  }

  boolean hasSentSeed() {
    return changes.getLastReadCut() > 0 && changes.getRemainingHotBytes() == 0;
  }

  /** Returns whether the holder has opened the standby, and takes more bytes. */
  boolean isWindowOpen() {
    return acknowledgedPosition >= 0 && sentPosition - acknowledgedPosition < WINDOW_BYTES;
  }

  void onAcknowledged(long position) {
    acknowledgedPosition = Math.max(acknowledgedPosition, position);
  }

  /** Counts a snapshot against the window and the budget, and returns the stream's new position. */
  long addSnapshotBytes(long byteCount) {
    consumeBudget(byteCount);
    sentPosition += byteCount;
    return sentPosition;
  }

  /**
   * Sends the seed and the hot rows as far as it may, and also later deltas if {@code
   * areDeltasDue}. Returns false if it has to be called again after a spill.
   */
  boolean sendChunks(boolean areDeltasDue) throws IOException {
    while (isWindowOpen()) {
      boolean isSeed = changes.getLastReadCut() == 0 || !hasUnsentDeltas();
      boolean isPaced = isSeed && (pace == Pace.STANDING || pace == Pace.MIGRATING);
      if (isSeed && hasSentSeed()) {
        sendNewlyHotEntries();
        return true;
      }
      if (isSeed ? isPaced && !takeSeedStep() : !maySendDeltas(areDeltasDue)) {
        return true;
      }
      Bytes rows = changes.readChunk(CHUNK_BYTES);
      if (rows.length() == 0) {
        return !hasUnsentDeltas();
      }
      if (isSeed) {
        seed.addBytes(rows.length());
      } else {
        consumeBudget(rows.length());
      }
      sendChunk(rows, isPaced);
      if (pace == Pace.THROTTLING) {
        limitBacklog(maxBacklogBytes - rows.length() / 2);
      }
    }
    return true;
  }

  void close() {
    changes.close();
  }

  /** They follow each delta, in the same burst. */
  private void sendNewlyHotEntries() {
    if (areHotEntriesDue && maySendDeltas(/* areDeltasDue= */ true)) {
      areHotEntriesDue = false;
      Bytes entries = changes.readNewlyHotEntries(MAX_HOT_ENTRY_BYTES);
      if (entries.length() > 0) {
        consumeBudget(entries.length());
        sendChunk(entries, /* isPaced= */ false);
      }
    }
  }

  private void sendChunk(Bytes rows, boolean isPaced) {
    sentPosition += rows.length();
    link.send(
        new StandbyMessage.Chunk(stream, services.compressor().apply(rows), sentPosition, isPaced));
  }

  private boolean maySendDeltas(boolean areDeltasDue) {
    return pace != Pace.STANDING || (areDeltasDue && services.budget().hasBytes());
  }

  private void consumeBudget(long byteCount) {
    if (pace == Pace.STANDING) {
      services.budget().consumeBytes(byteCount);
    }
  }

  /** Returns whether the pacer has granted a chunk, and otherwise asks for one. */
  private boolean takeSeedStep() {
    if (hasSeedStep || (pace == Pace.MIGRATING && services.isSaturated().getAsBoolean())) {
      hasSeedStep = false;
      return true;
    }
    if (!isAwaitingSeedStep) {
      isAwaitingSeedStep = true;
      seed.submitStep(
          () -> {
            isAwaitingSeedStep = false;
            hasSeedStep = true;
            onSeedStep.run();
          });
    }
    return false;
  }

  private void limitBacklog(long byteCount) {
    maxBacklogBytes = byteCount;
    changes.limitBacklogBytes(byteCount);
  }
}

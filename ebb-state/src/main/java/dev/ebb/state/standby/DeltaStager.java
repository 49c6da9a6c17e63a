package dev.ebb.state.standby;

import dev.ebb.api.codec.Bytes;
import dev.ebb.state.StandbyStore;
import java.util.ArrayDeque;

/**
 * Holds chunks back until their delta is complete and confirmed, so that its target is always at a
 * confirmed cut. It passes them on sooner if the target is at none anyway, or they exceed the
 * budget.
 */
public final class DeltaStager {
  /** Receives the chunks in their order. */
  public interface Target {
    void applyChanges(Bytes entries);

    void cacheHotEntries(Bytes entries);

    /** Reports that the changes so far are those of the checkpoint captured at {@code cut}. */
    void markCheckpoint(long cut);
  }

  private final Target target;
  private final HeapBudget.Account budget;
  private final ArrayDeque<Bytes> chunks = new ArrayDeque<>();
  private long receivedCut;
  private long confirmedCut;
  private long appliedCut;
  private boolean isWithinDelta;

  /** Creates a stager whose target is at cut 0, unless it {@code awaitsSeed}. */
  public DeltaStager(Target target, HeapBudget.Account budget, boolean awaitsSeed) {
    this.target = target;
    this.budget = budget;
    isWithinDelta = awaitsSeed;
  }

  public void addChunk(Bytes chunk) {
    ChunkKind kind = ChunkKind.readKind(chunk);
    receivedCut += kind.isCut() ? 1 : 0;
    if (chunks.isEmpty() && isApplicable(kind)) {
      applyChunk(chunk);
    } else if (budget.tryReserve(chunk.length())) {
      chunks.add(Bytes.wrap(chunk.toByteArray()));
      applyStagedChunks();
    } else {
      while (!chunks.isEmpty()) {
        applyChunk(removeChunk());
      }
      applyChunk(chunk);
    }
  }

  public void confirmCut(long cut) {
    confirmedCut = Math.max(confirmedCut, cut);
    applyStagedChunks();
  }

  /** See {@link StandbyStore#getAppliedCut}. */
  public long getAppliedCut() {
    return isWithinDelta || appliedCut > confirmedCut ? StandbyStore.NO_CUT : appliedCut;
  }

  public void discardChunks() {
    while (!chunks.isEmpty()) {
      removeChunk();
    }
  }

  private void applyStagedChunks() {
    while (!chunks.isEmpty() && isApplicable(ChunkKind.readKind(chunks.element()))) {
      applyChunk(removeChunk());
    }
  }

  private boolean isApplicable(ChunkKind nextKind) {
    return nextKind == ChunkKind.HOT_ENTRIES
        || isWithinDelta
        || appliedCut < Math.min(confirmedCut, receivedCut);
  }

  private Bytes removeChunk() {
    Bytes chunk = chunks.remove();
    budget.release(chunk.length());
    return chunk;
  }

  private void applyChunk(Bytes chunk) {
    ChunkKind kind = ChunkKind.readKind(chunk);
    if (kind == ChunkKind.HOT_ENTRIES) {
      target.cacheHotEntries(ChunkKind.decodeEntries(chunk));
      return;
    }
    isWithinDelta = true;
    target.applyChanges(ChunkKind.decodeEntries(chunk));
    if (kind.isCut()) {
      isWithinDelta = false;
      appliedCut++;
    }
    if (kind == ChunkKind.CHECKPOINT_CUT) {
      target.markCheckpoint(appliedCut);
    }
  }
}

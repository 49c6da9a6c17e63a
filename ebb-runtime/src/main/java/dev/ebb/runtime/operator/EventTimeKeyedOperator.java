package dev.ebb.runtime.operator;

import dev.ebb.api.Stage;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A keyed stage whose timers follow its watermark instead of the task's time. */
final class EventTimeKeyedOperator extends KeyedOperator {
  /**
   * Further due timers wait for the next block, so that a periodic one that starts in 1970 cannot
   * prevent checkpoints and deploys. Records then wait in {@link HeldRecords}, which is slow.
   */
  static final int MAX_BLOCK_CALLS = 4_000_000;

  private final HeldRecords heldRecords;
  private long postponedTimeMs = Long.MAX_VALUE;
  private boolean retainsPostponedTimers;

  /** The watermark at which the next held record has arrived, or the largest long. */
  private long heldWatermarkMs = Long.MAX_VALUE;

  /** The held record whose turn has come. */
  private @Nullable RecordBatch releasedBatch;

  EventTimeKeyedOperator(ChainContext chain, Stage stage, Stage.KeyedProcess process) {
    super(chain, stage, process);
    heldRecords = new HeldRecords(chain, stage.name());
  }

  @Override
  boolean holdsRecords() {
    return true;
  }

  @Override
  void retainPostponedTimers() {
    retainsPostponedTimers = true;
  }

  @Override
  boolean hasWorkForNextBlock() {
    return postponedTimeMs != Long.MAX_VALUE && !retainsPostponedTimers;
  }

  @Override
  void loadState() {
    heldRecords.loadBounds();
    readHeldWatermark(); // An overdue processing-time timer may ask for the watermark.
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  boolean tryHoldRecord(RecordBatch batch, int index) {
    if (!heldRecords.isActive() || batch == releasedBatch) {
      return false;
    }
    chain.state.getLimits().endCall(); // The function is not called.
    heldRecords.addRecord(
        chain.deadLetters.createReplayableMessage(
            chain.getEdge(batch.getEdgeId(index)),
            chain.getKeys().get(batch.getKeyIndex(index)),
            batch.getRecord(index)),
        Objects.requireNonNull(watermark).getTimeMs(),
        findOriginToHold(batch, index));
    return true;
  }

  @Override
  public long getWatermarkMs() {
    long timeMs = getStageWatermarkMs();
    if (heldWatermarkMs == Long.MAX_VALUE
        && Objects.requireNonNull(watermark).source instanceof WatermarkMerger merger
        && merger.getInheritedWatermarks().latestMs() > timeMs) {
      int keyHash =
          chain.shardSelector.computeHash(Objects.requireNonNull(stage.keyType()), getKey());
      return Math.max(timeMs, merger.getInheritedWatermarks().getTimeMs(keyHash));
    }
    return timeMs;
  }

  private long getStageWatermarkMs() {
    return Math.min(Objects.requireNonNull(watermark).getTimeMs(), heldWatermarkMs);
  }

  @Override
  boolean fireTaskTimeTimers(BooleanSupplier shouldYield) {
    return fireProcessingTimeTimers(shouldYield);
  }

  @Override
  boolean fireTimers(BooleanSupplier shouldYield) {
    postponedTimeMs = Long.MAX_VALUE;
    releasedBatch = null;
    readHeldWatermark();
    if (!mustPostponeTimers()) {
      if (releaseDeferredTimers() || super.fireTimers(shouldYield)) {
        return true;
      }
      if (heldRecords.releaseFirstRecord()) {
        releasedBatch = hasWork() ? getInputs() : null;
        return true;
      }
    } else {
      if (fireProcessingTimeTimers(shouldYield)) {
        return true;
      }
      long dueTimeMs = findEarliestDueTimeMs();
      if (dueTimeMs <= getStageWatermarkMs() || heldRecords.findFirstEntry() != null) {
        postponedTimeMs = Math.min(dueTimeMs - 1, getStageWatermarkMs()) + 1;
        heldRecords.activateQueue();
        return false;
      }
    }
    if (tryAdvanceToFollowedTimer()) {
      return true;
    }
    heldRecords.deactivateQueue();
    return false;
  }

  @Override
  long getPostponedTimeMs() {
    return postponedTimeMs;
  }

  @Override
  long getTimerClockMs() {
    return getStageWatermarkMs();
  }

  @Override
  long getReachedTimeMs() {
    return getStageWatermarkMs();
  }

  @Override
  boolean mustDeferSuccessors() {
    return false;
  }

  /** The watermark stops at the last such timer, so the idle inputs' later times are not late. */
  private boolean tryAdvanceToFollowedTimer() {
    return Objects.requireNonNull(watermark).source instanceof WatermarkMerger merger
        && merger.getFiringLimitMs() > getStageWatermarkMs()
        && merger.tryAdvanceToTimer(findEarliestDueTimeMs());
  }

  private void readHeldWatermark() {
    HeldRecords.Entry next = heldRecords.findFirstEntry();
    heldWatermarkMs = next == null ? Long.MAX_VALUE : next.watermarkMs();
  }

  private boolean mustPostponeTimers() {
    return getCallNumber() >= chain.maxEventTimeCalls
        || (retainsPostponedTimers && heldRecords.isActive());
  }
}

package dev.ebb.worker.output;

/** The slices that an outbox has taken between two calls of {@link Outbox#closeSliceGroup}. */
public final class SliceGroup {
  private int unacknowledgedCount;

  SliceGroup() {}

  /** Returns whether the targets' logs hold all of them. */
  public boolean isAcknowledged() {
    return unacknowledgedCount == 0;
  }

  void addSlice() {
    unacknowledgedCount++;
  }

  void acknowledgeSlice() {
    unacknowledgedCount--;
  }
}

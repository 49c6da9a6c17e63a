package dev.ebb.worker.commit;

/**
 * Spaces the passes over a worker's tasks that poll for a rare condition, so that their mean cost
 * per tick does not grow with the task count.
 */
public final class ScanPacer {
  private static final int ITEMS_PER_TICK = 64;

  /** Bounds the delay, to two seconds at the default flush interval. */
  private static final int MAX_TICKS_PER_SCAN = 20;

  private int tickCount;

  /** Counts a tick, and returns whether a pass over {@code itemCount} items is due. */
  public boolean tryStartScan(int itemCount) {
    if (++tickCount < Math.min(itemCount / ITEMS_PER_TICK, MAX_TICKS_PER_SCAN)) {
      return false;
    }
    tickCount = 0;
    return true;
  }

  /** Makes the pass due at the next tick. */
  public void requestScan() {
    tickCount = MAX_TICKS_PER_SCAN;
  }
}

package dev.ebb.cluster.control;

/**
 * The times at which all workers tick: the multiples of the flush interval on the leader's clock.
 * Packets that arrive together cost a fraction of those that arrive alone.
 *
 * @param originNanos the time of any one tick, on this node's monotonic clock
 */
public record TickSchedule(long intervalNanos, long originNanos) {
  /**
   * Returns the first time from {@code earliestNanos} that is {@code phase} intervals after a tick.
   */
  public long findPhaseNanos(double phase, long earliestNanos) {
    long phaseNanos = originNanos + (long) (phase * intervalNanos);
    return earliestNanos + Math.floorMod(phaseNanos - earliestNanos, Math.max(1, intervalNanos));
  }
}

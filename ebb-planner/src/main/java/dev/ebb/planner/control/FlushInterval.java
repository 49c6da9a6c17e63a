package dev.ebb.planner.control;

import dev.ebb.cluster.Relays;
import dev.ebb.cluster.metadata.Layout;
import java.time.Duration;

/**
 * Spends the latency limit on batching. The interval does not follow the measured latency, since a
 * shorter one only adds to the load of late workers. See journal/decisions/waves.md.
 */
final class FlushInterval {
  /** Longer intervals save next to nothing, and lengthen a migration's pause. */
  private static final long MAX_INTERVAL_MS = 200;

  /** A record waits up to one interval for its wave, and half of one is left for stalls. */
  private static final double FIXED_INTERVAL_COUNT = 1.5;

  /** The mean part of an interval in which a chain processes and commits a wave. */
  private static final double INTERVALS_PER_CHAIN = 0.5;

  /** A short timer adds a whole interval, however few chains there are. */
  private static final double MIN_INTERVAL_COUNT = 3;

  private FlushInterval() {}

  static Duration computeInterval(Layout layout, Duration latencyLimit, int workerCount) {
    // Relays exchange frames once per interval.
    double intervalsPerChain = Relays.isRelayed(workerCount) ? 1 : INTERVALS_PER_CHAIN;
    double intervalCount =
        Math.max(
            MIN_INTERVAL_COUNT, FIXED_INTERVAL_COUNT + intervalsPerChain * layout.getPromptDepth());
    return Duration.ofMillis(
        Math.clamp(Math.round(latencyLimit.toMillis() / intervalCount), 1, MAX_INTERVAL_MS));
  }
}

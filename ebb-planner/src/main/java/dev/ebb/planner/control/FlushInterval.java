package dev.ebb.planner.control;

import dev.ebb.cluster.Relays;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.planner.Numerics;
import dev.ebb.planner.Tuning;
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

  /** The least part of an interval in which a chain processes and commits a wave. */
  private static final double INTERVALS_PER_CHAIN = 1.0 / 3;

  // Between these shares of time in which workers execute, a chain's part rises to an interval.
  private static final double LIGHT_EXECUTION_LOAD = 0.4;
  private static final double HEAVY_EXECUTION_LOAD = 0.625;

  /** A smaller change is not worth shifting the ticks of all workers and producers. */
  private static final double MIN_CHANGE = 0.1;

  /** A short timer adds a whole interval, however few chains there are. */
  private static final double MIN_INTERVAL_COUNT = 2.5;

  private double smoothedLoad;
  private double appliedLoad;

  /** Adds that the mean worker has executed stages for the fraction {@code load} of its time. */
  void addExecutionLoad(double load, double elapsedSeconds) {
    smoothedLoad =
        Numerics.interpolate(
            load, smoothedLoad, Numerics.computeDecay(elapsedSeconds, Tuning.TRANSIENT_SECONDS));
    if (Math.abs(smoothedLoad - appliedLoad) > MIN_CHANGE) {
      appliedLoad = smoothedLoad;
    }
  }

  Duration computeInterval(Layout layout, Duration latencyLimit, int workerCount) {
    double heaviness =
        Math.clamp(
            (appliedLoad - LIGHT_EXECUTION_LOAD) / (HEAVY_EXECUTION_LOAD - LIGHT_EXECUTION_LOAD),
            0,
            1);
    // Relays exchange frames once per interval.
    double intervalsPerChain =
        Relays.isRelayed(workerCount)
            ? 1
            : INTERVALS_PER_CHAIN + heaviness * (1 - INTERVALS_PER_CHAIN);
    double intervalCount =
        Math.max(
            MIN_INTERVAL_COUNT, FIXED_INTERVAL_COUNT + intervalsPerChain * layout.getPromptDepth());
    return Duration.ofMillis(
        Math.clamp(Math.round(latencyLimit.toMillis() / intervalCount), 1, MAX_INTERVAL_MS));
  }
}

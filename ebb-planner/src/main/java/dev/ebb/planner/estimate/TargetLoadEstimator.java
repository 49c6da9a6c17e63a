package dev.ebb.planner.estimate;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.trace.Trace;
import dev.ebb.cluster.trace.WaitKind;
import dev.ebb.planner.Numerics;
import dev.ebb.planner.Tuning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * Learns from the traces what load a worker can hold. Waits for the CPU grow as {@code load / (1 -
 * load)}, so each trace gives the load at which it would have reached the latency limit. Only those
 * waits count, since a further worker shortens no others.
 */
final class TargetLoadEstimator {
  // The latency limit applies to this quantile of each window.
  private static final double WINDOW_SECONDS = 10;
  private static final double LATE_FRACTION = 0.01;

  private static final double MEMORY_SECONDS = Tuning.LATE_WINDOW_WEIGHT * Tuning.HALF_LIFE_SECONDS;

  private record Sample(double maxLoad, long weight) {}

  private final List<Sample> samples = new ArrayList<>();
  private double windowSeconds;

  /** The recent windows with samples. Without noise, the first few suffice to move the target. */
  private double windowCount;

  private double targetLoad = Tuning.MIN_TARGET_LOAD + Tuning.LOAD_TOLERANCE;

  double getTargetLoad() {
    return targetLoad;
  }

  /** Adds {@code trace}, given the mean {@code loads} of the workers that are in a steady state. */
  void addTrace(Trace trace, Map<NodeId, Double> loads, double noise, Duration latencyLimit) {
    double slackMs = (double) latencyLimit.toMillis();
    double waitAtHalfLoadMs = 0;
    double highestLoad = 0;
    for (Trace.Span span : trace.spans()) {
      Double load = loads.get(span.waiter());
      if (load == null) {
        return;
      } else if (span.kind() == WaitKind.QUEUE || span.kind() == WaitKind.EXECUTION) {
        waitAtHalfLoadMs += span.durationMs() * Numerics.divideOrZero(1 - load, load);
      } else {
        slackMs -= span.durationMs();
      }
      highestLoad = Math.max(highestLoad, load);
    }
    // A worker far from the target does not show how often noise would saturate one at the target.
    double excess = highestLoad - targetLoad;
    if (slackMs > 0
        && 2 * highestLoad > targetLoad
        && noise * excess > -2 * Tuning.LOAD_TOLERANCE
        && excess < Tuning.LOAD_TOLERANCE) {
      double margin = Numerics.interpolate(Tuning.QUIET_WAIT_MARGIN, Tuning.WAIT_MARGIN, noise);
      samples.add(new Sample(slackMs / (slackMs + margin * waitAtHalfLoadMs), trace.weight()));
    }
  }

  void advanceTime(double elapsedSeconds, double noise) {
    windowSeconds += elapsedSeconds;
    if (windowSeconds < WINDOW_SECONDS) {
      return;
    }
    windowCount *= Numerics.computeDecay(windowSeconds, MEMORY_SECONDS);
    if (!samples.isEmpty()) {
      double maxLoad =
          Math.clamp(computeWindowMaxLoad(), Tuning.MIN_TARGET_LOAD, Tuning.MAX_TARGET_LOAD);
      double weight = maxLoad < targetLoad ? Tuning.LATE_WINDOW_WEIGHT : 1;
      windowCount++;
      double maxWindowCount = 1 / (1 - Numerics.computeDecay(windowSeconds, MEMORY_SECONDS));
      double pastWeight = Numerics.interpolate(windowCount, maxWindowCount, noise);
      targetLoad += (maxLoad - targetLoad) * weight / (pastWeight + weight);
    }
    samples.clear();
    windowSeconds = 0;
  }

  /** Returns the load at which the window would have become late, or 0 if it has no samples. */
  private double computeWindowMaxLoad() {
    samples.sort(Comparator.comparingDouble(Sample::maxLoad));
    double remainingWeight = LATE_FRACTION * samples.stream().mapToLong(Sample::weight).sum();
    for (Sample sample : samples) {
      remainingWeight -= sample.weight();
      if (remainingWeight < 0) {
        return sample.maxLoad();
      }
    }
    return 0;
  }
}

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

  private record Sample(double maxLoad, long weight) {}

  private final List<Sample> samples = new ArrayList<>();
  private double windowSeconds;
  private double targetLoad = Tuning.MIN_TARGET_LOAD + Tuning.LOAD_TOLERANCE;

  double getTargetLoad() {
    return targetLoad;
  }

  /** Adds {@code trace}, given the mean {@code loads} of the workers that are in a steady state. */
  void addTrace(Trace trace, Map<NodeId, Double> loads, Duration latencyLimit) {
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
    // A worker far from the target does not show how often one at the target would saturate.
    double excess = highestLoad - targetLoad;
    if (slackMs > 0 && excess > -2 * Tuning.LOAD_TOLERANCE && excess < Tuning.LOAD_TOLERANCE) {
      samples.add(
          new Sample(slackMs / (slackMs + Tuning.WAIT_MARGIN * waitAtHalfLoadMs), trace.weight()));
    }
  }

  void advanceTime(double elapsedSeconds) {
    windowSeconds += elapsedSeconds;
    if (windowSeconds < WINDOW_SECONDS) {
      return;
    }
    if (!samples.isEmpty()) {
      double maxLoad =
          Math.clamp(computeWindowMaxLoad(), Tuning.MIN_TARGET_LOAD, Tuning.MAX_TARGET_LOAD);
      double halfLifeSeconds =
          Tuning.HALF_LIFE_SECONDS * (maxLoad < targetLoad ? 1 : Tuning.LATE_WINDOW_WEIGHT);
      targetLoad =
          maxLoad + (targetLoad - maxLoad) * Numerics.computeDecay(windowSeconds, halfLifeSeconds);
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

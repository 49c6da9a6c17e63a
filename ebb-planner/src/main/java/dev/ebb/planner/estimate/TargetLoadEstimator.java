package dev.ebb.planner.estimate;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.trace.Trace;
import dev.ebb.cluster.trace.WaitKind;
import dev.ebb.planner.Numerics;
import dev.ebb.planner.Tuning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Learns from the traces what load a worker can hold. Each trace gives the load at which its waits
 * for the CPU would have reached the latency limit. A further worker shortens no other waits.
 *
 * <p>Records arrive in batches, so even without a backlog they wait for the work of up to one flush
 * interval, which is proportional to the load. Any further wait grows as {@code load / (1 - load)}.
 */
final class TargetLoadEstimator {
  // The latency limit applies to this quantile of each window.
  private static final double WINDOW_SECONDS = 10;
  private static final double LATE_FRACTION = 0.01;

  private record Sample(double maxLoad, long weight) {}

  private final List<Sample> samples = new ArrayList<>();
  private double windowSeconds;

  private final DecayingMean maxLoad = new DecayingMean();

  double getTargetLoad() {
    return maxLoad.computeMean(Tuning.MAX_TARGET_LOAD);
  }

  /** Adds {@code trace}, given the mean {@code loads} of the workers that are in a steady state. */
  void addTrace(
      Trace trace, Map<NodeId, Double> loads, Duration flushInterval, Duration latencyLimit) {
    double slackMs = (double) latencyLimit.toMillis();
    var cpuWaitsMs = new LinkedHashMap<NodeId, Long>();
    double highestLoad = 0;
    for (Trace.Span span : trace.spans()) {
      Double load = loads.get(span.waiter());
      if (load == null) {
        return;
      } else if (span.kind() == WaitKind.QUEUE || span.kind() == WaitKind.EXECUTION) {
        cpuWaitsMs.merge(span.waiter(), span.durationMs(), Long::sum);
      } else {
        slackMs -= span.durationMs();
      }
      highestLoad = Math.max(highestLoad, load);
    }
    // A worker far from the target does not show how long the waits would be at the target.
    double targetLoad = getTargetLoad();
    if (slackMs > 0
        && 2 * highestLoad > targetLoad
        && highestLoad < targetLoad + Tuning.LOAD_TOLERANCE) {
      samples.add(
          new Sample(
              computeMaxLoad(cpuWaitsMs, loads, (double) flushInterval.toMillis(), slackMs),
              trace.weight()));
    }
  }

  /**
   * Returns the load at which {@code cpuWaitsMs}, measured at {@code loads}, total {@code
   * maxWaitMs}.
   */
  private static double computeMaxLoad(
      Map<NodeId, Long> cpuWaitsMs,
      Map<NodeId, Double> loads,
      double maxBatchMs,
      double maxWaitMs) {
    double batchAtFullLoadMs = 0;
    double queueAtHalfLoadMs = 0;
    for (Map.Entry<NodeId, Long> wait : cpuWaitsMs.entrySet()) {
      double load = Objects.requireNonNull(loads.get(wait.getKey()));
      double batchMs = Math.min(wait.getValue(), load * maxBatchMs);
      batchAtFullLoadMs += Numerics.divideOrZero(batchMs, load);
      queueAtHalfLoadMs += (wait.getValue() - batchMs) * Numerics.divideOrZero(1 - load, load);
    }
    // The smaller root of batch * load + queue * load / (1 - load) = maxWait.
    double sumMs = batchAtFullLoadMs + queueAtHalfLoadMs + maxWaitMs;
    double discriminant = Math.max(0, sumMs * sumMs - 4 * batchAtFullLoadMs * maxWaitMs);
    return 2 * maxWaitMs / (sumMs + Math.sqrt(discriminant));
  }

  void advanceTime(double elapsedSeconds) {
    windowSeconds += elapsedSeconds;
    if (windowSeconds < WINDOW_SECONDS) {
      return;
    }
    maxLoad.decayWeights(Numerics.computeDecay(windowSeconds, Tuning.HALF_LIFE_SECONDS));
    if (!samples.isEmpty()) {
      double load =
          Math.clamp(computeWindowMaxLoad(), Tuning.MIN_TARGET_LOAD, Tuning.MAX_TARGET_LOAD);
      maxLoad.addSample(load, load < getTargetLoad() ? Tuning.LATE_WINDOW_WEIGHT : 1);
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

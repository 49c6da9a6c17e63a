package dev.ebb.planner;

import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.metadata.Deployment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Spends the latency limit, on batching and on queueing. The latency of calm seconds sets the flush
 * interval. The tail sets the load that workers are filled to.
 */
final class LatencyController {
  /**
   * What a producer's linger and the fetch add to the measured latency. That is less than they
   * take, since workers measure from the oldest record of each batch.
   */
  private static final double CLIENT_MS = 15;

  private static final int WINDOW_SAMPLE_COUNT = 10;
  private static final int MIN_SAMPLE_COUNT = 4;

  private static final double INITIAL_TARGET = 0.73;
  private static final double MIN_TARGET = 0.6;
  private static final double MAX_TARGET = 0.86;
  private static final double MAX_SCALE_IN_MARGIN = 0.06;
  private static final double DECREASE_PER_SECOND = 0.003;
  private static final double MAX_INCREASE_PER_SECOND = 0.004;

  /** Below this fraction of the limit, the p99 leaves room for more load. */
  private static final double LOW_TAIL_FRACTION = 0.9;

  /** Latency at a load further below the target than this says nothing about the target. */
  private static final double RELEVANT_LOAD_RANGE = 0.12;

  // The fraction of the limit that batching gets.
  private static final double MIN_BATCHING_FRACTION = 0.48;
  private static final double MAX_BATCHING_FRACTION = 0.7;

  /** A record waits for up to one flush interval per chain, and then for the rest of its batch. */
  private static final double FLUSHES_PER_CHAIN = 1.2;

  private static final double INITIAL_MESSAGE_LOAD = 0.1;
  private static final double CALM_TOLERANCE = 1.2;
  private static final double FLUSH_HALF_LIFE_SECONDS = 6;
  private static final double MIN_FLUSH_FACTOR = 0.6;
  private static final double DISTURBED_FLUSH_FACTOR = 0.85;

  private static final double MAX_FLUSH_FACTOR = 1.5;
  private static final double MIN_FLUSH_MS = 5;

  /** Longer intervals save next to nothing, and would lengthen a migration's pause. */
  private static final double MAX_FLUSH_MS = 200;

  private final int depth;

  /** The output latencies of the latest steady samples, newest first. */
  private final List<List<WorkerReport.LatencyCount>> window = new ArrayList<>();

  private double targetLoad = INITIAL_TARGET;
  private double messageLoad = INITIAL_MESSAGE_LOAD;

  /** The flush interval, relative to what the longest path could afford. */
  private double flushFactor = 1;

  LatencyController(Deployment deployment) {
    int[] depths = new int[deployment.chains().size()];
    for (int chain = depths.length - 1; chain >= 0; chain--) {
      List<Integer> targets = deployment.chains().get(chain).downstreamChains();
      depths[chain] = 1 + targets.stream().mapToInt(target -> depths[target]).max().orElse(0);
    }
    depth = Arrays.stream(depths).max().orElse(1);
  }

  LoadLimits getLimits() {
    double addedLoad = messageLoad * Math.max(0, flushFactor / DISTURBED_FLUSH_FACTOR - 1);
    return new LoadLimits(targetLoad, targetLoad - Math.min(addedLoad, MAX_SCALE_IN_MARGIN));
  }

  Duration getFlushInterval(Duration latencyLimit) {
    double flushMs = flushFactor * computeBatchingMs(latencyLimit) / (FLUSHES_PER_CHAIN * depth);
    return Duration.ofMillis(Math.round(Math.clamp(flushMs, MIN_FLUSH_MS, MAX_FLUSH_MS)));
  }

  /** Batches as much as it may, since only throughput ends an overload. */
  void respondToOverload() {
    flushFactor = MAX_FLUSH_FACTOR;
  }

  void recordMessageLoad(double load, double elapsedSeconds) {
    messageLoad = Rates.updateAverage(messageLoad, load, elapsedSeconds, FLUSH_HALF_LIFE_SECONDS);
  }

  /** Adjusts both by a {@code sample} from a cluster that is neither changing nor compiling. */
  void addSample(ClusterSample sample, Duration latencyLimit, double elapsedSeconds) {
    if (sample.outputLatencies().isEmpty()) {
      return;
    }
    window.addFirst(sample.outputLatencies());
    if (window.size() > WINDOW_SAMPLE_COUNT) {
      window.removeLast();
    }
    if (window.size() >= MIN_SAMPLE_COUNT) {
      double calmMs =
          Rates.computeMedian(
              window.stream().mapToDouble(counts -> computeQuantileMs(counts, 0.9)));
      // While batching takes too much of the limit, more workers would only add links.
      if (calmMs < CALM_TOLERANCE * computeBatchingMs(latencyLimit)
          || flushFactor <= MIN_FLUSH_FACTOR) {
        updateTargetLoad(sample.peakLoad(), latencyLimit, elapsedSeconds);
      }
      updateFlushFactor(calmMs, latencyLimit, elapsedSeconds);
    }
  }

  private void updateTargetLoad(double peakLoad, Duration latencyLimit, double elapsedSeconds) {
    double tailMs = computeQuantileMs(window.stream().flatMap(List::stream).toList(), 0.99);
    double tailFraction = tailMs / computeWorkerLimitMs(latencyLimit);
    boolean isNearTarget = peakLoad > targetLoad - RELEVANT_LOAD_RANGE;
    if (tailFraction > 1 && isNearTarget) {
      targetLoad -= DECREASE_PER_SECOND * elapsedSeconds;
    } else if (tailFraction < LOW_TAIL_FRACTION && (isNearTarget || targetLoad < INITIAL_TARGET)) {
      double room = Math.min(1, 4 * (LOW_TAIL_FRACTION - tailFraction));
      targetLoad += MAX_INCREASE_PER_SECOND * elapsedSeconds * (isNearTarget ? room : room / 8);
    }
    targetLoad = Math.clamp(targetLoad, MIN_TARGET, MAX_TARGET);
  }

  /** Most outputs may take a shorter path than the longest, so the factor can exceed 1. */
  private void updateFlushFactor(double calmMs, Duration latencyLimit, double elapsedSeconds) {
    double neededFactor = flushFactor * computeBatchingMs(latencyLimit) / Math.max(1, calmMs);
    flushFactor =
        Math.clamp(
            Rates.updateAverage(
                flushFactor,
                Math.min(neededFactor, 2 * flushFactor),
                elapsedSeconds,
                FLUSH_HALF_LIFE_SECONDS),
            MIN_FLUSH_FACTOR,
            MAX_FLUSH_FACTOR);
  }

  /** Leaves more of the limit to the migrations that are about to happen, or are happening. */
  void expectDisturbance() {
    flushFactor = Math.min(flushFactor, DISTURBED_FLUSH_FACTOR);
  }

  /** Batching saves messages, so it gets more of the limit the more load they cause. */
  private double computeBatchingMs(Duration latencyLimit) {
    return computeWorkerLimitMs(latencyLimit)
        * Math.min(MIN_BATCHING_FRACTION + messageLoad, MAX_BATCHING_FRACTION);
  }

  private static double computeWorkerLimitMs(Duration latencyLimit) {
    return Math.max(latencyLimit.toMillis() / 2.0, latencyLimit.toMillis() - CLIENT_MS);
  }

  private static double computeQuantileMs(List<WorkerReport.LatencyCount> counts, double quantile) {
    double remaining =
        quantile * counts.stream().mapToLong(WorkerReport.LatencyCount::recordCount).sum();
    for (WorkerReport.LatencyCount count :
        counts.stream()
            .sorted(Comparator.comparingInt(WorkerReport.LatencyCount::latencyMs))
            .toList()) {
      remaining -= count.recordCount();
      if (remaining <= 0) {
        return count.latencyMs();
      }
    }
    return 0;
  }
}

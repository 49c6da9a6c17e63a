package dev.ebb.planner;

import dev.ebb.cluster.metadata.Deployment;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/** Divides the latency limit between clients, batching and queueing. */
final class LatencyBudget {
  private static final double CLIENT_MS = 30;
  private static final double COMMIT_MS = 10;
  private static final double QUEUEING_FRACTION = 1.0 / 3;
  private static final long MIN_FLUSH_MS = 10;
  private static final long MAX_FLUSH_MS = 40;

  private LatencyBudget() {}

  /** Returns the limit on the latency that workers measure, which excludes the clients. */
  static double computeWorkerLimitMs(Duration latencyLimit) {
    return Math.max(1, latencyLimit.toMillis() - CLIENT_MS);
  }

  /** Returns the longest flush interval that every chain on the longest path can afford. */
  static Duration computeFlushInterval(Deployment deployment, Duration latencyLimit) {
    double batchingMs =
        computeWorkerLimitMs(latencyLimit) - QUEUEING_FRACTION * latencyLimit.toMillis();
    long flushMs = (long) (batchingMs / computeDepth(deployment) - COMMIT_MS);
    return Duration.ofMillis(Math.clamp(flushMs, MIN_FLUSH_MS, MAX_FLUSH_MS));
  }

  private static int computeDepth(Deployment deployment) {
    int[] depths = new int[deployment.chains().size()];
    for (int chain = depths.length - 1; chain >= 0; chain--) {
      List<Integer> targets = deployment.chains().get(chain).downstreamChains();
      depths[chain] = 1 + targets.stream().mapToInt(target -> depths[target]).max().orElse(0);
    }
    return Arrays.stream(depths).max().orElse(1);
  }
}

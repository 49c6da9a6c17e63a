package dev.ebb.planner.control;

import dev.ebb.cluster.Relays;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.planner.Tuning;
import java.time.Duration;

/** Spends the latency limit on batching. Workers tick together, so the interval rarely changes. */
final class FlushInterval {
  private boolean isRelayed;

  /** A record waits for up to one interval per chain, and then for the rest of the last batch. */
  Duration chooseInterval(
      Deployment deployment, Duration latencyLimit, int workerCount, int extraTickCount) {
    isRelayed =
        workerCount > (isRelayed ? Relays.MAX_DIRECT_WORKERS / 2 : Relays.MAX_DIRECT_WORKERS);
    int depth = deployment.layout().getPromptDepth();
    // A chain between two relayed shuffles misses a tick.
    int tickCount = isRelayed ? Math.max(depth, 2 * depth - 2) : depth;
    double budgetMs =
        Math.max(latencyLimit.toMillis() - Tuning.FIXED_LATENCY_MS, latencyLimit.toMillis() / 2.0);
    double intervalMs = budgetMs / (tickCount + extraTickCount + 0.7);
    return Duration.ofMillis(Math.round(Math.clamp(intervalMs, 1, Tuning.MAX_FLUSH_MS)));
  }
}

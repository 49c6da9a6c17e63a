package dev.ebb.planner.control;

import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.planner.Tuning;
import java.time.Duration;

/** Spends the latency limit on batching. Workers tick together, so the interval never varies. */
final class FlushInterval {
  private FlushInterval() {}

  /** A record waits for up to one interval per chain, and then for the rest of the last batch. */
  static Duration computeInterval(Deployment deployment, Duration latencyLimit) {
    double budgetMs = latencyLimit.toMillis() - Tuning.FIXED_LATENCY_MS;
    double intervalMs = budgetMs / (deployment.layout().getPromptDepth() + Tuning.MAX_TARGET_LOAD);
    return Duration.ofMillis(
        Math.round(Math.clamp(intervalMs, Tuning.MIN_FLUSH_MS, Tuning.MAX_FLUSH_MS)));
  }
}

package dev.ebb.benchmarks.baselines;

import dev.ebb.cluster.NodeId;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Orders the pool by measured speed, so that a fixed count gets the best machines. */
final class WorkerRanking {
  private static final double NEW_SPEED_WEIGHT = 0.1;

  private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(20);

  private final Map<NodeId, Double> speeds = new HashMap<>();
  private @Nullable Long waitStartNanos;

  /** Takes the speeds of the whole {@code pool}, while its workers all do the same kind of work. */
  void updateSpeeds(List<NodeId> pool, Measurements measurements) {
    for (NodeId worker : pool) {
      double speed =
          measurements.findWorker(worker).map(Measurements.WorkerAverages::getSpeed).orElse(1.0);
      speeds.merge(worker, speed, (old, latest) -> old + NEW_SPEED_WEIGHT * (latest - old));
    }
  }

  Comparator<NodeId> getFastestFirst() {
    return Comparator.<NodeId>comparingDouble(worker -> -speeds.getOrDefault(worker, 0.0))
        .thenComparing(Comparator.naturalOrder());
  }

  /**
   * Returns whether one of the {@code count} fastest workers is not {@code active}. Workers that
   * stay absent have failed, and leave the ranking.
   */
  boolean awaitsFastest(int count, List<NodeId> active, long nowNanos) {
    if (speeds.keySet().stream()
        .sorted(getFastestFirst())
        .limit(count)
        .allMatch(active::contains)) {
      waitStartNanos = null;
    } else if (waitStartNanos == null) {
      waitStartNanos = nowNanos;
    } else if (nowNanos - waitStartNanos > JOIN_TIMEOUT.toNanos()) {
      speeds.keySet().retainAll(active);
      waitStartNanos = null;
    }
    return waitStartNanos != null;
  }
}

package dev.ebb.log.writer;

import dev.ebb.cluster.Incarnation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Finds the replicas that lag behind the others of their segment. It counts ticks and not time, so
 * a pause of the writer adds one tick at most. Its threshold follows twice a high quantile of the
 * lags, so frequent ones raise it, and a rare stall does not.
 */
final class LagDetector {
  static final Duration TICK = Duration.ofMillis(20);

  private static final double MIN_THRESHOLD_TICKS = 3;
  private static final double MAX_THRESHOLD_TICKS = 12;

  /** A long lag raises the threshold by a tick, and this many short ones take that back. */
  private static final double SHORT_LAGS_PER_LONG_LAG = 64;

  /** Applies when two of three replicas lag, which suggests a cause on the writer's side. */
  private static final double SHARED_LAG_WEIGHT = 0.25;

  /** Applies when leaving a replica would cost a copy. */
  private static final double IRREPLACEABLE_FACTOR = 3;

  /** A connection that broke silently is found by this limit, even if all replicas lag alike. */
  private static final int MAX_WAIT_TICKS = 250;

  /** The wait for one replica to acknowledge the entries below {@code endIndex}. */
  private static final class Wait {
    final long endIndex;
    int elapsedTicks;
    double lagTicks;

    Wait(long endIndex) {
      this.endIndex = endIndex;
    }
  }

  private final Map<Incarnation, Wait> waits = new HashMap<>();
  private double thresholdTicks = MIN_THRESHOLD_TICKS;

  /** Forgets the waits, when the writer leaves a segment. */
  void reset() {
    waits.clear();
  }

  /** Counts one tick, and returns the replicas that the writer should leave. */
  List<Incarnation> findSlowReplicas(OpenSegment segment, Predicate<Incarnation> isReplaceable) {
    var slowReplicas = new ArrayList<Incarnation>();
    for (Incarnation replica : segment.getReplicas()) {
      Wait wait = waits.get(replica);
      if (wait == null || segment.getAcknowledgedEndIndex(replica) >= wait.endIndex) {
        recordLag(wait == null ? 0 : wait.lagTicks);
        waits.put(replica, new Wait(segment.getSentEndIndex()));
        continue;
      }
      wait.elapsedTicks++;
      wait.lagTicks += computeLagWeight(segment, wait.endIndex);
      if (wait.elapsedTicks >= MAX_WAIT_TICKS
          || (wait.lagTicks >= thresholdTicks
              && (wait.lagTicks >= IRREPLACEABLE_FACTOR * thresholdTicks
                  || isReplaceable.test(replica)))) {
        slowReplicas.add(replica);
        waits.remove(replica);
        recordLag(wait.lagTicks);
      }
    }
    return slowReplicas;
  }

  private static double computeLagWeight(OpenSegment segment, long endIndex) {
    long aheadCount =
        segment.getReplicas().stream()
            .filter(replica -> segment.getAcknowledgedEndIndex(replica) >= endIndex)
            .count();
    if (aheadCount == 0) {
      return 0;
    }
    return aheadCount == segment.getReplicas().size() - 1 ? 1 : SHARED_LAG_WEIGHT;
  }

  private void recordLag(double lagTicks) {
    double step = 2 * lagTicks > thresholdTicks ? 1 : -1 / SHORT_LAGS_PER_LONG_LAG;
    thresholdTicks = Math.clamp(thresholdTicks + step, MIN_THRESHOLD_TICKS, MAX_THRESHOLD_TICKS);
  }
}

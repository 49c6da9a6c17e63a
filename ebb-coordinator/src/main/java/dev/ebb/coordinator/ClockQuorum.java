package dev.ebb.coordinator;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.io.ClusterClock;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Derives the bounds of the {@link ClusterClock} from the system clocks in the nodes' heartbeats.
 * Workers count too, so that they outvote a single coordinator.
 */
final class ClockQuorum {
  private static final Logger LOG = LoggerFactory.getLogger(ClockQuorum.class);

  private static final long SAMPLE_TIMEOUT_MS = 2 * ControlMessage.HEARTBEAT_INTERVAL.toMillis();

  /** Sorting the samples for each heartbeat would be quadratic in the node count. */
  private static final long UPDATE_INTERVAL_MS = 100;

  private static final long MIN_LOGGED_SKEW_MS = 60_000;

  /** A system clock was {@code offsetMs} ahead of this monotonic clock at {@code monotonicMs}. */
  private record Sample(long monotonicMs, long offsetMs) {}

  private final Map<NodeId, Sample> samples = new HashMap<>();
  private final Set<NodeId> skewedNodes = new HashSet<>();
  private ClusterClock.@Nullable Bounds offsetBounds;
  private long nextUpdateMs = Long.MIN_VALUE;

  void addSample(NodeId node, long systemTimeMs, long monotonicMs) {
    if (samples.put(node, new Sample(monotonicMs, systemTimeMs - monotonicMs)) == null) {
      nextUpdateMs = monotonicMs;
    }
  }

  /** Returns null until two nodes have reported their clocks. */
  ClusterClock.@Nullable Bounds findBounds(long monotonicMs) {
    if (monotonicMs >= nextUpdateMs) {
      nextUpdateMs = monotonicMs + UPDATE_INTERVAL_MS;
      samples.values().removeIf(sample -> monotonicMs - sample.monotonicMs > SAMPLE_TIMEOUT_MS);
      updateBounds();
    }
    return offsetBounds == null
        ? null
        : new ClusterClock.Bounds(
            monotonicMs + offsetBounds.earliestMs(), monotonicMs + offsetBounds.latestMs());
  }

  private void updateBounds() {
    long[] offsetsMs = samples.values().stream().mapToLong(Sample::offsetMs).sorted().toArray();
    if (offsetsMs.length >= 2) {
      long earliestMs = offsetsMs[(offsetsMs.length - 1) / 2];
      offsetBounds = new ClusterClock.Bounds(earliestMs, offsetsMs[offsetsMs.length / 2]);
      samples.forEach((node, sample) -> logSkew(node, sample.offsetMs - earliestMs));
    }
  }

  private void logSkew(NodeId node, long skewMs) {
    if (Math.abs(skewMs) < MIN_LOGGED_SKEW_MS) {
      skewedNodes.remove(node);
    } else if (skewedNodes.add(node)) {
      LOG.warn("The clock of {} differs by {} s from the nodes' median", node, skewMs / 1000);
    }
  }
}

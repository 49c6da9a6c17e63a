package dev.ebb.coordinator;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.io.ClusterClock;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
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
  private static final int MIN_SAMPLE_COUNT = 2;

  /** Every running node has reached a new leader by then. */
  private static final long MAJORITY_TIMEOUT_MS = 3000;

  /** A pause gets a standby fenced and a worker released, which must not shrink the majority. */
  private static final long DEPARTURE_DELAY_MS = 60_000;

  /** Leaves room for the tolerance that a node adds. */
  private static final long UNBOUNDED_MS = Long.MAX_VALUE / 2;

  /** A system clock was {@code offsetMs} ahead of this monotonic clock at {@code monotonicMs}. */
  private record Sample(long monotonicMs, long offsetMs) {}

  private final ClusterClock ownClock;
  private final Supplier<Collection<NodeId>> expectedNodes;
  private final long startMs;
  private final Map<NodeId, Sample> samples = new HashMap<>();
  private final Map<NodeId, Long> lastExpectedTimesMs = new HashMap<>();
  private final Set<NodeId> skewedNodes = new HashSet<>();
  private long[] sortedOffsetsMs = {};

  /** Those of the latest majority. */
  private ClusterClock.@Nullable Bounds offsetBounds;

  private long nextUpdateMs = Long.MIN_VALUE;

  /** {@code expectedNodes} count also while they are absent, as do all nodes with a sample. */
  ClockQuorum(ClusterClock ownClock, Supplier<Collection<NodeId>> expectedNodes, long monotonicMs) {
    this.ownClock = ownClock;
    this.expectedNodes = expectedNodes;
    startMs = monotonicMs;
  }

  void addSample(NodeId node, long systemTimeMs, long monotonicMs) {
    if (samples.put(node, new Sample(monotonicMs, systemTimeMs - monotonicMs)) == null) {
      nextUpdateMs = monotonicMs;
    }
  }

  /**
   * Returns the bounds for {@code recipient}, which is null if it is no node, or null if there are
   * none yet.
   */
  ClusterClock.@Nullable Bounds findBounds(@Nullable NodeId recipient, long monotonicMs) {
    if (monotonicMs >= nextUpdateMs) {
      nextUpdateMs = monotonicMs + UPDATE_INTERVAL_MS;
      samples.values().removeIf(sample -> monotonicMs - sample.monotonicMs > SAMPLE_TIMEOUT_MS);
      updateBounds(monotonicMs);
    }
    if (offsetBounds != null) {
      long earliestMs = monotonicMs + offsetBounds.earliestMs();
      long latestMs = monotonicMs + offsetBounds.latestMs();
      // A new process takes the lower bound, which absent nodes can widen to a slow clock's time.
      return new ClusterClock.Bounds(
          ownClock.isSynchronized()
              ? Math.clamp(ownClock.getTimeMs(), earliestMs, latestMs)
              : earliestMs,
          latestMs);
    }
    return monotonicMs - startMs < MAJORITY_TIMEOUT_MS
        ? null
        : findInitialTime(recipient, monotonicMs);
  }

  /**
   * Lets new processes run tasks while most nodes are absent. They get the time that this process
   * has from an earlier majority, or else one that all present clocks have reached, the recipient's
   * included.
   */
  private ClusterClock.@Nullable Bounds findInitialTime(
      @Nullable NodeId recipient, long monotonicMs) {
    if (ownClock.isSynchronized()) {
      return new ClusterClock.Bounds(ownClock.getTimeMs(), UNBOUNDED_MS);
    }
    return sortedOffsetsMs.length >= MIN_SAMPLE_COUNT && samples.containsKey(recipient)
        ? new ClusterClock.Bounds(monotonicMs + sortedOffsetsMs[0], UNBOUNDED_MS)
        : null;
  }

  /** An absent node may have any time, so it counts neither for a step forward nor for one back. */
  private void updateBounds(long monotonicMs) {
    sortedOffsetsMs = samples.values().stream().mapToLong(Sample::offsetMs).sorted().toArray();
    expectedNodes.get().forEach(node -> lastExpectedTimesMs.put(node, monotonicMs));
    lastExpectedTimesMs.values().removeIf(timeMs -> monotonicMs - timeMs > DEPARTURE_DELAY_MS);
    var nodes = new HashSet<>(lastExpectedTimesMs.keySet());
    nodes.addAll(samples.keySet());
    int majority = Math.max(MIN_SAMPLE_COUNT, nodes.size() / 2 + 1);
    if (sortedOffsetsMs.length >= majority) {
      offsetBounds =
          new ClusterClock.Bounds(
              sortedOffsetsMs[sortedOffsetsMs.length - majority], sortedOffsetsMs[majority - 1]);
      if (sortedOffsetsMs.length == nodes.size()) {
        long medianMs = offsetBounds.earliestMs();
        samples.forEach((node, sample) -> logSkew(node, sample.offsetMs - medianMs));
      }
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

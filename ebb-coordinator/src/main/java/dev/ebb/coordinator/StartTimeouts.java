package dev.ebb.coordinator;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * How long a requested worker may take to join before it is replaced. That time doubles after each
 * miss, or machines that always start more slowly would never join.
 */
final class StartTimeouts {
  private static final Duration MARGIN = Duration.ofSeconds(60);
  private static final Duration MAX_TIMEOUT = Duration.ofMinutes(30);

  /** How much longer than expected a start takes before the status names it. */
  private static final Duration REPORTED_DELAY = Duration.ofSeconds(20);

  private record Start(long requestNanos, Duration timeout) {}

  private final EventLoop loop;
  private final Supplier<Duration> expectedDelay;
  private final Map<NodeId, Start> startsByNode = new TreeMap<>();

  /** Twice the latest time that a start has taken, or has failed to meet. */
  private Duration learnedTimeout = Duration.ZERO;

  private boolean hasMissed;

  StartTimeouts(EventLoop loop, Supplier<Duration> expectedDelay) {
    this.loop = loop;
    this.expectedDelay = expectedDelay;
  }

  Duration getTimeout() {
    Duration least = expectedDelay.get().plus(MARGIN);
    return learnedTimeout.compareTo(least) > 0 ? learnedTimeout : least;
  }

  /** Returns the timeout of the start. */
  Duration recordRequest(NodeId node) {
    Duration timeout = getTimeout();
    startsByNode.put(node, new Start(loop.getNanoTime(), timeout));
    return timeout;
  }

  /** Ends the starts of the workers that have joined, are overdue, or are no longer allocated. */
  void updateStarts(Set<NodeId> allocatedNodes, Set<NodeId> absentNodes) {
    for (NodeId node : List.copyOf(startsByNode.keySet())) {
      Start start = Objects.requireNonNull(startsByNode.get(node));
      boolean isOverdue = getAge(start).compareTo(start.timeout) >= 0;
      if (!allocatedNodes.contains(node)) {
        startsByNode.remove(node);
      } else if (isOverdue || !absentNodes.contains(node)) {
        startsByNode.remove(node);
        hasMissed = absentNodes.contains(node);
        Duration doubled = (hasMissed ? start.timeout : getAge(start)).multipliedBy(2);
        learnedTimeout = doubled.compareTo(MAX_TIMEOUT) < 0 ? doubled : MAX_TIMEOUT;
      }
    }
  }

  Optional<String> describeWait() {
    Duration reportedAge = expectedDelay.get().plus(REPORTED_DELAY);
    List<Map.Entry<NodeId, Start>> late =
        startsByNode.entrySet().stream()
            .filter(entry -> hasMissed || getAge(entry.getValue()).compareTo(reportedAge) > 0)
            .toList();
    if (late.isEmpty()) {
      return Optional.empty();
    }
    Start first = late.getFirst().getValue();
    return Optional.of(
        ("%s%s has not joined %d s after its request, and is replaced after %d s; see its log and"
                + " the leader's, or raise --worker-start-time")
            .formatted(
                late.getFirst().getKey(),
                late.size() == 1 ? "" : ", like " + (late.size() - 1) + " more,",
                getAge(first).toSeconds(),
                first.timeout.toSeconds()));
  }

  private Duration getAge(Start start) {
    return Duration.ofNanos(loop.getNanoTime() - start.requestNanos);
  }
}

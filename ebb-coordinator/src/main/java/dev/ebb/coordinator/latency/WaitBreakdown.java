package dev.ebb.coordinator.latency;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.trace.Trace;
import dev.ebb.cluster.trace.WaitKind;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The mean waits of some traces, by kind and by node. */
final class WaitBreakdown {
  /**
   * A faulty node is at one end of all slow commits or handoffs. A tie goes against the awaited.
   */
  private static final double WAITER_SHARE = 0.9;

  private final Map<WaitKind, Double> waitsMs = new EnumMap<>(WaitKind.class);
  private final Map<WaitKind, Map<NodeId, Double>> waitsMsByNode = new EnumMap<>(WaitKind.class);

  WaitBreakdown(List<Trace> traces) {
    long totalWeight = traces.stream().mapToLong(Trace::weight).sum();
    for (Trace trace : traces) {
      trace.spans().forEach(span -> addSpan(span, (double) trace.weight() / totalWeight));
    }
  }

  /** Returns the longest wait that {@code isEligible}, or else the longest. */
  WaitKind findLongestWait(Predicate<WaitKind> isEligible) {
    return Collections.max(
        waitsMs.keySet(),
        Comparator.comparing(isEligible::test).thenComparingLong(this::getWaitMs));
  }

  /** Returns the node with the largest part in a wait that has occurred. */
  NodeId findNode(WaitKind kind) {
    return Collections.max(
            Objects.requireNonNull(waitsMsByNode.get(kind)).entrySet(),
            Map.Entry.comparingByValue())
        .getKey();
  }

  long getWaitMs(WaitKind kind) {
    return Math.round(waitsMs.getOrDefault(kind, 0.0));
  }

  long sumWaitsMs() {
    return waitsMs.keySet().stream().mapToLong(this::getWaitMs).sum();
  }

  Map<String, Long> getWaitsByLabel() {
    var byLabel = new LinkedHashMap<String, Long>();
    waitsMs.keySet().forEach(kind -> byLabel.put(kind.getLabel(), getWaitMs(kind)));
    return byLabel;
  }

  private void addSpan(Trace.Span span, double share) {
    double durationMs = share * (double) span.durationMs();
    waitsMs.merge(span.kind(), durationMs, Double::sum);
    Map<NodeId, Double> byNode = waitsMsByNode.computeIfAbsent(span.kind(), _ -> new TreeMap<>());
    byNode.merge(span.node(), durationMs, Double::sum);
    if (!span.waiter().equals(span.node())) {
      byNode.merge(span.waiter(), WAITER_SHARE * durationMs, Double::sum);
    }
  }
}

package dev.ebb.coordinator;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.coordinator.state.Membership;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Ends a partition between workers that all reach the leader, by fencing the worker that has the
 * most broken links. That node joins again only once it reaches the others.
 */
final class PartitionResolver {

  /** Lets the reports of the other workers arrive, which show where the fault is. */
  private static final long COLLECTION_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long REPORT_TIMEOUT_NANOS = Duration.ofMillis(1500).toNanos();

  private record Link(Incarnation source, Incarnation target) {}

  private record Outage(long firstReportNanos, long lastReportNanos) {}

  private final EventLoop loop;
  private final Membership membership;
  private final Fencer fencer;
  private final Map<Link, Outage> outages = new LinkedHashMap<>();
  private final Map<NodeId, Set<NodeId>> cutOffPeersByVictim = new HashMap<>();

  PartitionResolver(EventLoop loop, Membership membership, Fencer fencer) {
    this.loop = loop;
    this.membership = membership;
    this.fencer = fencer;
  }

  void recordUnreachable(Incarnation source, Incarnation target) {
    long nowNanos = loop.getNanoTime();
    if (!membership.isFenced(target)) {
      outages.merge(
          new Link(source, target),
          new Outage(nowNanos, nowNanos),
          (earlier, _) -> new Outage(earlier.firstReportNanos(), nowNanos));
    }
  }

  /** A node that is not {@code isResponsive} may be dead, and its peers are then not at fault. */
  void resolvePartition(Predicate<Incarnation> isResponsive) {
    long nowNanos = loop.getNanoTime();
    outages.values().removeIf(outage -> nowNanos - outage.lastReportNanos() > REPORT_TIMEOUT_NANOS);
    var brokenPeers = new LinkedHashMap<Incarnation, Set<NodeId>>();
    boolean isDue = false;
    for (var entry : outages.entrySet()) {
      Link link = entry.getKey();
      if (!membership.isFenced(link.source())
          && !membership.isFenced(link.target())
          && isResponsive.test(link.target())) {
        brokenPeers.computeIfAbsent(link.source(), _ -> new TreeSet<>()).add(link.target().node());
        brokenPeers.computeIfAbsent(link.target(), _ -> new TreeSet<>()).add(link.source().node());
        Outage outage = entry.getValue();
        isDue |= outage.lastReportNanos() - outage.firstReportNanos() >= COLLECTION_NANOS;
      }
    }
    // The rest of the cluster must still have two nodes for a log.
    if (isDue && membership.getMembers().stream().filter(Member::isRunning).count() > 2) {
      var victim =
          Collections.max(
              brokenPeers.entrySet(),
              Comparator.<Map.Entry<Incarnation, Set<NodeId>>>comparingInt(
                      entry -> entry.getValue().size())
                  .thenComparing(entry -> entry.getKey().node()));
      evictWorker(victim.getKey(), victim.getValue(), "it is cut off from " + victim.getValue());
      outages.clear();
    }
  }

  void evictWorker(Incarnation worker, Set<NodeId> peers, String reason) {
    fencer.fenceNode(worker, reason);
    cutOffPeersByVictim.put(worker.node(), peers);
  }

  /** Returns the peers because of which this leader last fenced {@code node}. */
  List<NodeId> listCutOffPeers(NodeId node) {
    return List.copyOf(cutOffPeersByVictim.getOrDefault(node, Set.of()));
  }

  List<String> describeWaits() {
    return outages.keySet().stream()
        .map(
            link ->
                "%s cannot reach %s%s"
                    .formatted(
                        link.source().node(),
                        link.target().node(),
                        membership.isFenced(link.source()) ? ", and waits to join" : ""))
        .toList();
  }
}

package dev.ebb.coordinator.failure;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.io.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Ends a partition between nodes that all reach the leader, by evicting those with the most broken
 * links until none is left. Among equals it evicts the one that has failed last, since a network
 * can heal link by link.
 */
public final class PartitionResolver {
  /** Leaves time for the probe that follows an outage of 2 s. */
  private static final long MAX_SILENCE_MS = 2250;

  private static final long REPORT_TIMEOUT_NANOS = Duration.ofMillis(750).toNanos();

  private static final int MAX_DESCRIBED_LINKS = 16;

  private record Link(Incarnation source, Incarnation target) {}

  /** {@code isJoining} outlasts the join, which shows that the link works again. */
  private record Outage(long silenceMs, long reportNanos, boolean isJoining) {}

  private final EventLoop loop;
  private final Quarantine quarantine;
  private final ToLongFunction<NodeId> failureRecency;
  private final Consumer<List<Incarnation>> onSingleLink;
  private final Map<Link, Outage> outages = new LinkedHashMap<>();
  private final Set<Link> announcedLinks = new HashSet<>();

  /** {@code onSingleLink} gets the ends of a broken link once, if neither has another one. */
  public PartitionResolver(
      EventLoop loop,
      Quarantine quarantine,
      ToLongFunction<NodeId> failureRecency,
      Consumer<List<Incarnation>> onSingleLink) {
    this.onSingleLink = onSingleLink;
    this.loop = loop;
    this.failureRecency = failureRecency;
    this.quarantine = quarantine;
  }

  public void recordUnreachable(Incarnation source, ControlMessage.Unreachable report) {
    if (!quarantine.isFenced(report.peer())) {
      outages.put(
          new Link(source, report.peer()),
          new Outage(report.silenceMs(), loop.getNanoTime(), quarantine.isFenced(source)));
    }
  }

  /**
   * Returns the node that will be evicted if the outages last.
   *
   * @param isResponsive false for a node that may be dead or paused, whose links are not at fault
   */
  public Optional<Incarnation> resolvePartition(Predicate<Incarnation> isResponsive) {
    long nowNanos = loop.getNanoTime();
    outages.values().removeIf(outage -> nowNanos - outage.reportNanos > REPORT_TIMEOUT_NANOS);
    Predicate<Incarnation> isJudged = isResponsive.and(node -> !quarantine.isFenced(node));
    var broken = new LinkedHashMap<>(outages);
    broken.values().removeIf(Outage::isJoining);
    broken.keySet().removeIf(link -> !isJudged.test(link.source) || !isJudged.test(link.target));
    var peersByNode = new LinkedHashMap<Incarnation, Set<NodeId>>();
    for (Link link : broken.keySet()) {
      peersByNode.computeIfAbsent(link.source, _ -> new TreeSet<>()).add(link.target.node());
      peersByNode.computeIfAbsent(link.target, _ -> new TreeSet<>()).add(link.source.node());
    }
    announcedLinks.retainAll(outages.keySet());
    for (Link link : broken.keySet()) {
      List<Incarnation> ends = List.of(link.source, link.target);
      if (ends.stream().allMatch(end -> Objects.requireNonNull(peersByNode.get(end)).size() == 1)
          && announcedLinks.add(link)) {
        onSingleLink.accept(ends);
      }
    }
    broken.values().removeIf(outage -> outage.silenceMs < MAX_SILENCE_MS);
    Optional<Incarnation> next = chooseVictim(peersByNode);
    for (; next.isPresent() && !broken.isEmpty(); next = chooseVictim(peersByNode)) {
      Incarnation victim = next.get();
      Set<NodeId> peers = Objects.requireNonNull(peersByNode.remove(victim));
      quarantine.evictUntilReachable(victim, peers, "it is cut off from " + peers);
      peersByNode.values().removeIf(others -> others.remove(victim.node()) && others.isEmpty());
      broken.keySet().removeIf(link -> link.source.equals(victim) || link.target.equals(victim));
    }
    return next;
  }

  /** Returns the nodes at the other ends of {@code node}'s broken links. */
  public List<NodeId> listCutOffPeers(Incarnation node) {
    return outages.keySet().stream()
        .filter(link -> link.source.equals(node) || link.target.equals(node))
        .map(link -> link.source.equals(node) ? link.target.node() : link.source.node())
        .distinct()
        .toList();
  }

  public List<String> describeWaits() {
    return outages.entrySet().stream()
        .limit(MAX_DESCRIBED_LINKS)
        .map(
            entry ->
                "%s cannot reach %s%s"
                    .formatted(
                        entry.getKey().source.node(),
                        entry.getKey().target.node(),
                        entry.getValue().isJoining ? ", and waits to join" : ""))
        .toList();
  }

  /** If the node at fault cannot be spared, evicting its peers instead would only do harm. */
  private Optional<Incarnation> chooseVictim(Map<Incarnation, Set<NodeId>> peersByNode) {
    int maxPeerCount = peersByNode.values().stream().mapToInt(Set::size).max().orElse(0);
    return peersByNode.entrySet().stream()
        .filter(entry -> entry.getValue().size() == maxPeerCount)
        .map(Map.Entry::getKey)
        .sorted(
            Comparator.comparing(
                    Incarnation::node,
                    Comparator.comparingLong(failureRecency)
                        .thenComparing(Comparator.naturalOrder()))
                .reversed())
        .filter(quarantine::canSpare)
        .findFirst();
  }
}

package dev.ebb.log;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.NodeDescriptor;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Chooses the replicas of one node's log: the node and its successors on a ring of all members. The
 * ring alternates between zones and hosts, so each node keeps an equal share of copies.
 */
public final class Placement {
  public static final int REPLICA_COUNT = 3;
  public static final int MIN_REPLICA_COUNT = 2;

  /** 2^32 divided by the golden ratio. */
  private static final int FIBONACCI_MULTIPLIER = 0x9E3779B9;

  /**
   * Nodes with adjacent ids often share a rack. In this order, neighbors among any consecutive ids
   * differ by over a fifth of their count, and a new member changes only its neighbors' replicas.
   * See journal/decisions/replica-placement.md.
   */
  private static final Comparator<Member> BY_FIBONACCI_HASH =
      Comparator.comparingInt(member -> member.getNodeId().value() * FIBONACCI_MULTIPLIER);

  /** Up to this count, any three ids span a fifth of all, so the ring has them in order. */
  private static final int MAX_ORDERED_MEMBER_COUNT = 10;

  private static final List<Function<NodeDescriptor, String>> FAILURE_DOMAINS =
      List.of(
          NodeDescriptor::getZoneName, NodeDescriptor::getRackName, NodeDescriptor::getMachineName);

  private final List<Member> ring;
  private final Map<Incarnation, Member> membersByIncarnation = new HashMap<>();
  private final Set<String> zones;
  private final Predicate<Member> isAvoided;

  public Placement(Collection<Member> members, NodeId origin) {
    this(members, origin, _ -> false);
  }

  /** Includes fenced {@code members} in the ring, so that a failure does not move other nodes. */
  public Placement(Collection<Member> members, NodeId origin, Predicate<Member> isAvoided) {
    this.isAvoided = isAvoided;
    record Slot(int rankInHost, int hostRankInZone, Member member) {}
    var nodeCounts = new HashMap<String, Integer>();
    var hostCounts = new HashMap<String, Integer>();
    var hostRanks = new HashMap<String, Integer>();
    var slots = new ArrayList<Slot>();
    Comparator<Member> order =
        members.size() <= MAX_ORDERED_MEMBER_COUNT
            ? Comparator.comparing(Member::getNodeId)
            : BY_FIBONACCI_HASH;
    for (Member member : members.stream().sorted(order).toList()) {
      membersByIncarnation.put(member.getIncarnation(), member);
      String host = member.descriptor().getMachineName();
      int hostRank =
          hostRanks.computeIfAbsent(
              host, _ -> hostCounts.merge(member.descriptor().getZoneName(), 1, Integer::sum));
      slots.add(new Slot(nodeCounts.merge(host, 1, Integer::sum), hostRank, member));
    }
    slots.sort(
        Comparator.comparingInt(Slot::rankInHost)
            .thenComparingInt(Slot::hostRankInZone)
            .thenComparing(slot -> slot.member().descriptor().getZoneName()));
    zones = hostCounts.keySet();
    ring = new ArrayList<>(slots.stream().map(Slot::member).toList());
    int originIndex = ring.stream().map(Member::getNodeId).toList().indexOf(origin);
    List<Member> stableMembers = orderStableMembers(ring, originIndex);
    Collections.rotate(ring, -originIndex);
    if (isPreemptible(ring.getFirst())) {
      Iterator<Member> nextStable = stableMembers.iterator();
      ring.replaceAll(member -> isPreemptible(member) ? member : nextStable.next());
    }
  }

  public String getOriginZone() {
    return ring.getFirst().descriptor().getZoneName();
  }

  /** Adds eligible members to {@code initial} until there are {@code count}, or no more. */
  public List<Member> chooseMembers(List<Member> initial, int count, Predicate<Member> isEligible) {
    var chosen = new ArrayList<>(initial);
    while (chosen.size() < count) {
      Member best = null;
      int bestPenalty = Integer.MAX_VALUE;
      int minPenalty =
          2 * zones.stream().mapToInt(zone -> computeZonePenalty(zone, chosen)).min().orElse(0);
      for (int index = 0; index < ring.size() && bestPenalty > minPenalty; index++) {
        Member member = ring.get(index);
        int penalty =
            2 * computePenalty(member.descriptor(), chosen) + (isAvoided.test(member) ? 1 : 0);
        if (penalty < bestPenalty && !chosen.contains(member) && isEligible.test(member)) {
          best = member;
          bestPenalty = penalty;
        }
      }
      if (best == null) {
        break;
      }
      chosen.add(best);
    }
    return chosen;
  }

  /**
   * Returns whether one outage or preemption can take all {@code replicas}, unlike {@code
   * preferred}.
   */
  public boolean isLessSpread(List<Incarnation> replicas, List<Incarnation> preferred) {
    return (!hasStableNode(replicas) && hasStableNode(preferred))
        || FAILURE_DOMAINS.stream()
            .anyMatch(
                domain ->
                    countDomains(replicas, domain) == 1 && countDomains(preferred, domain) > 1);
  }

  /**
   * Gives each preemptible node another first choice among the others. Those often have adjacent
   * ids, and so would all be reached through the same successor.
   */
  private static List<Member> orderStableMembers(List<Member> ring, int originIndex) {
    var stableMembers = new ArrayList<>(ring);
    stableMembers.removeIf(Placement::isPreemptible);
    long rank =
        ring.stream().limit(Math.max(originIndex, 0)).filter(Placement::isPreemptible).count();
    Collections.rotate(stableMembers, (int) -rank);
    return stableMembers;
  }

  private static boolean isPreemptible(Member member) {
    return member.descriptor().isPreemptible();
  }

  private boolean hasStableNode(List<Incarnation> replicas) {
    return findMembers(replicas).anyMatch(member -> !isPreemptible(member));
  }

  private long countDomains(List<Incarnation> replicas, Function<NodeDescriptor, String> domain) {
    return findMembers(replicas).map(Member::descriptor).map(domain).distinct().count();
  }

  private Stream<Member> findMembers(List<Incarnation> replicas) {
    return replicas.stream()
        .flatMap(replica -> Stream.ofNullable(membersByIncarnation.get(replica)));
  }

  /**
   * Ranks, worst first: only preemptible nodes, only one zone, a shared rack, a shared host, a
   * non-worker, and a second copy outside the writer's zone.
   */
  private int computePenalty(NodeDescriptor candidate, List<Member> chosen) {
    int penalty =
        computeZonePenalty(candidate.getZoneName(), chosen) + (candidate.isWorker() ? 0 : 2);
    if (candidate.isPreemptible()
        && !chosen.isEmpty()
        && chosen.stream().allMatch(Placement::isPreemptible)) {
      penalty += 128;
    }
    for (Member member : chosen) {
      penalty += member.descriptor().getRackName().equals(candidate.getRackName()) ? 16 : 0;
      penalty += member.descriptor().getMachineName().equals(candidate.getMachineName()) ? 4 : 0;
    }
    return penalty;
  }

  /**
   * Two zones survive the loss of either, and a third would double the traffic between them: see
   * journal/decisions/replica-placement.md.
   */
  private int computeZonePenalty(String zone, List<Member> chosen) {
    if (chosen.isEmpty()) {
      return 0;
    }
    int inZoneCount = 0;
    boolean hasRemoteCopy = false;
    for (Member member : chosen) {
      String memberZone = member.descriptor().getZoneName();
      inZoneCount += memberZone.equals(zone) ? 1 : 0;
      hasRemoteCopy |= !memberZone.equals(getOriginZone());
    }
    if (inZoneCount == chosen.size()) {
      return 64;
    }
    return hasRemoteCopy && !zone.equals(getOriginZone()) ? 1 : 0;
  }
}

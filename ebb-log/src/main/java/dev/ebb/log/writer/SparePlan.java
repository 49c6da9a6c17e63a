package dev.ebb.log.writer;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.log.Placement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Decides on which sets of replicas a writer keeps a spare segment. */
final class SparePlan {
  /**
   * How long a writer waits for a failed replica, unless that is fenced, before it puts all copies
   * in one zone, on one machine or on preemptible nodes. It exceeds the leader's timeouts.
   */
  private static final Duration SPREAD_TIMEOUT = Duration.ofSeconds(8);

  private SparePlan() {}

  /**
   * Returns the preferred set, then one without each of its members; or nothing, if fewer than two
   * nodes are usable, or only nodes that one outage can take.
   *
   * <p>Sets of two are avoided: a seal must hear from both replicas of such a spare if one has
   * restarted, even though the spare was never used. For the same reason, a spare within one zone
   * or machine would not survive its loss.
   */
  static List<List<Incarnation>> planReplicaSets(
      Placement placement, Incarnation writer, Peers peers) {
    Set<String> silentZones = findSilentZones(placement, peers);
    Predicate<Member> isActive = member -> member.status() == Member.Status.ACTIVE;
    Predicate<Member> isUsable = isActive.and(member -> peers.isUsable(member.getIncarnation()));
    Predicate<Member> isReachable =
        isUsable.and(member -> !silentZones.contains(member.descriptor().getZoneName()));
    Predicate<Member> isHealthy =
        isReachable.and(member -> !peers.isQuarantined(member.getIncarnation()));
    List<Incarnation> spreadSet =
        toSortedIncarnations(
            placement.chooseMembers(
                List.of(),
                Placement.REPLICA_COUNT,
                isActive.and(
                    member -> !peers.hasFailedFor(member.getIncarnation(), SPREAD_TIMEOUT))));
    // A replica that was slow a moment ago is better than only two copies, unless the writer could
    // not leave it again.
    boolean hasFurtherNode =
        placement.chooseMembers(List.of(), Placement.REPLICA_COUNT + 1, isActive).size()
            > Placement.REPLICA_COUNT;
    Predicate<Member> isAcceptable = hasFurtherNode ? isReachable : isHealthy;
    BiFunction<List<Member>, Predicate<Member>, List<Member>> completeSet =
        (initial, isEligible) ->
            placement.chooseMembers(
                placement.chooseMembers(
                    initial, Placement.REPLICA_COUNT, isEligible.and(isHealthy)),
                Placement.REPLICA_COUNT,
                isEligible.and(isAcceptable));
    List<Member> preferred = completeSet.apply(List.of(), _ -> true);
    if (placement.isLessSpread(toSortedIncarnations(preferred), spreadSet)) {
      preferred = placement.chooseMembers(List.of(), Placement.REPLICA_COUNT, isUsable);
    }
    // A draining or quarantined replica is better than stopping.
    preferred =
        placement.chooseMembers(
            preferred,
            Placement.MIN_REPLICA_COUNT,
            member ->
                member.status() != Member.Status.STANDBY
                    && peers.isUsable(member.getIncarnation()));
    List<Incarnation> preferredSet = toSortedIncarnations(preferred);
    if (preferred.size() < Placement.MIN_REPLICA_COUNT
        || placement.isLessSpread(preferredSet, spreadSet)) {
      return List.of();
    }
    var sets = new ArrayList<List<Member>>();
    sets.add(preferred);
    for (Member excluded : preferred) {
      List<Member> alternative =
          completeSet.apply(
              preferred.stream().filter(member -> !member.equals(excluded)).toList(),
              member -> !member.equals(excluded));
      if (alternative.size() == Placement.REPLICA_COUNT) {
        sets.add(alternative);
      }
    }
    // With two nodes besides the coordinators, only this pair can continue without them.
    List<Member> independent =
        placement.chooseMembers(
            List.of(),
            Placement.REPLICA_COUNT,
            isHealthy.and(member -> !member.descriptor().isCoordinator()));
    if (independent.size() == Placement.MIN_REPLICA_COUNT && !isCoordinator(placement, writer)) {
      sets.add(independent);
    }
    return sets.stream()
        .map(SparePlan::toSortedIncarnations)
        .filter(set -> !placement.isLessSpread(set, preferredSet))
        .distinct()
        .toList();
  }

  private static boolean isCoordinator(Placement placement, Incarnation node) {
    return placement
        .chooseMembers(List.of(), 1, member -> member.getIncarnation().equals(node))
        .stream()
        .anyMatch(member -> member.descriptor().isCoordinator());
  }

  /** Returns the other zones with two silent replicas. Trying each of their nodes would be slow. */
  private static Set<String> findSilentZones(Placement placement, Peers peers) {
    List<String> zones =
        peers.listSilentReplicas().stream()
            .map(member -> member.descriptor().getZoneName())
            .toList();
    return zones.stream()
        .filter(
            zone ->
                Collections.frequency(zones, zone) > 1 && !zone.equals(placement.getOriginZone()))
        .collect(Collectors.toSet());
  }

  private static List<Incarnation> toSortedIncarnations(List<Member> members) {
    return members.stream()
        .map(Member::getIncarnation)
        .sorted(Comparator.comparing(Incarnation::node))
        .toList();
  }
}

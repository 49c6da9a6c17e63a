package dev.ebb.log.writer;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.log.Placement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Decides on which sets of replicas a writer keeps a spare segment. */
final class SparePlan {
  private SparePlan() {}

  /**
   * Returns the preferred set, then one without each of its members; or nothing, if fewer than two
   * nodes are usable.
   *
   * <p>Sets of two are avoided: a seal must hear from both replicas of such a spare if one has
   * restarted, even though the spare was never used. For the same reason, a spare within one zone
   * or machine would not survive its loss.
   */
  static List<List<Incarnation>> planReplicaSets(
      Placement placement, Incarnation writer, Peers peers) {
    Set<String> silentZones = findSilentZones(placement, peers);
    Predicate<Member> isHealthy =
        member ->
            member.status() == Member.Status.ACTIVE
                && peers.isUsable(member.getIncarnation())
                && !silentZones.contains(member.descriptor().getZoneName())
                && !peers.isQuarantined(member.getIncarnation());
    List<Member> preferred = placement.chooseMembers(List.of(), Placement.REPLICA_COUNT, isHealthy);
    // A draining or quarantined replica is better than stopping.
    preferred =
        placement.chooseMembers(
            preferred,
            Placement.MIN_REPLICA_COUNT,
            member ->
                member.status() != Member.Status.STANDBY
                    && peers.isUsable(member.getIncarnation()));
    if (preferred.size() < Placement.MIN_REPLICA_COUNT) {
      return List.of();
    }
    var sets = new ArrayList<List<Member>>();
    sets.add(preferred);
    for (Member excluded : preferred) {
      List<Member> alternative =
          placement.chooseMembers(
              preferred.stream().filter(member -> !member.equals(excluded)).toList(),
              Placement.REPLICA_COUNT,
              isHealthy.and(member -> !member.equals(excluded)));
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
    List<Incarnation> preferredSet = toSortedIncarnations(preferred);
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

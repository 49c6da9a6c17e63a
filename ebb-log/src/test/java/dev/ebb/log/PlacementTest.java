package dev.ebb.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.NodeDescriptor;
import dev.ebb.log.writer.NewMembers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementTest {
  @Test
  void spreadsCopiesEvenlyOverZonesThatAreNumberedInBlocks() {
    List<Member> members =
        IntStream.range(0, 24)
            .mapToObj(id -> createMember(id, "host-" + id / 2, "zone-" + id / 8, true))
            .toList();
    var copyCounts = new HashMap<Member, Integer>();
    for (Member origin : members) {
      List<Member> chosen = chooseReplicas(members, origin);
      assertThat(chosen).startsWith(origin);
      assertThat(chosen)
          .filteredOn(member -> !member.descriptor().zone().equals(origin.descriptor().zone()))
          .hasSize(1);
      assertThat(chosen)
          .extracting(member -> member.descriptor().getMachineName())
          .doesNotHaveDuplicates();
      chosen.forEach(member -> copyCounts.merge(member, 1, Integer::sum));
    }

    assertThat(copyCounts.values()).containsOnly(3);
    assertThat(listReplicaSets(members))
        .allMatch(
            set -> set.stream().map(member -> member.descriptor().zone()).distinct().count() == 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void tenAdjacentNodesNeverHoldAllCopiesOfALog(int zoneCount) {
    List<Member> members =
        IntStream.range(0, 200)
            .mapToObj(id -> createMember(id, "host-" + id, "zone-" + id % zoneCount, true))
            .toList();

    for (Member origin : members) {
      var ids =
          chooseReplicas(members, origin).stream().mapToInt(members::indexOf).summaryStatistics();
      assertThat(ids.getMax() - ids.getMin()).isGreaterThanOrEqualTo(10);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 10", "1, 11", "0, 20", "1, 89", "1, 90", "1, 200", "11, 460", "70000, 1000"})
  void aFifthOfTheIdsNeverHoldsAllCopiesOfASegmentOrASpare(int firstId, int memberCount) {
    List<Member> members =
        IntStream.range(firstId, firstId + memberCount)
            .mapToObj(id -> createMember(id, "host-" + id, "", true))
            .toList();

    List<List<Member>> sets = listReplicaSets(members);

    for (List<Member> set : sets) {
      var ids = set.stream().mapToInt(member -> member.getNodeId().value()).summaryStatistics();
      assertThat(ids.getMax() - ids.getMin()).isGreaterThanOrEqualTo(memberCount / 5);
    }
    assertThat(sets.stream().map(Set::copyOf).distinct()).hasSize(3 * memberCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 10})
  void spreadsCopiesOverNamedRacksWhateverTheIds(int rackCount) {
    var random = new Random(rackCount);
    List<Member> members =
        IntStream.range(0, 120)
            .mapToObj(
                id ->
                    createMember(
                        id,
                        "host-" + id,
                        "zone/rack-" + random.nextInt(rackCount) + "/machine-" + id,
                        true))
            .toList();

    for (List<Member> set : listReplicaSets(members)) {
      assertThat(set)
          .extracting(member -> member.descriptor().zone().split("/")[1])
          .hasSize(3)
          .doesNotHaveDuplicates();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void spreadsCopiesOfContainersOverZonesAndMachines(int zoneCount) {
    var random = new Random(zoneCount);
    List<Member> members =
        IntStream.range(0, 36)
            .mapToObj(
                id -> {
                  int machine = random.nextInt(12);
                  String zone = "zone-" + machine % zoneCount + "/machine-" + machine;
                  return createMember(id, "pod-" + id, zone, true);
                })
            .toList();

    for (Member origin : members) {
      List<String> domains =
          chooseReplicas(members, origin).stream().map(each -> each.descriptor().zone()).toList();
      assertThat(domains).hasSize(3).doesNotHaveDuplicates();
      assertThat(domains.stream().map(domain -> domain.split("/")[0]).distinct())
          .hasSize(Math.min(zoneCount, 2));
    }
  }

  @Test
  void prefersOtherHostsAndThenWorkers() {
    List<Member> members =
        List.of(
            createMember(0, "a", "", true),
            createMember(1, "a", "", true),
            createMember(2, "b", "", false),
            createMember(3, "c", "", false),
            createMember(4, "d", "", true));

    assertThat(chooseReplicas(members, members.getFirst()))
        .containsExactly(members.get(0), members.get(4), members.get(2));
  }

  @Test
  void establishedWriterPassesOverNewMembersForAMinute() {
    List<Member> members =
        IntStream.range(0, 5).mapToObj(id -> createMember(id, "host-" + id, "", true)).toList();
    Member writer = members.get(2);
    var newMembers = new NewMembers(writer.getIncarnation());
    var placement = new Placement(members, writer.getNodeId(), newMembers::shouldAvoid);
    newMembers.update(members.subList(0, 3), 0);

    newMembers.update(members, Duration.ofMinutes(5).toNanos());
    assertThat(placement.chooseMembers(List.of(), 3, _ -> true))
        .containsExactlyInAnyOrderElementsOf(members.subList(0, 3));

    newMembers.update(members, Duration.ofMinutes(6).toNanos());
    assertThat(placement.chooseMembers(List.of(), 3, _ -> true)).isEqualTo(members.subList(2, 5));
  }

  /** Returns each member's preferred set, and the sets that replace one of its replicas. */
  private static List<List<Member>> listReplicaSets(List<Member> members) {
    var sets = new ArrayList<List<Member>>();
    for (Member origin : members) {
      var placement = new Placement(members, origin.getNodeId());
      List<Member> preferred = placement.chooseMembers(List.of(), 3, _ -> true);
      sets.add(preferred);
      for (Member excluded : preferred) {
        Predicate<Member> isOther = Predicate.not(excluded::equals);
        sets.add(placement.chooseMembers(preferred.stream().filter(isOther).toList(), 3, isOther));
      }
    }
    return sets;
  }

  private static List<Member> chooseReplicas(List<Member> members, Member origin) {
    return new Placement(members, origin.getNodeId()).chooseMembers(List.of(), 3, _ -> true);
  }

  private static Member createMember(int id, String host, String zone, boolean isWorker) {
    var address = new Address(host, id);
    var incarnation = new Incarnation(new NodeId(id), id);
    return new Member(
        new NodeDescriptor(
            incarnation,
            !isWorker,
            address,
            isWorker ? address : null,
            zone,
            0,
            "",
            0,
            0,
            /* isPreemptible= */ false),
        id + 1,
        Member.Status.ACTIVE);
  }
}

package dev.ebb.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.metadata.NodeDescriptor;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StandbySpreadTest {
  private static final double TASK_WORK = 0.1;

  @Test
  void givesEachOtherWorkerAnEqualPartOfEveryOwner() {
    List<NodeDescriptor> workers = createWorkers("a", "a", "a", "a");
    StandbySpread spread = createSpread(workers, 0.6, 0, 0, 0, 0);

    for (NodeDescriptor owner : workers) {
      Map<Incarnation, Long> counts = placeStandbys(spread, createTask(owner), 6);

      assertThat(counts).hasSize(3).doesNotContainKey(owner.incarnation());
      assertThat(counts.values()).containsOnly(2L);
    }
  }

  @Test
  void prefersAnotherZoneAndThenAnotherMachineToAHostOfTheChain() {
    List<NodeDescriptor> workers = createWorkers("a/1", "a/1", "a/2", "b/3");
    StandbySpread spread = createSpread(workers, 0.6, 0, 0, 1, 1);
    Incarnation otherZone = workers.get(3).incarnation();
    StandbySpread.Task task = createTask(workers.getFirst());
    placeStandbys(spread, task, 10);

    assertThat(spread.chooseHolder(task, null)).isEqualTo(otherZone);
    assertThat(spread.chooseHolder(task, otherZone)).isEqualTo(workers.get(2).incarnation());
  }

  @Test
  void prefersAnotherRackToAHostOfTheChain() {
    List<NodeDescriptor> workers = createWorkers("a/1/1", "a/1/2", "a/2/3");
    StandbySpread spread = createSpread(workers, 0.6, 0, 0, 1);

    assertThat(placeStandbys(spread, createTask(workers.getFirst()), 5))
        .containsOnlyKeys(workers.get(2).incarnation());
  }

  @Test
  void keepsStandbysAFifthOfALargeClusterAwayFromTheirOwners() {
    List<NodeDescriptor> workers =
        createWorkers(Collections.nCopies(200, "").toArray(String[]::new));
    // The second chain's hosts are adjacent.
    int[] chains = IntStream.range(0, 200).map(index -> index < 190 ? 0 : 1).toArray();
    StandbySpread spread = createSpread(workers, 0.6, chains);

    for (int index = 0; index < workers.size(); index++) {
      var task = new StandbySpread.Task(workers.get(index), chains[index], TASK_WORK, true);
      int ownerId = task.owner().incarnation().node().value();
      assertThat(placeStandbys(spread, task, 4).keySet())
          .allMatch(holder -> Math.abs(holder.node().value() - ownerId) >= 40);
    }
  }

  @ParameterizedTest(name = "at the load {0}")
  @CsvSource({"0.5, 2", "0.8, 5"})
  void usesTheHostsOfTheChainWhileTheyHaveRoom(double load, int holderCount) {
    List<NodeDescriptor> workers = createWorkers("a", "a", "a", "a", "a", "a");
    StandbySpread spread = createSpread(workers, load, 0, 0, 0, 1, 1, 1);

    Map<Incarnation, Long> counts = placeStandbys(spread, createTask(workers.getFirst()), 6);

    assertThat(counts)
        .hasSize(holderCount)
        .containsKeys(workers.get(1).incarnation(), workers.get(2).incarnation());
  }

  @Test
  void keepsTheStandbysOfAChainWithOneHostOnFewWorkersThatHaveRoom() {
    List<NodeDescriptor> workers = createWorkers("a", "a", "a", "a", "a", "a", "a", "a");
    StandbySpread spread = createSpread(workers, 0.65, 0, 1, 1, 1, 1, 1, 1, 1);
    var task = new StandbySpread.Task(workers.getFirst(), 0, 0.015, false);

    Map<Incarnation, Long> counts = placeStandbys(spread, task, 36);

    assertThat(counts).hasSizeBetween(3, 5);
    assertThat(counts.values()).allMatch(count -> 0.65 + count * task.work() <= 0.85);
  }

  @ParameterizedTest(name = "large: {0}, load {1}, work {2}")
  @CsvSource({
    "false, 0.3, 0.01, 2",
    "true, 0.3, 0.01, 0",
    "true, 0.3, 0.11, 2",
    "true, 0.69, 0.04, 0",
    "true, 0.69, 0.11, 2"
  })
  void relocatesALargeStandbyOnlyIfAFailoverGainsMuch(
      boolean isLarge, double load, double work, int expectedCount) {
    List<NodeDescriptor> workers = createWorkers("a", "a", "a");
    StandbySpread spread = createSpread(workers, load, 0, 0, 0);
    var task = new StandbySpread.Task(workers.getFirst(), 0, work, isLarge);
    Incarnation crowded = workers.get(1).incarnation();
    IntStream.range(0, 5).forEach(_ -> spread.addStandby(task, crowded));

    int relocationCount = 0;
    for (int index = 0; index < 5; index++) {
      spread.removeStandby(task, crowded);
      Incarnation holder = spread.findBetterHolder(task, crowded);
      spread.addStandby(task, holder == null ? crowded : holder);
      relocationCount += holder == null ? 0 : 1;
    }

    assertThat(relocationCount).isEqualTo(expectedCount);
  }

  @Test
  void keepsLargeStandbysOffANewWorker() {
    List<NodeDescriptor> workers = createWorkers("a", "a", "a");
    List<StandbySpread.Candidate> candidates =
        workers.stream()
            .map(
                worker ->
                    new StandbySpread.Candidate(
                        worker, 0.5, 1, Set.of(0), worker.equals(workers.getLast())))
            .toList();
    var spread = new StandbySpread(candidates, new Random(1));

    assertThat(placeStandbys(spread, createTask(workers.getFirst()), 3))
        .containsOnlyKeys(workers.get(1).incarnation());
  }

  @Test
  void choosesNothingForTheOnlyWorker() {
    List<NodeDescriptor> workers = createWorkers("a");

    assertThat(createSpread(workers, 0, 0).chooseHolder(createTask(workers.getFirst()), null))
        .isNull();
  }

  private static StandbySpread.Task createTask(NodeDescriptor owner) {
    return new StandbySpread.Task(owner, 0, TASK_WORK, /* isLarge= */ true);
  }

  /** Returns the number of standbys by holder. */
  private static Map<Incarnation, Long> placeStandbys(
      StandbySpread spread, StandbySpread.Task task, int standbyCount) {
    var counts = new HashMap<Incarnation, Long>();
    for (int index = 0; index < standbyCount; index++) {
      Incarnation holder = spread.chooseHolder(task, null);
      spread.addStandby(task, holder);
      counts.merge(holder, 1L, Long::sum);
    }
    return counts;
  }

  /** {@code chains} has the chain of each worker. */
  private static StandbySpread createSpread(
      List<NodeDescriptor> workers, double load, int... chains) {
    return new StandbySpread(
        IntStream.range(0, workers.size())
            .mapToObj(
                index ->
                    new StandbySpread.Candidate(
                        workers.get(index), load, 1, Set.of(chains[index]), false))
            .toList(),
        new Random(1));
  }

  private static List<NodeDescriptor> createWorkers(String... zones) {
    var address = new Address("host", 1);
    return IntStream.range(0, zones.length)
        .mapToObj(
            index ->
                new NodeDescriptor(
                    new Incarnation(new NodeId(index + 1), 0),
                    false,
                    address,
                    address,
                    zones[index],
                    0,
                    "",
                    0,
                    0,
                    false))
        .toList();
  }
}

package dev.ebb.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.metadata.NodeDescriptor;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StandbySpreadTest {
  private static final double TASK_LOAD = 0.1;

  @Test
  void givesEachOtherWorkerAnEqualPartOfEveryOwner() {
    List<NodeDescriptor> workers = createWorkers("a", "a", "a", "a");
    var spread = new StandbySpread(workers, new Random(1));

    for (NodeDescriptor owner : workers) {
      Map<Incarnation, Long> counts =
          Stream.generate(() -> spread.chooseWorker(owner, TASK_LOAD, null))
              .limit(6)
              .collect(Collectors.groupingBy(worker -> worker, Collectors.counting()));

      assertThat(counts).hasSize(3).doesNotContainKey(owner.incarnation());
      assertThat(counts.values()).containsOnly(2L);
    }
  }

  @Test
  void prefersAnotherZoneAndThenAnotherMachine() {
    List<NodeDescriptor> workers = createWorkers("a/1", "a/1", "a/2", "b/3");
    var spread = new StandbySpread(workers, new Random(1));
    Incarnation otherZone = workers.get(3).incarnation();
    spread.addStandby(workers.getFirst().incarnation(), otherZone, 1);

    assertThat(spread.chooseWorker(workers.getFirst(), TASK_LOAD, null)).isEqualTo(otherZone);
    assertThat(spread.chooseWorker(workers.getFirst(), TASK_LOAD, otherZone))
        .isEqualTo(workers.get(2).incarnation());
  }

  @Test
  void movesAStandbyOnlyWhileThatGainsMuch() {
    List<NodeDescriptor> workers = createWorkers("a", "a", "a");
    var spread = new StandbySpread(workers, new Random(1));
    NodeDescriptor owner = workers.getFirst();
    Incarnation crowded = workers.get(1).incarnation();
    IntStream.range(0, 5).forEach(_ -> spread.addStandby(owner.incarnation(), crowded, TASK_LOAD));

    List<Incarnation> holders =
        Stream.generate(() -> spread.improveStandby(owner, crowded, TASK_LOAD)).limit(5).toList();

    assertThat(Collections.frequency(holders, crowded)).isEqualTo(3);
  }

  @Test
  void choosesNothingForTheOnlyWorker() {
    List<NodeDescriptor> workers = createWorkers("a");

    assertThat(new StandbySpread(workers, new Random(1)).chooseWorker(workers.getFirst(), 0, null))
        .isNull();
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

package dev.ebb.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.NodeId;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class FailoverSpreadTest {
  private static final List<Double> EQUAL_LOADS = List.of(0.5, 0.5, 0.5);

  @Test
  void spreadsEvenlyAndFollowsThePlanInATie() {
    assertThat(assignTasks(EQUAL_LOADS, 0, 0, 0, 0)).containsExactly(3, 1, 2, 3);
  }

  @Test
  void givesABusyTaskItsOwnWorker() {
    assertThat(assignTasks(EQUAL_LOADS, 0.3, 0.02, 0.02, 0.02, 0.02))
        .containsExactly(3, 1, 2, 1, 2);
  }

  @Test
  void avoidsASaturatedWorker() {
    assertThat(assignTasks(List.of(0.5, 0.5, 1.0), 0.1, 0.1, 0.1)).containsExactly(1, 2, 1);
  }

  private static List<Integer> assignTasks(List<Double> workerLoads, double... taskLoads) {
    var loadsByWorker = new TreeMap<NodeId, Double>();
    workerLoads.forEach(load -> loadsByWorker.put(new NodeId(loadsByWorker.size() + 1), load));
    var spread = new FailoverSpread(loadsByWorker);
    return DoubleStream.of(taskLoads)
        .mapToObj(load -> spread.chooseWorker(load, loadsByWorker.lastKey()).value())
        .toList();
  }
}

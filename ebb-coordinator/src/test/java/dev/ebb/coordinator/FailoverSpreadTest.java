package dev.ebb.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.NodeId;
import dev.ebb.coordinator.FailoverSpread.Candidate;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class FailoverSpreadTest {
  private static final Candidate AVERAGE = new Candidate(0.5, 1);

  @Test
  void spreadsEvenlyAndFollowsThePlanInATie() {
    assertThat(assignTasks(AVERAGE, 0, 0, 0, 0)).containsExactly(3, 1, 2, 3);
  }

  @Test
  void givesABusyTaskItsOwnWorker() {
    assertThat(assignTasks(AVERAGE, 0.3, 0.02, 0.02, 0.02, 0.02)).containsExactly(3, 1, 2, 1, 2);
  }

  @Test
  void avoidsASaturatedOrSlowWorker() {
    assertThat(assignTasks(new Candidate(1, 1), 0.1, 0.1, 0.1)).containsExactly(1, 2, 1);
    assertThat(assignTasks(new Candidate(0.5, 0.4), 0.1, 0.1, 0.1)).containsExactly(1, 2, 1);
  }

  private static List<Integer> assignTasks(Candidate third, double... taskLoads) {
    var spread =
        new FailoverSpread(
            new TreeMap<>(
                Map.of(new NodeId(1), AVERAGE, new NodeId(2), AVERAGE, new NodeId(3), third)));
    return DoubleStream.of(taskLoads)
        .mapToObj(load -> spread.chooseWorker(load, new NodeId(3)).value())
        .toList();
  }
}

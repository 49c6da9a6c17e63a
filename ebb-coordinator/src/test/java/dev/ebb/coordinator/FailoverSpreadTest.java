package dev.ebb.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FailoverSpreadTest {
  private static final List<NodeId> WORKERS = List.of(new NodeId(1), new NodeId(2), new NodeId(3));

  @Test
  void spreadsEvenlyAndFollowsThePlanInATie() {
    assertThat(assignTasks(4)).containsExactly(3, 1, 2, 3);
  }

  @Test
  void spreadsTheTasksOfDifferentChains() {
    var spread = new FailoverSpread(WORKERS);

    assertThat(
            IntStream.range(0, 3)
                .mapToObj(chain -> spread.chooseWorker(new TaskId(chain, 0), WORKERS.getLast())))
        .containsExactlyInAnyOrderElementsOf(WORKERS);
  }

  private static List<Integer> assignTasks(int taskCount) {
    var spread = new FailoverSpread(WORKERS);
    return IntStream.range(0, taskCount)
        .mapToObj(shard -> spread.chooseWorker(new TaskId(0, shard), WORKERS.getLast()).value())
        .toList();
  }
}

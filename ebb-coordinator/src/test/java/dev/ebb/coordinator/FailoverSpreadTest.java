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
  void followsThePlanOnlyUpToAnEvenShareOfEachChain() {
    List<TaskId> tasks =
        IntStream.range(0, 7).mapToObj(index -> new TaskId(index / 6, index)).toList();
    var spread = new FailoverSpread(tasks, WORKERS);

    assertThat(tasks.stream().map(task -> spread.chooseWorker(task, WORKERS.getLast()).value()))
        .containsExactly(3, 3, 1, 2, 1, 2, 3);
  }
}

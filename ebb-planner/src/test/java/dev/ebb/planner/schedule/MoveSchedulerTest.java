package dev.ebb.planner.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.StateFootprint;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.planner.ClusterSnapshot;
import dev.ebb.planner.CostModel;
import dev.ebb.planner.estimate.Estimate;
import dev.ebb.planner.model.ChainProfile;
import dev.ebb.planner.model.LoadModel;
import dev.ebb.planner.model.Machine;
import dev.ebb.planner.model.Placement;
import dev.ebb.planner.model.TaskProfile;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MoveSchedulerTest {
  private static final int TASK_COUNT = 4;
  private static final NodeId SOURCE = new NodeId(1);
  private static final NodeId TARGET = new NodeId(2);

  /** Each task takes a quarter of a core, so a cold target has room for one at first. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void startsWithTheTaskWhoseStandbyIsReadyOnItsTarget(int readyShard) {
    var chain = new Deployment.ChainDescriptor(List.of("count"), TASK_COUNT, true, List.of());
    var model =
        new LoadModel(
            new CostModel(List.of(1000.0), 1, 0, 0, 0, 0, 0, 0, 0),
            List.of(new ChainProfile(chain, 1, 0, new double[1], 0)),
            Duration.ofMillis(50),
            0.65,
            1e6);
    var footprint = new StateFootprint(0, 0);
    List<TaskProfile> tasks =
        IntStream.range(0, TASK_COUNT)
            .mapToObj(
                shard ->
                    new TaskProfile(
                        new TaskId(0, shard),
                        shard,
                        1.0 / TASK_COUNT,
                        footprint,
                        SOURCE,
                        shard == readyShard ? TARGET : null,
                        0,
                        Double.POSITIVE_INFINITY))
            .toList();
    List<Machine> machines =
        Stream.of(SOURCE, TARGET).map(node -> new Machine(node, 1, 1, 0, footprint, true)).toList();
    var present = new Placement(model, tasks, machines, TaskProfile::location);
    var intended =
        new Placement(model, tasks, machines, task -> task.index() < 2 ? TARGET : SOURCE);

    Map<TaskId, NodeId> owners =
        MoveScheduler.scheduleMoves(
            new Estimate(present, Map.of(), null),
            new ClusterSnapshot(List.of(), 0, MoveScheduler.listOwners(present)),
            intended);

    assertThat(owners.keySet())
        .filteredOn(task -> owners.get(task).equals(TARGET))
        .containsExactly(new TaskId(0, readyShard));
  }
}

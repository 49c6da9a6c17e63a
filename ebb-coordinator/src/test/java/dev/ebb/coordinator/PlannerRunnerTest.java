package dev.ebb.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.planner.ClusterSnapshot;
import dev.ebb.planner.Plan;
import dev.ebb.planner.Planner;
import dev.ebb.planner.ScalingPolicy;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PlannerRunnerTest {
  private static final NodeId WORKER = new NodeId(1);

  private final Simulation simulation = new Simulation(1);
  private final List<String> calls = new ArrayList<>();
  private final PlannerRunner runner =
      new PlannerRunner(
          simulation.addMachine("leader").getLoop(),
          Fixtures.createDeployment(2),
          _ -> new LoggingPlanner());

  private final class LoggingPlanner implements Planner {
    @Override
    public void observe(NodeId worker, long nowNanos, WorkerReport report) {
      calls.add("report of " + report.tasks().getFirst().task());
    }

    @Override
    public Plan plan(long nowNanos, ClusterSnapshot snapshot, ScalingPolicy policy) {
      throw new UnsupportedOperationException();
    }
  }

  @Test
  void callsThePlannerLaterAndInOrder() {
    runner.addReport(WORKER, createReport(0));
    var _ = runner.callPlanner(_ -> calls.add("first call"));
    runner.addReport(WORKER, createReport(1));
    CompletableFuture<Boolean> secondCall = runner.callPlanner(_ -> calls.add("second call"));
    assertThat(calls).isEmpty();

    simulation.runFor(Duration.ofSeconds(1));

    assertThat(secondCall).isCompletedWithValue(true);
    assertThat(calls)
        .containsExactly("report of task-0-0", "first call", "report of task-0-1", "second call");
  }

  @Test
  void rejectsAReportOfAnUnknownTask() {
    assertThatThrownBy(() -> runner.addReport(WORKER, createReport(9)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("task-0-9");
  }

  private static WorkerReport createReport(int shard) {
    return Fixtures.createWorkerReport(0.5, Fixtures.createTaskReport(shard, 0.5, 0));
  }
}

package dev.ebb.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.ControlMessage.Migrate;
import dev.ebb.cluster.control.ControlMessage.MigrationAborted;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.coordinator.state.ClusterState;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MigrationSchedulerTest {
  private static final Incarnation A = new Incarnation(new NodeId(1), 10);
  private static final Incarnation B = new Incarnation(new NodeId(2), 20);
  private static final Incarnation C = new Incarnation(new NodeId(3), 30);

  private final ClusterState state = new ClusterState();
  private final Reports reports = new Reports();
  private final Simulation simulation = new Simulation(1);
  private final List<Migrate> requests = new ArrayList<>();
  private MigrationScheduler scheduler;

  @BeforeEach
  void createScheduler() {
    state.apply(new Command.Deploy("cluster", Fixtures.createDeployment(4)));
    scheduler =
        new MigrationScheduler(
            simulation.addMachine("leader").getLoop(),
            state,
            reports,
            (_, message) -> requests.add((Migrate) message));
  }

  @Test
  void startsWithTheTasksThatHaveTheMostLoadPerByte() {
    addWorker(
        A,
        0.8,
        Fixtures.createTaskReport(0, 0.10, 40 << 20),
        Fixtures.createTaskReport(1, 0.05, 10 << 20),
        Fixtures.createTaskReport(2, 0.10, 10 << 20),
        Fixtures.createTaskReport(3, 0.02, 1 << 10));
    addWorker(B, 0.1);

    startMoves(Map.of(0, B, 1, B, 2, B, 3, B));

    assertThat(requests).extracting(request -> request.task().shard()).containsExactly(3, 2, 1);
  }

  @Test
  void reportsAnAbortAndDoublesTheDelayBeforeEachRetry() {
    addWorker(A, 0.5, Fixtures.createTaskReport(0, 0.1, 0));
    addWorker(B, 0.1);
    startMoves(Map.of(0, B));

    for (int backoffMs : List.of(500, 1000, 2000)) {
      Migrate request = requests.removeLast();
      scheduler.recordAbort(new MigrationAborted(request.task(), request.attemptId(), "no disk"));
      simulation.runFor(Duration.ofMillis(backoffMs - 10));
      scheduler.startMigrations();
      assertThat(requests).isEmpty();
      assertThat(scheduler.describeWaits())
          .singleElement()
          .asString()
          .contains("task-0-0", "no disk");

      simulation.runFor(Duration.ofMillis(20));
      scheduler.startMigrations();
      assertThat(requests).hasSize(1);
    }
  }

  private void startMoves(Map<Integer, Incarnation> targetsByShard) {
    scheduler.adoptPlacement(
        targetsByShard.entrySet().stream()
            .collect(
                Collectors.toMap(
                    entry -> new TaskId(0, entry.getKey()), entry -> entry.getValue().node())));
    scheduler.startMigrations();
  }

  private void addWorker(Incarnation worker, double load, TaskReport... tasks) {
    state.apply(
        new Command.Join(
            Fixtures.createDescriptor(worker, new Address("host", 1), false), 0, false));
    for (TaskReport task : tasks) {
      state.apply(new Command.AssignTask(task.task(), 0, worker));
    }
    reports.add(worker, Fixtures.createWorkerReport(load, tasks));
  }
}

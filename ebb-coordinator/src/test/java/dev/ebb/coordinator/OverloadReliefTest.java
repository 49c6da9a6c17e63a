package dev.ebb.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.ControlMessage.Migrate;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.coordinator.state.ClusterState;
import dev.ebb.planner.UrgentMove;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each worker has five equal tasks. */
class OverloadReliefTest {
  private static final int TASKS_PER_WORKER = 5;
  private static final Incarnation A = new Incarnation(new NodeId(0), 10);
  private static final Incarnation B = new Incarnation(new NodeId(1), 20);
  private static final Incarnation C = new Incarnation(new NodeId(2), 30);

  private final ClusterState state = new ClusterState();
  private final Reports reports = new Reports();
  private final Simulation simulation = new Simulation(1);
  private final List<Migrate> requests = new ArrayList<>();
  private final Map<TaskId, Incarnation> standbys = new HashMap<>();
  private OverloadRelief relief;

  @BeforeEach
  void createCluster() {
    state.apply(new Command.Deploy("cluster", Fixtures.createDeployment(3 * TASKS_PER_WORKER)));
    for (Incarnation worker : List.of(A, B, C)) {
      state.apply(
          new Command.Join(
              Fixtures.createDescriptor(worker, new Address("host", 1), false), 0, false));
      listShards(worker)
          .forEach(shard -> state.apply(new Command.AssignTask(new TaskId(0, shard), 0, worker)));
    }
    EventLoop loop = simulation.addMachine("leader").getLoop();
    var migrations =
        new MigrationScheduler(
            loop, state, reports, (_, message) -> requests.add((Migrate) message));
    relief =
        new OverloadRelief(
            loop, state.getOwnerships(), reports, migrations, route -> standbys.get(route.task()));
  }

  @Test
  void movesATaskToTheStandbyWithTheMostRoomAndTellsThePlanner() {
    reportLoads(0.8, 0.5, 0.45);
    standbys.put(new TaskId(0, 1), B);
    standbys.put(new TaskId(0, 2), C);

    relief.relieveWorker(A, Duration.ofMillis(60));

    assertThat(requests).singleElement().matches(Migrate::isUrgent);
    assertThat(relief.takeMoves())
        .containsExactly(new UrgentMove(new TaskId(0, 2), A.node(), C.node()));
    assertThat(relief.takeMoves()).isEmpty();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a long queue among equal workers, 0.55, 0.55, 2000, 0",
    "a short queue of a slightly busier worker, 0.7, 0.55, 60, 0",
    "a long queue of that worker, 0.7, 0.55, 300, 1",
    "a target without room, 1, 0.65, 500, 0",
    "an idle target, 1, 0.1, 500, 1"
  })
  void movesOnlyWhatLowersTheHigherLoad(
      String description, double sourceLoad, double targetLoad, int queueDelayMs, int moveCount) {
    reportLoads(sourceLoad, targetLoad, 0.5);
    placeStandbys(A, B);

    relief.relieveWorker(A, Duration.ofMillis(queueDelayMs));

    assertThat(requests).as(description).hasSize(moveCount);
  }

  @Test
  void takesNoSingleQuietSecondForRoom() {
    reportLoads(0.9, 0.8, 0.7);
    reportLoads(0.9, 0.4, 0.7);
    placeStandbys(A, B);

    relief.relieveWorker(A, Duration.ofMillis(100));

    assertThat(requests).isEmpty();
  }

  @Test
  void countsAMovedTaskOnItsTargetBeforeAnyReport() {
    reportLoads(0.8, 0.8, 0.5);
    placeStandbys(A, C);
    placeStandbys(B, C);

    relief.relieveWorker(A, Duration.ofMillis(60));
    simulation.runFor(Duration.ofSeconds(3));
    relief.relieveWorker(B, Duration.ofMillis(60));

    assertThat(requests).hasSize(1);
  }

  @Test
  void movesNothingToAWorkerThatIsOverloadedOrWarmingUp() {
    reportLoads(0.9, 0.3, 0.3);
    reports.add(C, WorkerReport.createEmpty(1));
    standbys.put(new TaskId(0, 1), B);
    standbys.put(new TaskId(0, 2), C);

    relief.relieveWorker(B, Duration.ofMillis(60));
    relief.relieveWorker(A, Duration.ofMillis(60));

    assertThat(requests).isEmpty();
  }

  @Test
  void letsASourceCatchUpBeforeItsNextMove() {
    reportLoads(0.8, 0.1, 0.1);
    standbys.put(new TaskId(0, 1), B);
    relief.relieveWorker(A, Duration.ofMillis(60));
    standbys.put(new TaskId(0, 2), C);

    simulation.runFor(Duration.ofMillis(1100));
    relief.relieveWorker(A, Duration.ofMillis(60));
    assertThat(requests).hasSize(1);

    simulation.runFor(Duration.ofMillis(1100));
    relief.relieveWorker(A, Duration.ofMillis(60));
    assertThat(requests).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void waitsForTheEndOfAFailover(boolean isSourceRecovering) {
    reportLoads(0.8, 0.1, 0.1);
    standbys.put(new TaskId(0, 1), B);
    relief.recordChanges(
        List.of(new Command.AssignTask(new TaskId(0, 14), 1, isSourceRecovering ? A : B)),
        List.of());

    simulation.runFor(Duration.ofSeconds(1));
    relief.relieveWorker(A, Duration.ofMillis(300));
    assertThat(requests).isEmpty();

    simulation.runFor(Duration.ofSeconds(1));
    relief.relieveWorker(A, Duration.ofMillis(300));
    assertThat(requests).hasSize(1);
  }

  private void placeStandbys(Incarnation owner, Incarnation holder) {
    listShards(owner).forEach(shard -> standbys.put(new TaskId(0, shard), holder));
  }

  private void reportLoads(double... loads) {
    for (Incarnation worker : List.of(A, B, C)) {
      double load = loads[worker.node().value()];
      TaskReport[] tasks =
          listShards(worker)
              .mapToObj(shard -> Fixtures.createTaskReport(shard, load / TASKS_PER_WORKER, 0))
              .toArray(TaskReport[]::new);
      reports.add(worker, Fixtures.createWorkerReport(load, tasks));
    }
  }

  private static IntStream listShards(Incarnation worker) {
    int firstShard = worker.node().value() * TASKS_PER_WORKER;
    return IntStream.range(firstShard, firstShard + TASKS_PER_WORKER);
  }
}

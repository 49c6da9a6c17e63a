package dev.ebb.planner;

import static dev.ebb.planner.synthetic.SyntheticCluster.createPolicy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.planner.synthetic.Day;
import dev.ebb.planner.synthetic.Platform;
import dev.ebb.planner.synthetic.Run;
import dev.ebb.planner.synthetic.SyntheticCluster;
import dev.ebb.planner.synthetic.Workload;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How many tasks the planner moves, and where, on machines as noisy as shared VMs. */
class MoveCountTest {
  private static final Workload LIGHT = Workload.createLight(72);

  private static Stream<Named<IntToDoubleFunction>> listShapes() {
    return Stream.of(
        Named.of("the fleet's day", new Day(40, 2_000_000)::getRate),
        Named.of("two peaks", second -> 900_000 - 700_000 * Math.cos(Math.PI * second / 240)),
        Named.of("a sawtooth", second -> 200_000 + 3_000 * (second % 480)));
  }

  /** Nearly all moves are those that a new or a released worker requires. */
  @ParameterizedTest
  @MethodSource("listShapes")
  void movesFewTasksBeyondThoseOfNewAndReleasedWorkers(IntToDoubleFunction rate) {
    var cluster =
        SyntheticCluster.createSettled(
            LIGHT, Platform.LOW_OVERHEAD, 6, rate.applyAsDouble(0), 120, 1);

    Run run = cluster.runProfile(960, rate);

    assertThat(run.countMoves()).isLessThan(700);
    assertThat(run.listMoves().stream().filter(Run.Move::isOptional).count())
        .isLessThan(run.countMoves() / 5);
    assertThat(run.countRepeatedMoves(15)).isLessThan(run.countMoves() / 10);
  }

  @Test
  void movesEachTaskOnceForWorkersThatStartSecondsApart() {
    var cluster = createFixedCluster(6, 500_000);
    Set<NodeId> oldNodes = new TreeSet<>(cluster.workers.keySet());
    cluster.startIntervalSeconds = 6;
    cluster.policy = createPolicy(14, 14);

    List<Run.Move> moves = cluster.runAtRate(100, 500_000).listMoves();

    assertThat(moves).map(Run.Move::task).doesNotHaveDuplicates();
    assertThat(moves).map(Run.Move::target).doesNotContainAnyElementsOf(oldNodes);
    assertThat(cluster.workers.tailMap(new NodeId(6)).values())
        .hasSize(8)
        .allMatch(worker -> worker.listTasks().stream().map(TaskId::chain).distinct().count() == 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {700_000, 900_000})
  void movesOnlyTheTasksOfAReleasedWorkerAndMostToTheirStandbys(int rate) {
    var cluster = createFixedCluster(12, rate);
    cluster.policy = createPolicy(11, 11);

    List<Run.Move> moves = cluster.runAtRate(30, rate).listMoves();

    assertThat(moves).map(Run.Move::source).doesNotContainAnyElementsOf(cluster.workers.keySet());
    assertThat(moves).filteredOn(Run.Move::hadStandby).hasSizeGreaterThan(moves.size() / 2);
  }

  @Test
  void givesTheSuccessorOfAFailedWorkerOneChainAndNoRecoveredTask() {
    var cluster = createFixedCluster(12, 900_000);
    NodeId failedNode = cluster.getPlacement().get(new TaskId(0, 0));
    List<TaskId> orphans = cluster.workers.get(failedNode).listTasks();
    cluster.failWorker(failedNode);

    List<Run.Move> moves = cluster.runAtRate(45, 900_000).listMoves();

    assertThat(moves).map(Run.Move::target).containsOnly(cluster.workers.lastKey());
    assertThat(moves.stream().map(move -> move.task().chain()).distinct()).hasSize(1);
    assertThat(moves).map(Run.Move::task).doesNotContainAnyElementsOf(orphans);
  }

  /** The estimates of the three busiest workers follow first, so the others seem to have room. */
  @Test
  void passesNoTaskBetweenWorkersThatSlowDownTogether() {
    var cluster = new SyntheticCluster(LIGHT, Platform.LOW_OVERHEAD.withNoise(0), 9, 9, 1);
    cluster.runAtRate(240, 1_000_000);
    cluster.workers.forEach(
        (node, worker) ->
            worker.foreignLoad = (node.value() % 3 == 0 ? 0.99 : 0.94) - worker.getLoad());

    assertThat(cluster.runAtRate(30, 1_000_000).countMoves()).isZero();
  }

  /** The producer saturates any placement, and sends nothing to the later chains. */
  @Test
  void movesNothingDuringABulkLoad() {
    var idle = new Workload.Chain(36, 1_000, 0, Map.of());
    var source = new Workload.Chain(72, 60_000, 1L << 34, Map.of(1, 0.0, 2, 0.0));
    var cluster =
        new SyntheticCluster(
            new Workload(List.of(source, idle, idle), 2), Platform.LOW_OVERHEAD, 12, 12, 1);

    assertThat(cluster.runAtRate(240, 1_000_000).countMoves()).isZero();
  }

  private static SyntheticCluster createFixedCluster(int workerCount, double rate) {
    var cluster = new SyntheticCluster(LIGHT, Platform.LOW_OVERHEAD, workerCount, workerCount, 1);
    cluster.runAtRate(240, rate);
    return cluster;
  }
}

package dev.ebb.planner.optimize;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.StateFootprint;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.planner.CostModel;
import dev.ebb.planner.model.Bin;
import dev.ebb.planner.model.ChainProfile;
import dev.ebb.planner.model.LoadModel;
import dev.ebb.planner.model.Machine;
import dev.ebb.planner.model.Placement;
import dev.ebb.planner.model.TaskProfile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which tasks a change of the count moves. Workers 0 to 5 run a source, and 6 to 8 a sink. */
class IncrementalPlacementTest {
  private static final int WORKER_COUNT = 9;
  private static final int SOURCE_HOST_COUNT = 6;
  private static final int SHARD_COUNT = 60;
  private static final long DISK_BYTES = 100L << 30;

  private final double[] speeds = IntStream.range(0, WORKER_COUNT).mapToDouble(_ -> 1).toArray();
  private double meanLoad = 0.4;
  private long sourceTaskBytes = 1L << 30;
  private IntUnaryOperator toStandby = shard -> (shard + 1 + shard / 6 % 5) % SOURCE_HOST_COUNT;
  private IntPredicate hasJustMoved = _ -> false;

  @ParameterizedTest
  @ValueSource(ints = {8, 7, 6})
  void scaleInMovesOnlyTheReleasedTasksToHostsOfTheirChains(int workerCount) {
    Placement before = createPlacement();

    Placement after = Candidates.packWorkers(before, workerCount);

    assertThat(after.countBins()).isEqualTo(workerCount);
    assertThat(listMovedTasks(after))
        .isNotEmpty()
        .allMatch(task -> after.findBin(task.location()) == null)
        .allMatch(task -> before.findBin(getNode(after, task)).hostsChain(task.getChain()));
  }

  @Test
  void scaleInMovesTasksToTheirStandbys() {
    toStandby = shard -> (shard + 1 + shard / 6 % 3) % SOURCE_HOST_COUNT;

    Placement after = Candidates.packWorkers(createPlacement(), WORKER_COUNT - 1);

    assertThat(listMovedTasks(after))
        .hasSize(SHARD_COUNT / SOURCE_HOST_COUNT)
        .allMatch(task -> task.hasStandbyOn(after.findBin(task)));
  }

  @Test
  void scaleInDoesNotOverloadTheHolderOfAllStandbys() {
    toStandby = shard -> (shard + 1) % SOURCE_HOST_COUNT;
    meanLoad = 0.5;

    Placement after = Candidates.packWorkers(createPlacement(), WORKER_COUNT - 1);

    assertThat(after.predictPeakLoad()).isLessThan(0.76);
    assertThat(listMovedTasks(after)).anyMatch(task -> task.hasStandbyOn(after.findBin(task)));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 4})
  void scaleInReleasesASlowMachine(int slowId) {
    speeds[slowId] = 0.7;

    Placement after = Candidates.packWorkers(createPlacement(), WORKER_COUNT - 1);

    assertThat(after.findBin(new NodeId(slowId))).isNull();
  }

  @Test
  void scaleInKeepsAWorkerWhoseTasksHaveJustArrived() {
    hasJustMoved = shard -> shard % SOURCE_HOST_COUNT == 0;
    speeds[0] = 0.95;

    Placement after = Candidates.packWorkers(createPlacement(), WORKER_COUNT - 1);

    assertThat(after.findBin(new NodeId(0))).isNotNull();
  }

  /** The state fills 6.1 disks, so seven would be 87% full. */
  @Test
  void countsTheWorkersWhoseDisksHoldTheState() {
    sourceTaskBytes = DISK_BYTES * 81 / 800;

    assertThat(createPlacement().countStorageWorkers()).isEqualTo(8);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 13, 20})
  void scaleOutMovesTasksOnlyToNewWorkersOfOneChainEach(int workerCount) {
    meanLoad = 0.07 * workerCount;

    Placement after = Candidates.packWorkers(createPlacement(), workerCount);

    assertThat(listMovedTasks(after)).allMatch(task -> getNode(after, task) == null);
    assertThat(after.getBins()).allMatch(bin -> bin.hostsChain(0) != bin.hostsChain(1));
    assertThat(after.predictPeakLoad()).isLessThan(0.76);
  }

  @Test
  void scaleOutTakesMostFromTheBusiestWorker() {
    meanLoad = 0.6;
    speeds[2] = 0.6;

    Placement after = Candidates.packWorkers(createPlacement(), WORKER_COUNT + 1);

    assertThat(after.getBins().get(2).countTasks()).isLessThanOrEqualTo(6);
    assertThat(after.getBins().subList(3, SOURCE_HOST_COUNT)).allMatch(bin -> bin.countTasks() > 8);
  }

  @Test
  void scaleOutLeavesRecentlyMovedTasksWhereTheyAre() {
    meanLoad = 0.7;
    hasJustMoved = shard -> shard < SHARD_COUNT / 2;

    Placement after = Candidates.packWorkers(createPlacement(), WORKER_COUNT + 2);

    assertThat(listMovedTasks(after))
        .anyMatch(task -> task.getChain() == 0)
        .allMatch(task -> Double.isInfinite(task.secondsSinceMove()));
  }

  @Test
  void pricesAMoveByItsBytesAndItsStandby() {
    Placement placement = createPlacement();
    TaskProfile source = placement.getTasks().getFirst();
    TaskProfile sink = placement.getTasks().getLast();
    double standbyPrice = MovePrices.priceMove(source, placement.findBin(source.standby()));
    Bin other = placement.getBins().get(3);

    assertThat(MovePrices.priceMove(source, placement.findBin(source))).isZero();
    assertThat(MovePrices.priceMove(source, other)).isGreaterThan(2 * standbyPrice);
    assertThat(MovePrices.priceMove(sink, other)).isBetween(standbyPrice, 1.1 * standbyPrice);
  }

  private static NodeId getNode(Placement placement, TaskProfile task) {
    return placement.findBin(task).getMachine().node();
  }

  private static List<TaskProfile> listMovedTasks(Placement placement) {
    return placement.getTasks().stream()
        .filter(task -> !task.isLocatedOn(placement.findBin(task)))
        .toList();
  }

  private Placement createPlacement() {
    var costs = new CostModel(List.of(600.0, 300.0), 1, 0, 0, 0, 0, 0, 0, 0);
    var source = new Deployment.ChainDescriptor(List.of("source"), SHARD_COUNT, true, List.of(1));
    var sink = new Deployment.ChainDescriptor(List.of("sink"), SHARD_COUNT, false, List.of());
    List<ChainProfile> chains =
        List.of(
            new ChainProfile(source, 1, 0, new double[] {0, 1}, 0),
            new ChainProfile(sink, 1, 0, new double[2], 0));
    var tasks = new ArrayList<TaskProfile>();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      tasks.add(
          new TaskProfile(
              new TaskId(0, shard),
              tasks.size(),
              1.0 / SHARD_COUNT,
              new StateFootprint(sourceTaskBytes, 0),
              new NodeId(shard % SOURCE_HOST_COUNT),
              new NodeId(toStandby.applyAsInt(shard)),
              20 << 20,
              hasJustMoved.test(shard) ? 0 : Double.POSITIVE_INFINITY));
    }
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      tasks.add(
          new TaskProfile(
              new TaskId(1, shard),
              tasks.size(),
              1.0 / SHARD_COUNT,
              new StateFootprint(1 << 20, 0),
              new NodeId(SOURCE_HOST_COUNT + shard % (WORKER_COUNT - SOURCE_HOST_COUNT)),
              null,
              1 << 20,
              Double.POSITIVE_INFINITY));
    }
    var machines = new ArrayList<Machine>();
    var capacity = new StateFootprint(DISK_BYTES, 0);
    Arrays.stream(speeds)
        .forEach(
            speed ->
                machines.add(
                    new Machine(new NodeId(machines.size()), speed, speed, 0, capacity, true)));
    var model = new LoadModel(costs, chains, Duration.ofMillis(100), 0.7, meanLoad * 1e7);
    return new Placement(model, tasks, machines, TaskProfile::location);
  }
}

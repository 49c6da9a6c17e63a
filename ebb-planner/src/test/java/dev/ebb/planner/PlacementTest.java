package dev.ebb.planner;

import static dev.ebb.planner.synthetic.SyntheticCluster.createPolicy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.planner.synthetic.Platform;
import dev.ebb.planner.synthetic.Run;
import dev.ebb.planner.synthetic.SyntheticCluster;
import dev.ebb.planner.synthetic.SyntheticWorker;
import dev.ebb.planner.synthetic.Workload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The fit and the placement, in a closed loop with a synthetic cluster of a fixed size. */
class PlacementTest {
  private static final Workload LIGHT = Workload.createFleet(32, 1_600, 1L << 30);
  private static final Workload HEAVY = Workload.createHeavy(64);

  @Test
  void fitsExecutionCostsAndPredictsLoads() {
    var cluster =
        new SyntheticCluster(
            HEAVY, Platform.LOW_OVERHEAD.withNoise(0).withoutCacheMisses(), 8, 8, 1);
    cluster.runAtRate(120, 60_000);
    Explanation explanation = cluster.getPlan().explanation();

    assertThat(explanation.costs().executionNanos())
        .zipSatisfy(
            HEAVY.chains(),
            (nanos, chain) ->
                assertThat(nanos).isCloseTo(chain.executionNanos(), withinPercentage(10)));
    assertThat(explanation.workers())
        .allSatisfy(
            worker ->
                assertThat(worker.predictedLoad())
                    .isCloseTo(cluster.getWorker(worker.node()).getLoad(), withinPercentage(10)));
  }

  @Test
  void movesOnlyReleasedTasksInTenMinutesAtSteadyLoadOnQuietMachines() {
    Run run = runSteadyLoad(0.25, 1);

    assertThat(run.listMoves()).noneMatch(Run.Move::isOptional);
    assertThat(run.steps())
        .map(Run.Step::workerCount)
        .isSortedAccordingTo(Comparator.reverseOrder());
    // The moves of a release that leaves the rest at the target load can make a window late.
    assertThat(run.countLateWindows()).isLessThanOrEqualTo(1);
  }

  @Test
  void movesFewerThanFiveTasksAMinuteAtSteadyLoadOnSharedVms() {
    List<Run> runs = IntStream.rangeClosed(1, 6).mapToObj(seed -> runSteadyLoad(1, seed)).toList();

    assertThat(runs.stream().mapToInt(Run::countMoves).average().orElseThrow()).isLessThan(50);
    assertThat(runs.stream().mapToLong(Run::countLateWindows).average().orElseThrow())
        .isLessThanOrEqualTo(60 / 10.0);
  }

  @Test
  void requestsMostOfTheShareOfAWorkerDuringItsWarmUp() {
    var cluster = createSteadyCluster(HEAVY, 3, 20_000);
    cluster.policy = createPolicy(4, 4);

    cluster.runAtRate(SyntheticCluster.PROVISIONING_SECONDS + 6, 20_000);

    List<TaskId> earlyTasks =
        cluster.getPlan().placement().entrySet().stream()
            .filter(entry -> entry.getValue().equals(new NodeId(3)))
            .map(Map.Entry::getKey)
            .toList();
    assertThat(cluster.getWorker(3).listTasks()).isEmpty();

    cluster.runAtRate(60, 20_000);

    assertThat(cluster.getWorker(3).listTasks())
        .containsAll(earlyTasks)
        .hasSizeLessThan(2 * earlyTasks.size());
  }

  @Test
  void learnsTheCostOfLinks() {
    assertThat(fitMessageNanos(450_000)).isGreaterThan(1.5 * fitMessageNanos(110_000));
  }

  @Test
  void meetsTheLimitWithCostlyLinksSoonerIfTheModelHasThem() {
    var blindCluster = createEvenCluster(970_000);
    blindCluster.replaceLeader(EnumSet.complementOf(EnumSet.of(CostTerm.EXECUTION)));

    Run run = createEvenCluster(970_000).runAtRate(360, 207_000);

    assertThat(run.skipSeconds(180).countLateWindows()).isZero();
    assertThat(run.countLateWindows())
        .isLessThan(blindCluster.runAtRate(360, 207_000).countLateWindows());
  }

  @Test
  void fitsNoCostForAnOmittedTerm() {
    var cluster = createEvenCluster(450_000);
    cluster.replaceLeader(EnumSet.of(CostTerm.MESSAGES));

    cluster.runAtRate(20, 207_000);

    assertThat(cluster.getPlan().explanation().costs().messageNanos()).isZero();
  }

  /** Each of 36 workers that have every chain spends half its core on links. */
  @ParameterizedTest
  @CsvSource({"true, 0", "false, 6"})
  void repacksWhereAnEvenSpreadIsSaturatedByItsLinks(
      boolean isMigrationEnabled, int expectedLateWindows) {
    var cluster = createEvenCluster(450_000);
    cluster.isMigrationEnabled = isMigrationEnabled;

    Run run = cluster.runAtRate(180, 207_000);

    assertThat(run.skipSeconds(120).countLateWindows()).isEqualTo(expectedLateWindows);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 20_000, 200_000})
  void usesAndBalancesEveryWorkerOfAFixedCount(double rate) {
    var cluster = createSteadyCluster(LIGHT, 2, rate);
    cluster.policy = createPolicy(5, 5);

    cluster.runAtRate(90, rate);

    assertThat(cluster.workers.values())
        .hasSize(5)
        .allMatch(worker -> worker.listTasks().size() >= 5);
    DoubleSummaryStatistics loads =
        cluster.workers.values().stream().mapToDouble(SyntheticWorker::getLoad).summaryStatistics();
    assertThat(loads.getMax() - loads.getMin()).isLessThan(0.12);
  }

  @Test
  void givesANewWorkerOneChainAndMovesNothingElse() {
    var cluster = createSteadyCluster(HEAVY, 6, 45_000);
    SortedMap<TaskId, NodeId> original = cluster.getPlacement();
    cluster.policy = createPolicy(7, 7);

    Run run = cluster.runAtRate(90, 45_000);

    List<TaskId> movedTasks = cluster.getWorker(6).listTasks();
    movedTasks.forEach(original::remove);
    assertThat(run.countLateWindows()).isZero();
    assertThat(cluster.getWorker(6).getLoad()).isGreaterThan(0.4);
    assertThat(movedTasks).allMatch(task -> task.chain() == 0);
    assertThat(cluster.getPlacement()).containsAllEntriesOf(original);
  }

  @Test
  void sharesWorkersOnlyBetweenConsecutiveChainsAfterGrowthShrinkageAndAFailure() {
    var cluster = createSteadyCluster(HEAVY, 4, 20_000);
    for (int workerCount : List.of(5, 20, 13, 7)) {
      cluster.policy = createPolicy(workerCount, workerCount);
      cluster.runAtRate(60, 20_000);
      assertThat(countHostedChains(cluster)).isLessThan(workerCount + HEAVY.chains().size());
    }

    cluster.failWorker(cluster.getPlacement().get(new TaskId(2, 0)));
    cluster.runAtRate(60, 20_000);

    assertThat(countHostedChains(cluster)).isLessThan(7 + HEAVY.chains().size());
  }

  @Test
  void dividesTheWorkersAgainBeforeTheRateRises() {
    var chains = new ArrayList<>(HEAVY.chains());
    chains.set(3, new Workload.Chain(32, 6e6, 1 << 20, Map.of()));
    var cluster = createSteadyCluster(new Workload(chains, HEAVY.outputChain()), 12, 30_000);
    cluster.workload = HEAVY;

    cluster.runAtRate(120, 30_000);

    assertThat(cluster.runAtRate(30, 85_000).countLateWindows()).isZero();
  }

  @Test
  void givesAWorkerWithMoreCoresMoreWork() {
    var cluster = new SyntheticCluster(HEAVY, Platform.LOW_OVERHEAD.withNoise(0), 4, 4, 1);
    cluster.getWorker(3).coreCount = 4;

    assertThat(cluster.runAtRate(120, 55_000).skipSeconds(60).countLateWindows()).isZero();
    assertThat(cluster.getWorker(3).getChainShare(0)).isGreaterThan(0.4);
  }

  @Test
  void movesNothingForAShortSlowdown() {
    var cluster = createSteadyCluster(HEAVY, 6, 45_000);

    cluster.getWorker(3).speed = 0.5;
    Run slowdown = cluster.runAtRate(2, 45_000);
    cluster.getWorker(3).speed = 1;

    assertThat(slowdown.countLateWindows()).isOne();
    assertThat(slowdown.countMoves() + cluster.runAtRate(30, 45_000).countMoves()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0.5, 0", "1, 0.5"})
  void relievesAWorkerThatLosesHalfItsCpuWithinFifteenSeconds(double speed, double foreignLoad) {
    var cluster = createSteadyCluster(HEAVY, 8, 60_000);
    cluster.getWorker(3).speed = speed;
    cluster.getWorker(3).foreignLoad = foreignLoad;

    Run run = cluster.runAtRate(75, 60_000);

    assertThat(run.countLateWindows()).isPositive();
    assertThat(run.skipSeconds(15).countLateWindows()).isZero();
  }

  @Test
  void relievesAWorkerThatStolenTimeKeepsJustBelowSaturation() {
    var cluster = createSteadyCluster(HEAVY, 8, 50_000);
    SyntheticWorker worker = cluster.getWorker(3);
    worker.foreignLoad = 0.95 - worker.getLoad();

    cluster.runAtRate(12, 50_000);

    assertThat(worker.getLoad()).isLessThan(0.85);
  }

  /** The stall's targets are saturated in turn, as by the backlog and cold state of a task. */
  @ParameterizedTest
  @ValueSource(ints = {7, 9})
  void passesNoSaturationOnFromTheTargetsOfMoves(int stallSeconds) {
    var cluster = createSteadyCluster(HEAVY, 8, 55_000);
    int taskCount = cluster.getWorker(3).listTasks().size();
    var busyUntilSecond = new HashMap<>(Map.of(new NodeId(3), stallSeconds));
    int moveCount = 0;
    int minTaskCount = taskCount;

    for (int second = 0; second < stallSeconds + 9; second++) {
      int now = second;
      cluster.workers.forEach(
          (node, worker) ->
              worker.foreignLoad = now < busyUntilSecond.getOrDefault(node, 0) ? 0.9 : 0);
      Map<TaskId, NodeId> before = cluster.getPlacement();
      moveCount += cluster.runAtRate(1, 55_000).countMoves();
      cluster
          .getPlacement()
          .forEach(
              (task, node) -> {
                if (!node.equals(before.get(task))) {
                  busyUntilSecond.put(node, now + 7);
                }
              });
      minTaskCount = Math.min(minTaskCount, cluster.getWorker(3).listTasks().size());
    }

    assertThat(moveCount).isBetween(1, taskCount);
    assertThat(minTaskCount).isGreaterThanOrEqualTo(taskCount / 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void assignsOrphansAndMovesNothingElse(boolean isLeaderReplaced) {
    var cluster = createSteadyCluster(HEAVY, 8, 55_000);
    var failedNode = new NodeId(4);
    List<TaskId> orphans = cluster.workers.get(failedNode).listTasks();
    cluster.failWorker(failedNode);
    if (isLeaderReplaced) {
      cluster.replaceLeader();
    }

    Plan plan = cluster.requestPlan();

    assertThat(orphans.stream().map(plan.placement()::get).distinct())
        .hasSizeGreaterThanOrEqualTo(5)
        .isSubsetOf(cluster.workers.keySet());
    assertThat(plan.placement()).containsAllEntriesOf(cluster.getPlacement());
    assertThat(plan.workerCount()).isEqualTo(8);
    assertThat(cluster.requestPlan().placement()).isEqualTo(plan.placement());
  }

  @Test
  void newLeaderMovesNothingWithoutReportsAlthoughAWorkerIsEmpty() {
    var cluster = createSteadyCluster(HEAVY, 3, 20_000);
    cluster.policy = createPolicy(6, 6);
    cluster.runAtRate(90, 20_000);
    cluster.policy = createPolicy(7, 7);
    cluster.isMigrationEnabled = false;
    while (cluster.workers.size() < 7) {
      cluster.runAtRate(1, 20_000);
    }

    cluster.replaceLeader();

    assertThat(cluster.requestPlan().placement()).isEqualTo(cluster.getPlacement());
  }

  @Test
  void keepsAnEvenSpreadWhileThereIsNoTraffic() {
    var cluster = new SyntheticCluster(HEAVY, Platform.HIGH_OVERHEAD.withNoise(0), 12, 12, 1);

    assertThat(cluster.runAtRate(300, 0).countMoves()).isZero();
  }

  @Test
  void repeatsAScaleInThatHasNotBeenCarriedOut() {
    var cluster = createSteadyCluster(LIGHT, 6, 300_000);
    cluster.policy = createPolicy(3, 3);

    Plan plan = cluster.requestPlan();
    Plan nextPlan = cluster.requestPlan();

    assertThat(plan.workersToRelease()).map(NodeId::value).containsExactly(3, 4, 5);
    assertThat(nextPlan.workersToRelease()).isEqualTo(plan.workersToRelease());
    assertThat(nextPlan.placement())
        .isEqualTo(plan.placement())
        .isNotEqualTo(cluster.getPlacement());
  }

  @Test
  void completesADrainThatOverloadsTheOtherWorkers() {
    var cluster = createSteadyCluster(HEAVY, 6, 45_000);
    cluster.policy = createPolicy(3, 3);

    assertThat(cluster.runAtRate(45, 45_000).getFinalWorkerCount()).isEqualTo(3);
  }

  @Test
  void placesTenThousandTasksOnAThousandWorkers() {
    var cluster =
        new SyntheticCluster(Workload.createHeavy(4_000), Platform.LOW_OVERHEAD, 1_000, 1_000, 1);

    cluster.runAtRate(5, 1_000_000);

    assertThat(new TreeSet<>(cluster.getPlan().placement().values())).hasSize(1_000);
  }

  private static Run runSteadyLoad(double noise, long seed) {
    return SyntheticCluster.createSettled(
            Workload.createLight(72),
            Platform.LOW_OVERHEAD.withNoise(noise),
            8,
            1_000_000,
            400,
            seed)
        .runAtRate(600, 1_000_000);
  }

  private static SyntheticCluster createEvenCluster(double linkNanos) {
    return new SyntheticCluster(
        Workload.createHeavy(160),
        Platform.LOW_OVERHEAD.withNoise(0.3).withLinkNanos(linkNanos),
        36,
        36,
        1);
  }

  private static double fitMessageNanos(double linkNanos) {
    var cluster = createEvenCluster(linkNanos);
    cluster.runAtRate(180, 207_000);
    return cluster.getPlan().explanation().costs().messageNanos();
  }

  private static int countHostedChains(SyntheticCluster cluster) {
    return cluster.workers.values().stream()
        .mapToInt(worker -> (int) worker.listTasks().stream().map(TaskId::chain).distinct().count())
        .sum();
  }

  private static SyntheticCluster createSteadyCluster(
      Workload workload, int workerCount, double rate) {
    var cluster =
        new SyntheticCluster(
            workload, Platform.LOW_OVERHEAD.withNoise(0), workerCount, workerCount, 1);
    cluster.isSheddingEnabled = false;
    cluster.runAtRate(120, rate);
    return cluster;
  }
}

package dev.ebb.planner;

import static dev.ebb.planner.synthetic.SyntheticCluster.createPolicy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.planner.synthetic.Day;
import dev.ebb.planner.synthetic.Platform;
import dev.ebb.planner.synthetic.Run;
import dev.ebb.planner.synthetic.SyntheticCluster;
import dev.ebb.planner.synthetic.Workload;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The worker count, in a closed loop with a synthetic cluster. */
class ScalingTest {
  private static final Workload LIGHT = Workload.createLight(72);
  private static final Workload HEAVY = Workload.createHeavy(72);

  /** Their noise alone makes no window late, so a late one is due to the worker count. */
  private static final Platform QUIET_VMS = Platform.LOW_OVERHEAD.withNoise(0.5);

  @Test
  void runsTheDayWithinItsBudgetAndTheLatencyLimit() {
    Run run = runDay(QUIET_VMS, 1);

    assertThat(run.sumCoreHours()).isLessThan(3);
    assertThat(run.countLateWindows()).isLessThanOrEqualTo(3);
    assertThat(run.getFinalWorkerCount()).isEqualTo(3);
  }

  /** The target load accepts that noise makes up to one window in twenty late. */
  @Test
  void runsTheDayWithinItsBudgetAndItsRiskOnSharedVms() {
    List<Run> runs =
        IntStream.rangeClosed(1, 8).mapToObj(seed -> runDay(Platform.LOW_OVERHEAD, seed)).toList();

    assertThat(runs.stream().mapToDouble(Run::sumCoreHours).average().orElseThrow()).isLessThan(3);
    assertThat(runs.stream().mapToLong(Run::countLateWindows).average().orElseThrow())
        .isLessThanOrEqualTo(144 / 20.0);
  }

  @Test
  void climbsTheMorningInFewStepsAndReleasesNoWorkerOnTheWay() {
    var day = new Day(60, 2_000_000);
    var cluster = createSettledCluster(LIGHT, 3, 150_000);
    var counts = new ArrayList<Integer>();

    for (int second = 220; second < 420; second++) {
      cluster.getWorker(0).foreignLoad = second >= 276 && second < 280 ? 1 : 0;
      cluster.runAtRate(1, day.getRate(second));
      counts.add(cluster.getPlan().workerCount());
    }

    assertThat(counts.subList(20, 200)).isSorted();
    assertThat(Set.copyOf(counts)).hasSizeLessThanOrEqualTo(9);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 30})
  void settlesFromTooFewOrTooManyWorkers(int initialCount) {
    var cluster = createSettledCluster(LIGHT, initialCount, 1_500_000);

    Run run = cluster.runAtRate(60, 1_500_000);

    // The moves of a release that leaves the rest at the target load can make a window late.
    assertThat(run.countLateWindows()).isLessThanOrEqualTo(1);
    assertThat(run.steps()).noneMatch(Run.Step::isThrottled);
    assertThat(run.getFinalWorkerCount()).isBetween(9, 13);
  }

  @Test
  void recoversFromADoubledRateSoonAfterTheWorkersArrive() {
    var lateSeconds = new IntSummaryStatistics();
    for (int seed = 1; seed <= 4; seed++) {
      Run run = runDoubling(seed);
      lateSeconds.accept(
          (int) run.steps().stream().filter(step -> step.lateFraction() > 0.1).count());
      assertThat(run.skipSeconds(SyntheticCluster.PROVISIONING_SECONDS + 30).countLateWindows())
          .isZero();
      assertThat(run.getFinalWorkerCount()).isBetween(9, 13);
    }

    // The new workers warm up for 8 s of this time. One seed's differs from the next by 5 s.
    assertThat(lateSeconds.getAverage())
        .isLessThanOrEqualTo(SyntheticCluster.PROVISIONING_SECONDS + 25);
  }

  @Test
  void recoversFromADoubledRateWithin25SecondsOfTheProvisioningDelay() {
    Run run = runDoubling(1).skipSeconds(SyntheticCluster.PROVISIONING_SECONDS + 25);

    assertThat(run.countLateWindows()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "new workers warm up before they clear the backlog",
      withExceptions = AssertionError.class)
  void recoversFromADoubledRateWithinTwentySecondsOfTheProvisioningDelay() {
    for (int seed = 1; seed <= 4; seed++) {
      Run run = runDoubling(seed).skipSeconds(SyntheticCluster.PROVISIONING_SECONDS + 20);

      assertThat(run.countLateWindows()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60})
  void recoversWhenExecutionBecomesThreeTimesAsCostly(int steadySeconds) {
    var cluster = createSettledCluster(HEAVY, 4, 30_000);
    cluster.runAtRate(steadySeconds, 30_000);
    cluster.workload = Workload.createFleet(72, 180_000, 1L << 30);

    Run run = cluster.runAtRate(180, 30_000);

    assertThat(run.skipSeconds(35).countLateWindows()).isZero();
    assertThat(run.getFinalWorkerCount()).isBetween(9, 13);
  }

  @Test
  void forgetsTheCostsOfABulkLoad() {
    SyntheticCluster cluster = runMinuteAfterBulkLoad();

    assertThat(cluster.getPlan().workerCount()).isEqualTo(3);
    assertThat(cluster.runAtRate(5, 100_000).getFinalWorkerCount()).isEqualTo(3);
  }

  @Test
  void releasesTheWorkersOfABulkLoadWithinAMinute() {
    assertThat(runMinuteAfterBulkLoad().workers).hasSize(3);
  }

  @Test
  void newLeaderScalesAheadOfAStepThatEarlierPeriodsHad() {
    SyntheticCluster cluster = runUntilBetweenPeaks();
    int lowCount = cluster.getPlan().workerCount();
    Run run = cluster.runProfile(125, second -> getPeriodicRate(75 + second));

    assertThat(cluster.getPlan().explanation().patternPeriodSeconds()).isCloseTo(200, within(10.0));
    assertThat(lowCount).isLessThanOrEqualTo(4);
    assertThat(run.steps().get(40).workerCount()).isGreaterThanOrEqualTo(6);
    assertThat(run.skipSeconds(45).steps()).noneMatch(Run.Step::isThrottled);
  }

  @Test
  void newLeaderReachesTheMinimumBetweenTwoPeaks() {
    assertThat(runUntilBetweenPeaks().getPlan().workerCount()).isEqualTo(3);
  }

  @Test
  void newLeaderKeepsTheCostsTheCountAndThePlacement() {
    var cluster = new SyntheticCluster(LIGHT, Platform.HIGH_OVERHEAD.withNoise(0), 3, 36, 1);
    CostModel initialCosts = cluster.getPlan().explanation().costs();
    int workerCount = cluster.runAtRate(600, 800_000).getFinalWorkerCount();
    CostModel costs = cluster.getPlan().explanation().costs();

    cluster.replaceLeader();

    assertThat(costs.baseLoad()).isNotCloseTo(initialCosts.baseLoad(), withinPercentage(10));
    assertThat(cluster.requestPlan().explanation().costs().baseLoad())
        .isCloseTo(costs.baseLoad(), withinPercentage(5));
    assertThat(cluster.runAtRate(12, 800_000).steps())
        .allMatch(step -> step.workerCount() == workerCount && step.moveCount() == 0);
  }

  @Test
  void estimatesTheWorkersForAnotherRate() {
    var cluster = createSettledCluster(HEAVY, 5, 40_000);

    CapacityEstimate estimate = cluster.estimateCapacity(120_000);
    CapacityEstimate impossible = cluster.estimateCapacity(1e12);

    assertThat(estimate.workerCount())
        .isCloseTo(cluster.runAtRate(400, 120_000).getFinalWorkerCount(), withinPercentage(15));
    assertThat(estimate.limit()).isNull();
    assertThat(impossible.limit()).contains("stage-0");
    assertThat(impossible.workerCount()).isGreaterThan(estimate.workerCount());
  }

  @Test
  void keepsEnoughWorkersForTheState() {
    var cluster =
        createSettledCluster(
            Workload.createFleet(32, 1_600, 4 * SyntheticCluster.DISK_BYTES), 8, 50_000);

    assertThat(cluster.workers.values())
        .hasSizeBetween(5, 6)
        .allMatch(
            worker -> worker.listTasks().stream().filter(task -> task.chain() == 0).count() < 8);
    assertThat(cluster.getPlan().reason()).contains("the disk of");
  }

  @Test
  void releasesTheWorkersThatCannotHelpASaturatedTask() {
    var cluster = createSettledCluster(HEAVY, 12, 100_000);
    var hotTask = new TaskId(0, 0);
    cluster.concentrateRecords(hotTask, 0.6);

    Run run = cluster.runAtRate(300, 100_000);

    assertThat(run.steps().getLast().isThrottled()).isTrue();
    assertThat(run.getFinalWorkerCount()).isLessThanOrEqualTo(5);
    assertThat(cluster.workers.get(cluster.getPlacement().get(hotTask)).getChainShare(0))
        .isCloseTo(0.6, within(0.02));
    assertThat(cluster.getPlan().explanation().bottleneck())
        .contains("task-0-0 alone", "more workers cannot help");
  }

  @Test
  void keepsTheCountWhileSomethingOtherThanCpuLimitsTheRate() {
    var cluster = createSettledCluster(LIGHT, 6, 800_000);
    int workerCount = cluster.getPlan().workerCount();
    cluster.externalRateLimit = 100_000;

    assertThat(cluster.runAtRate(120, 800_000).getFinalWorkerCount()).isEqualTo(workerCount);
    assertThat(cluster.getPlan().explanation().bottleneck()).contains("no worker is saturated");
  }

  @Test
  void replacesAMachineThatStaysSlow() {
    var cluster = createSettledCluster(LIGHT, 8, 1_200_000);
    NodeId slowNode = cluster.workers.lastKey();
    cluster.workers.get(slowNode).speed = 0.4;

    cluster.runAtRate(400, 1_200_000);

    assertThat(cluster.workers).doesNotContainKey(slowNode);
  }

  @Test
  void runsTheNightOnThreeWorkersWithinThreeMinutesOfABulkLoad() {
    var cluster = SyntheticCluster.createSettled(LIGHT, Platform.LOW_OVERHEAD, 24, 150_000, 150, 1);

    assertThat(cluster.workers).hasSize(3);
  }

  @Test
  void scalesInWithoutTraffic() {
    assertThat(createSettledCluster(HEAVY, 6, 0).workers).hasSize(3);
  }

  @Test
  void givesTheReasonForEachDecision() {
    var cluster = createSettledCluster(LIGHT, 3, 150_000);

    for (int second = 0; second < 60 && cluster.getPlan().workerCount() == 3; second++) {
      cluster.runAtRate(1, 150_000 + 5_000 * second);
    }

    assertThat(cluster.getPlan().reason())
        .matches(
            "at [\\d,]+ records/s \\(a ramp\\), scaling out to \\d+ workers takes the predicted"
                + " mean load from .*; the median worker has \\d+% now, and the target is \\d+%");
  }

  @Test
  void givesTheSamePlansForTheSameReports() {
    assertThat(createSettledCluster(LIGHT, 4, 1_000_000).getPlan())
        .isEqualTo(createSettledCluster(LIGHT, 4, 1_000_000).getPlan());
  }

  private static SyntheticCluster runMinuteAfterBulkLoad() {
    var cluster = createSettledCluster(HEAVY, 12, 100_000);
    cluster.workload = Workload.createFleet(72, 1_600, 1L << 30);
    cluster.runAtRate(60, 100_000);
    return cluster;
  }

  /** Runs two periods on eight workers, and 75 s of the third with a new leader that may scale. */
  private static SyntheticCluster runUntilBetweenPeaks() {
    var cluster =
        new SyntheticCluster(
            Workload.createFleet(72, 1_600, 1L << 30), Platform.LOW_OVERHEAD, 8, 8, 1);
    cluster.runProfile(400, ScalingTest::getPeriodicRate);
    cluster.policy = createPolicy(3, 8);
    cluster.replaceLeader();
    cluster.runProfile(75, ScalingTest::getPeriodicRate);
    return cluster;
  }

  private static double getPeriodicRate(int second) {
    return second % 200 < 120 ? 250_000 : 900_000;
  }

  private static Run runDoubling(int seed) {
    var cluster =
        SyntheticCluster.createSettled(
            HEAVY, Platform.LOW_OVERHEAD.withNoise(0.5), 6, 50_000, 90, seed);

    return cluster.runAtRate(180, 100_000);
  }

  private static Run runDay(Platform platform, int seed) {
    var day = new Day(60, 2_000_000);
    return SyntheticCluster.createSettled(LIGHT, platform, 3, 150_000, 90, seed)
        .runProfile(day.getDurationSeconds(), day::getRate);
  }

  private static SyntheticCluster createSettledCluster(
      Workload workload, int initialCount, double rate) {
    return SyntheticCluster.createSettled(workload, QUIET_VMS, initialCount, rate, 90, 1);
  }
}

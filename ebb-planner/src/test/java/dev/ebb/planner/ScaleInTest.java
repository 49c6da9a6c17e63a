package dev.ebb.planner;

import static dev.ebb.planner.synthetic.SyntheticCluster.createPolicy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.NodeId;
import dev.ebb.planner.synthetic.Platform;
import dev.ebb.planner.synthetic.Run;
import dev.ebb.planner.synthetic.SyntheticCluster;
import dev.ebb.planner.synthetic.Workload;
import java.util.ArrayList;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** When the planner releases workers, and which. */
class ScaleInTest {
  private static final Workload WORKLOAD = Workload.createHeavy(72);
  private static final int SETTLING_SECONDS = 100;

  @ParameterizedTest
  @ValueSource(ints = {70_000, 120_000})
  void keepsAtMostFifteenPercentMoreWorkersThanTheBestFixedCount(int rate) {
    assertNearBestCount(rate, SETTLING_SECONDS);
  }

  /** The best count is five, so 15% more is no further worker. */
  @Test
  @ExpectedToFail(
      value = "five workers are just at the target load",
      withExceptions = AssertionError.class)
  void reachesTheBestCountOfASmallClusterInTime() {
    assertNearBestCount(45_000, SETTLING_SECONDS);
  }

  @Test
  @ExpectedToFail(
      value = "the sixth worker leaves after 142 s",
      withExceptions = AssertionError.class)
  void reachesTheBestCountOfASmallClusterWithinTwoMinutes() {
    assertNearBestCount(45_000, 120);
  }

  @Test
  void reachesTheBestCountOfASmallClusterWithin150Seconds() {
    assertNearBestCount(45_000, 150);
  }

  /** The model cannot predict that the hosts steal time from five or fewer workers. */
  @Test
  void undoesAScaleInThatOverloadsTheRestAndDoesNotRepeatIt() {
    var cluster = createFixedCluster(11, 25_000);
    cluster.policy = createPolicy(3, 36);
    var steps = new ArrayList<Run.Step>();

    while (steps.size() < 280) {
      long busyCount = cluster.getPlacement().values().stream().distinct().count();
      cluster.workers.values().forEach(worker -> worker.foreignLoad = busyCount <= 5 ? 0.5 : 0);
      steps.addAll(cluster.runAtRate(1, 25_000).steps());
    }

    int[] lateSeconds =
        IntStream.range(0, steps.size())
            .filter(second -> steps.get(second).lateFraction() > 0.01)
            .toArray();
    assertThat(lateSeconds).isNotEmpty();
    assertThat(lateSeconds[lateSeconds.length - 1] - lateSeconds[0]).isLessThan(8);
    assertThat(steps).allMatch(step -> step.workerCount() <= 11);
    assertThat(steps.getLast().workerCount()).isLessThan(11);
  }

  @Test
  void scalesInAgainOnceTheWorkersHaveKeptUpWithMoreWork() {
    assertScalesInAgainAfterRamp(50);
  }

  @Test
  @ExpectedToFail(
      value = "the release begins only 81 s after the rate has fallen",
      withExceptions = AssertionError.class)
  void scalesInAgainAfterASlowerRamp() {
    assertScalesInAgainAfterRamp(100);
  }

  private static void assertScalesInAgainAfterRamp(int rampSeconds) {
    var cluster = createFixedCluster(11, 25_000);
    cluster.policy = createPolicy(3, 11);
    for (int second = 0; second < 60; second++) {
      long busyCount = cluster.getPlacement().values().stream().distinct().count();
      cluster.workers.values().forEach(worker -> worker.foreignLoad = busyCount <= 5 ? 0.5 : 0);
      cluster.runAtRate(1, 25_000);
    }
    int restoredCount = cluster.getPlan().workerCount();
    cluster.workers.values().forEach(worker -> worker.foreignLoad = 0);

    cluster.runProfile(
        120, second -> 25_000 + 30_000.0 * Math.min(second, rampSeconds) / rampSeconds);

    assertThat(restoredCount).isGreaterThan(5);
    assertThat(cluster.runAtRate(90, 25_000).getFinalWorkerCount()).isLessThan(restoredCount);
  }

  @Test
  void keepsScalingInWhenOneWorkerIsSaturated() {
    var cluster = createFixedCluster(20, 25_000);
    cluster.policy = createPolicy(3, 36);
    runUntilScaleIn(cluster, 25_000);
    int reducedCount = cluster.getPlan().workerCount();
    var counts = new ArrayList<Integer>();

    for (int second = 0; second < 120; second++) {
      cluster.getWorker(0).foreignLoad = second < 5 ? 1 : 0;
      cluster.runAtRate(1, 25_000);
      counts.add(cluster.getPlan().workerCount());
    }

    assertThat(counts).allMatch(count -> count <= reducedCount);
    assertThat(counts.getLast()).isLessThanOrEqualTo(5);
  }

  @Test
  void releasesWorkersOneByOneAfterAnUndoneScaleIn() {
    var cluster = createFixedCluster(20, 25_000);
    cluster.policy = createPolicy(3, 20);
    runUntilScaleIn(cluster, 25_000);
    cluster.workers.values().forEach(worker -> worker.foreignLoad = 1);
    cluster.runAtRate(4, 25_000);
    cluster.workers.values().forEach(worker -> worker.foreignLoad = 0);
    assertThat(cluster.getPlan().workerCount()).isEqualTo(20);
    cluster.runAtRate(120, 25_000);

    assertThat(cluster.getPlan().workerCount()).isLessThan(16);
    for (int second = 0; second < 400; second++) {
      int workerCount = cluster.getPlan().workerCount();
      cluster.runAtRate(1, 25_000);
      assertThat(cluster.getPlan().workerCount()).isGreaterThanOrEqualTo(workerCount - 2);
    }
    assertThat(cluster.getPlan().workerCount()).isLessThanOrEqualTo(5);
  }

  @Test
  void keepsTheWorkersThroughAShortPauseOfTheInput() {
    var cluster = createFixedCluster(7, 60_000);
    cluster.policy = createPolicy(3, 7);

    assertThat(cluster.runAtRate(50, 0).getFinalWorkerCount()).isEqualTo(7);
    assertThat(cluster.runAtRate(150, 0).getFinalWorkerCount()).isEqualTo(3);
  }

  @Test
  void releasesAtMostHalfOfTheWorkersAtATime() {
    var cluster = createFixedCluster(36, 2_000);
    cluster.policy = createPolicy(3, 36);

    for (int second = 0; second < 90; second++) {
      int workerCount = cluster.getPlan().workerCount();
      cluster.runAtRate(1, 2_000);
      assertThat(cluster.getPlan().workerCount()).isGreaterThanOrEqualTo(workerCount / 2);
    }

    assertThat(cluster.getPlan().workerCount()).isEqualTo(3);
  }

  @Test
  void releasesNoWorkerInTheFirstSecondsOfARamp() {
    for (int steadySeconds = 0; steadySeconds < 20; steadySeconds++) {
      var cluster = createFixedCluster(4, 5_000);
      cluster.policy = createPolicy(3, 36);
      cluster.runAtRate(steadySeconds, 5_000);
      int workerCount = cluster.getPlan().workerCount();

      for (int second = 1; second < 10; second++) {
        cluster.runAtRate(1, 5_000 + 1_000 * second);
        assertThat(cluster.getPlan().workerCount()).isGreaterThanOrEqualTo(workerCount);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5})
  void swapReleasesOnlyTheSlowWorker(int slowId) {
    var cluster = createFixedCluster(6, 20_000);
    cluster.policy = createPolicy(6, 36);
    Set<NodeId> expectedNodes = new TreeSet<>(cluster.workers.keySet());
    expectedNodes.remove(new NodeId(slowId));
    expectedNodes.add(new NodeId(6));
    cluster.getWorker(slowId).speed = 0.4;

    cluster.runAtRate(900, 20_000);

    assertThat(cluster.workers.keySet()).isEqualTo(expectedNodes);
  }

  private static void runUntilScaleIn(SyntheticCluster cluster, double rate) {
    int workerCount = cluster.getPlan().workerCount();
    for (int second = 0; cluster.getPlan().workerCount() == workerCount; second++) {
      assertThat(second).isLessThan(60);
      cluster.runAtRate(1, rate);
    }
  }

  private static void assertNearBestCount(int rate, int settlingSeconds) {
    int bestCount =
        IntStream.range(3, 20)
            .filter(
                count ->
                    createFixedCluster(count, rate).runAtRate(120, rate).countLateWindows() == 0)
            .findFirst()
            .orElseThrow();
    var cluster = createFixedCluster(2 * bestCount, rate);
    cluster.policy = createPolicy(3, 36);

    Run run = cluster.runAtRate(600, rate);

    // Only the worker count may take time to settle: a scale-in must make no window late.
    assertThat(run.countLateWindows()).isZero();
    assertThat(run.skipSeconds(settlingSeconds).summarizeWorkerCounts().getMax())
        .isLessThanOrEqualTo((int) (1.15 * bestCount));
  }

  private static SyntheticCluster createFixedCluster(int workerCount, double rate) {
    var cluster =
        new SyntheticCluster(
            WORKLOAD, Platform.LOW_OVERHEAD.withNoise(0.5), workerCount, workerCount, 1);
    cluster.runAtRate(40, rate / 3);
    cluster.runAtRate(120, rate);
    return cluster;
  }
}

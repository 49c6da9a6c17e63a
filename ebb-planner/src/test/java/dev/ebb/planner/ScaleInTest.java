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
  void reachesTheBestCountOfASmallClusterInTime() {
    assertNearBestCount(45_000, SETTLING_SECONDS);
  }

  /** One worker is over 15% of these clusters, so only their sum can keep that bound. */
  @Test
  void keepsAtMostOneWorkerMoreThanTheBestCountOfASmallCluster() {
    int bestSum = 0;
    int plannedSum = 0;
    for (int rate = 30_000; rate <= 55_000; rate += 5_000) {
      int bestCount = findBestCount(rate);
      var cluster = createFixedCluster(2 * bestCount, rate);
      cluster.policy = createPolicy(3, 36);
      int plannedCount =
          cluster
              .runAtRate(200, rate)
              .skipSeconds(SETTLING_SECONDS)
              .summarizeWorkerCounts()
              .getMax();

      assertThat(plannedCount).isLessThanOrEqualTo(bestCount + 1);
      bestSum += bestCount;
      plannedSum += plannedCount;
    }
    assertThat(plannedSum).isLessThanOrEqualTo((int) (1.15 * bestSum));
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
    // The surplus has gone at once, so the recovery needs new workers.
    assertThat(lateSeconds[lateSeconds.length - 1] - lateSeconds[0])
        .isLessThan(SyntheticCluster.PROVISIONING_SECONDS + 20);
    assertThat(steps.getLast().workerCount()).isEqualTo(6);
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
  void takesDrainingWorkersBackAndLaterReleasesThemAgain() {
    var cluster = createFixedCluster(20, 25_000);
    cluster.policy = createPolicy(3, 20);
    runUntilScaleIn(cluster, 25_000);
    int reducedCount = cluster.getPlan().workerCount();

    cluster.workers.values().forEach(worker -> worker.foreignLoad = 1);
    cluster.runAtRate(4, 25_000);
    cluster.workers.values().forEach(worker -> worker.foreignLoad = 0);

    assertThat(cluster.getPlan().workerCount()).isGreaterThan(reducedCount);
    assertThat(cluster.workers.lastKey()).isLessThan(new NodeId(20));
    assertThat(cluster.runAtRate(120, 25_000).getFinalWorkerCount())
        .isBetween(reducedCount + 1, reducedCount + 2);
    assertThat(cluster.runAtRate(400, 25_000).getFinalWorkerCount())
        .isLessThanOrEqualTo(reducedCount);
  }

  @Test
  void keepsTheWorkersThroughAShortPauseOfTheInput() {
    var cluster = createFixedCluster(7, 60_000);
    cluster.policy = createPolicy(3, 7);

    assertThat(cluster.runAtRate(50, 0).getFinalWorkerCount()).isEqualTo(7);
    assertThat(cluster.runAtRate(150, 0).getFinalWorkerCount()).isEqualTo(3);
  }

  @Test
  void releasesAllOfASurplusInOneStepAndMovesEachTaskOnce() {
    var cluster = createFixedCluster(36, 2_000);
    cluster.policy = createPolicy(3, 36);

    runUntilScaleIn(cluster, 2_000);

    assertThat(cluster.getPlan().workerCount()).isEqualTo(3);
    Run run = cluster.runAtRate(90, 2_000);
    assertThat(run.getFinalWorkerCount()).isEqualTo(3);
    assertThat(run.listMoves()).map(Run.Move::task).doesNotHaveDuplicates();
    assertThat(run.countLateWindows()).isZero();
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

  private static int findBestCount(int rate) {
    return IntStream.range(3, 20)
        .filter(
            count -> createFixedCluster(count, rate).runAtRate(120, rate).countLateWindows() == 0)
        .findFirst()
        .orElseThrow();
  }

  private static void assertNearBestCount(int rate, int settlingSeconds) {
    int bestCount = findBestCount(rate);
    var cluster = createFixedCluster(2 * bestCount, rate);
    cluster.policy = createPolicy(3, 36);

    Run run = cluster.runAtRate(600, rate);

    // Only the worker count may take time to settle: a scale-in must make no window late.
    assertThat(new Run(run.steps().subList(0, 120)).countLateWindows()).isZero();
    // This run is five times as long as those of the search.
    assertThat(run.countLateWindows()).isLessThanOrEqualTo(1);
    assertThat(run.skipSeconds(settlingSeconds).summarizeWorkerCounts().getMax())
        .isLessThanOrEqualTo((int) (1.15 * bestCount));
  }

  private static SyntheticCluster createFixedCluster(int workerCount, double rate) {
    var cluster =
        new SyntheticCluster(
            WORKLOAD, Platform.LOW_OVERHEAD.withNoise(0.5), workerCount, workerCount, 1);
    cluster.isSheddingEnabled = false;
    cluster.runAtRate(40, rate / 3);
    cluster.runAtRate(120, rate);
    return cluster;
  }
}

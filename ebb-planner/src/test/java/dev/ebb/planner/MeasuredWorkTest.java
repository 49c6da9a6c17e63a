package dev.ebb.planner;

import static dev.ebb.planner.synthetic.QueueingCluster.SHARD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.planner.synthetic.QueueingCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The worker count where the admitted rate does not show the work. */
class MeasuredWorkTest {
  private final QueueingCluster cluster = new QueueingCluster(2, 8);

  @ParameterizedTest
  @ValueSource(strings = {"correct", "constant", "random"})
  void addsWorkersWhileTasksAdmitLargeBatches(String timestamps) {
    var random = new Random(1);
    cluster.runSeconds(10);
    cluster.setLoad(0, 4_000, 500e-6);
    for (QueueingCluster.Shard shard : cluster.listShards(0)) {
      shard.unsentRecords = 20 * shard.rate;
      shard.toTimestampMs =
          switch (timestamps) {
            case "constant" -> _ -> 1_000;
            case "random" -> timeMs -> timeMs + random.nextInt(-3_600_000, 3_600_000);
            default -> timeMs -> timeMs;
          };
    }

    List<Plan> plans = cluster.runSeconds(150);

    assertThat(listCounts(plans.subList(10, 150))).allMatch(count -> count >= 3);
    assertThat(plans.subList(8, 150))
        .map(plan -> plan.explanation().inputRate())
        .allMatch(rate -> rate > 1_500);
    assertThat(cluster.sumRunnableSeconds()).isZero();
    assertThat(plans.getLast().workerCount()).isLessThanOrEqualTo(5);
  }

  @Test
  void keepsTheWorkersOfOneInputWhenABulkLoadOnAnotherEnds() {
    cluster.setLoad(0, 330, 4e-3);
    cluster.runSeconds(60);
    cluster.setLoad(1, 30_000, 2e-6);
    List<Plan> bulkPlans = cluster.runSeconds(25);
    cluster.setLoad(1, 0, 2e-6);

    assertThat(listCounts(bulkPlans)).allMatch(count -> count >= 2);
    assertThat(listCounts(cluster.runSeconds(60))).allMatch(count -> count >= 2 && count <= 4);
  }

  @Test
  void keepsTheWorkersForBurstsBetweenIdleSeconds() {
    cluster.setLoad(0, 3_000, 500e-6);
    cluster.listShards(0).forEach(shard -> shard.sendIntervalSeconds = 5);
    cluster.runSeconds(60);

    assertThat(listCounts(cluster.runSeconds(120))).allMatch(count -> count >= 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50})
  void sizesForTimersWhileTheInputIsIdle(int initialRate) {
    cluster.setLoad(0, initialRate, 10e-6);
    cluster.listShards(0).forEach(shard -> shard.timerSeconds = 1.3 / SHARD_COUNT);
    cluster.runSeconds(40);
    cluster.setLoad(0, 0, 10e-6);

    List<Plan> plans = cluster.runSeconds(200);

    assertThat(listCounts(plans)).allMatch(count -> count >= 2);
    assertThat(plans.getLast().workerCount()).isLessThanOrEqualTo(3);
    assertThat(cluster.sumRunnableSeconds()).isZero();

    cluster.listShards(0).forEach(shard -> shard.timerSeconds = 0);

    assertThat(cluster.runSeconds(90).getLast().workerCount()).isOne();
  }

  @ParameterizedTest
  @ValueSource(doubles = {1_560, 1_680})
  void measuresTheRateDespiteWrongTimestamps(double rate) {
    var random = new Random(1);
    cluster.setLoad(0, rate, 1e-3);
    cluster
        .listShards(0)
        .forEach(shard -> shard.toTimestampMs = timeMs -> timeMs + random.nextInt(3_600_000));
    cluster.runSeconds(60);

    assertThat(cluster.runSeconds(60))
        .allSatisfy(
            plan ->
                assertThat(plan.explanation().inputRate()).isCloseTo(rate, withinPercentage(5)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void addsNoWorkersForOneHotKey(boolean isTimer) {
    QueueingCluster.Shard shard = cluster.listShards(0).getFirst();
    shard.recordSeconds = 2e-3;
    shard.rate = isTimer ? 0 : 1_500;
    shard.timerSeconds = isTimer ? 3 : 0;

    assertThat(listCounts(cluster.runSeconds(120))).containsOnly(1);
  }

  /** Only other keys, which take 0.4 cores, get a second worker. */
  @ParameterizedTest
  @CsvSource({"1500, 0, 1", "1500, 200, 2", "6000, 0, 1", "6000, 200, 2"})
  void isolatesAKeyThatBecomesHotInLargeBatches(int hotRate, int otherRate, int maxCount) {
    cluster.setLoad(0, 200, 2e-3);
    cluster.runSeconds(60);
    cluster.setLoad(0, otherRate, 2e-3);
    cluster.listShards(0).getFirst().rate = hotRate;

    assertThat(listCounts(cluster.runSeconds(120))).allMatch(count -> count <= maxCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void addsNoWorkersForTasksThatCannotRun(boolean isStopped) {
    cluster.setLoad(0, 800, 500e-6);
    cluster.runSeconds(30);
    for (QueueingCluster.Shard shard : cluster.listShards(0).subList(0, SHARD_COUNT / 2)) {
      shard.isStopped = isStopped;
      shard.isWaitingForStore = !isStopped;
    }

    assertThat(listCounts(cluster.runSeconds(120))).containsOnly(1);
  }

  @Test
  void addsWorkersWhileOneTaskHasNoOwner() {
    cluster.setLoad(0, 800, 500e-6);
    cluster.runSeconds(30);
    cluster.listShards(1).getFirst().isAssignable = false;
    cluster.setLoad(0, 4_000, 500e-6);

    assertThat(cluster.runSeconds(10).getLast().workerCount()).isGreaterThanOrEqualTo(3);
  }

  /** The mean is 1.5 cores. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 5, 10, 20})
  void keepsOneCountForRegularBursts(int intervalSeconds) {
    cluster.setLoad(0, 3_000, 500e-6);
    cluster.listShards(0).forEach(shard -> shard.sendIntervalSeconds = intervalSeconds);
    cluster.runSeconds(100);

    List<Integer> counts = listCounts(cluster.runSeconds(500));

    assertThat(Set.copyOf(counts)).hasSizeLessThanOrEqualTo(2);
    assertThat(counts)
        .isSortedAccordingTo(Comparator.reverseOrder())
        .allMatch(count -> count >= 2 && count <= 6);
  }

  /** Windows fire together once a period, with 72 core-seconds of work. */
  @ParameterizedTest
  @ValueSource(ints = {60, 300})
  void hasTheWorkersReadyForTimersThatFireTogether(int periodSeconds) {
    var smallCluster = new QueueingCluster(1, 3);
    smallCluster.setLoad(0, 600, 20e-6);
    smallCluster.runSeconds(30);
    var remainingSeconds = new ArrayList<Double>();
    var idleCounts = new ArrayList<Integer>();

    for (int firing = 0; firing < 6; firing++) {
      smallCluster.listShards(0).forEach(shard -> shard.overdueTimerSeconds = 72.0 / SHARD_COUNT);
      smallCluster.runSeconds(30);
      remainingSeconds.add(smallCluster.sumRunnableSeconds());
      idleCounts.add(Collections.min(listCounts(smallCluster.runSeconds(periodSeconds - 30))));
    }

    // One firing shows that timers fire together, and two show their period.
    int unexpectedCount = periodSeconds == 60 ? 1 : 2;
    assertThat(remainingSeconds.subList(unexpectedCount, 6)).containsOnly(0.0);
    assertThat(idleCounts.getLast()).isEqualTo(periodSeconds == 60 ? 3 : 1);
  }

  /** All shards have the same rate, and the work is 1.3 cores. */
  @Test
  void separatesShardsWhoseRecordsAreCostly() {
    cluster.setLoad(0, 600, 0.6e-3);
    for (int costMs = 1; costMs <= 10; costMs++) {
      double recordSeconds = costMs / 1e3;
      cluster.listShards(0).subList(0, 2).forEach(shard -> shard.recordSeconds = recordSeconds);
      cluster.runSeconds(20);
    }
    cluster.runSeconds(90);

    List<Plan> plans = cluster.runSeconds(300);

    assertThat(plans).map(Plan::placement).containsOnly(plans.getFirst().placement());
    assertThat(listCounts(plans)).containsOnly(plans.getFirst().workerCount());
    assertThat(plans.getLast().workerCount()).isBetween(2, 3);
    assertThat(plans.getLast().explanation().workers())
        .allSatisfy(
            worker -> {
              assertThat(worker.speed()).isCloseTo(1, withinPercentage(10));
              assertThat(worker.observedLoad()).isLessThan(0.8);
            });
  }

  /** Three shards have 60% of the 1.9 cores of work, and other ones do every minute. */
  @Test
  void followsHotKeysThatShift() {
    cluster.setLoad(0, 3_800, 500e-6);
    cluster.runSeconds(90);

    for (int first : List.of(0, 6, 3, 9, 1)) {
      cluster.setLoad(0, 2_000, 500e-6);
      cluster.listShards(0).subList(first, first + 3).forEach(shard -> shard.rate = 760);
      cluster.runSeconds(35);

      assertThat(cluster.runSeconds(25))
          .allSatisfy(
              plan -> {
                assertThat(plan.workerCount()).isLessThanOrEqualTo(5);
                assertThat(sumRatesByWorker(plan).values()).allMatch(rate -> rate * 500e-6 < 0.85);
              });
    }
  }

  private Map<NodeId, Double> sumRatesByWorker(Plan plan) {
    return IntStream.range(0, SHARD_COUNT)
        .boxed()
        .collect(
            Collectors.toMap(
                shard -> plan.placement().get(new TaskId(0, shard)),
                shard -> cluster.listShards(0).get(shard).rate,
                Double::sum));
  }

  private static List<Integer> listCounts(List<Plan> plans) {
    return plans.stream().map(Plan::workerCount).toList();
  }
}

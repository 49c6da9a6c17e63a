package dev.ebb.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.CpuTime;
import dev.ebb.cluster.control.StateFootprint;
import dev.ebb.cluster.control.TaskProgress;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.trace.TraceReport;
import dev.ebb.planner.control.CostBasedPlanner;
import dev.ebb.planner.synthetic.Platform;
import dev.ebb.planner.synthetic.SyntheticCluster;
import dev.ebb.planner.synthetic.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The planner's contract in unusual contexts. */
class PlannerTest {
  private final Planner planner = new CostBasedPlanner(Workload.createLight(4).createDeployment());
  private final ScalingPolicy policy = SyntheticCluster.createPolicy(1, 4);

  @Test
  void requestsTheMinimumWhenThereAreNoWorkers() {
    Plan plan = planner.plan(0, new ClusterSnapshot(List.of(), 0, Map.of()), policy);

    assertThat(plan.workerCount()).isEqualTo(1);
    assertThat(plan.placement()).isEmpty();
  }

  @Test
  void emptiesADrainingWorker() {
    var workers = List.of(createSlot(1, true, true), createSlot(2, true, false));
    var snapshot = new ClusterSnapshot(workers, 0, Map.of(new TaskId(0, 0), new NodeId(1)));

    Plan plan = planner.plan(0, snapshot, policy);

    for (long nowNanos = 1_000_000_000; nowNanos < 10e9; nowNanos += 1_000_000_000) {
      plan = planner.plan(nowNanos, new ClusterSnapshot(workers, 0, plan.placement()), policy);
    }

    assertThat(plan.placement().values()).hasSize(10).containsOnly(new NodeId(2));
    assertThat(plan.workersToRelease()).isEmpty();
  }

  @Test
  void keepsWorkersThatAreNotReleasableAboveTheMaximum() {
    var workers =
        List.of(
            createSlot(1, false, false), createSlot(2, false, false), createSlot(3, true, false));

    Plan plan =
        planner.plan(
            0, new ClusterSnapshot(workers, 0, Map.of()), SyntheticCluster.createPolicy(1, 1));

    assertThat(plan.workerCount()).isEqualTo(2);
    assertThat(plan.workersToRelease()).containsExactly(new NodeId(3));
  }

  @ParameterizedTest
  @CsvSource({"20, 7", "200, 71", "300, 106", "5000, 200"})
  void derivesTheFlushIntervalFromTheLatencyLimit(int limitMs, int expectedFlushMs) {
    var limitedPolicy = new ScalingPolicy(1, 1, Duration.ofMillis(limitMs), Duration.ZERO);

    Plan plan = planner.plan(0, new ClusterSnapshot(List.of(), 0, Map.of()), limitedPolicy);

    assertThat(plan.flushInterval()).hasMillis(expectedFlushMs);
  }

  @Test
  void namesTheCpuIfMoreWorkersWouldRelieveAnEvenOverload() {
    var cluster = new SyntheticCluster(Workload.createHeavy(4), Platform.LOW_OVERHEAD, 3, 3, 1);
    cluster.runAtRate(30, 10_000);

    cluster.runAtRate(60, 100_000);

    Explanation explanation = cluster.getPlan().explanation();
    assertThat(explanation.bottleneck()).startsWith("the CPU of");
    // Only the first chain's 4 tasks are costly, and each can use one worker.
    assertThat(explanation.requiredWorkerCount()).isBetween(4, 6);
  }

  @Test
  void estimatesNothingBeforeItHasCosts() {
    assertThat(planner.estimateCapacity(1_000)).isEmpty();
  }

  @Test
  void rejectsAMaximumBelowTheMinimum() {
    assertThatThrownBy(() -> SyntheticCluster.createPolicy(3, 2))
        .hasMessageContaining("minWorkers=3 and maxWorkers=2");
  }

  @Test
  void limitsTheCapacityOfOneTaskToOneCore() {
    var workload = new Workload(List.of(new Workload.Chain(1, 500_000, 1 << 20, Map.of())), 0);
    var cluster = new SyntheticCluster(workload, Platform.LOW_OVERHEAD.withNoise(0), 1, 1, 1);
    cluster.workers.values().forEach(worker -> worker.coreCount = 4);
    cluster.runAtRate(120, 1200);
    assertThat(cluster.estimateCapacity(3500).sustainableRate()).isLessThanOrEqualTo(2000);
  }

  /** Each of the ten tasks has 0.9 of a disk in files, and {@code liveBytes} without garbage. */
  @ParameterizedTest
  @CsvSource({
    "1000000, 0, 1, records/s",
    "200000000, 0, 3, the disk of",
    "1000000, 30000000, 2, the index memory of"
  })
  void addsWorkersForLiveStateAndItsIndexes(
      long liveBytes, long indexBytes, int expectedCount, String expectedReason) {
    var footprint = new StateFootprint(liveBytes, indexBytes);
    var snapshot = new ClusterSnapshot(List.of(createSlot(1, false, false)), 0, Map.of());
    Plan plan = planner.plan(0, snapshot, policy);
    snapshot = new ClusterSnapshot(snapshot.workers(), 0, plan.placement());
    WorkerReport report = createReport(plan, new NodeId(1), footprint);

    for (long nowNanos = 1_000_000_000; nowNanos < 30e9; nowNanos += 1_000_000_000) {
      planner.observe(new NodeId(1), nowNanos, report);
      plan = planner.plan(nowNanos, snapshot, policy);
    }

    assertThat(plan.workerCount()).isEqualTo(expectedCount);
    assertThat(plan.reason()).contains(expectedReason);
  }

  /** Node 1 has started on a full disk, and its slot keeps that size after space has been freed. */
  @Test
  void needsNoMoreWorkersForANodeThatStartedOnAFullDisk() {
    var workers =
        List.of(
            new WorkerSlot(new NodeId(1), 1 << 30, /* diskBytes= */ 1 << 20, false, false),
            createSlot(2, true, false));
    ScalingPolicy twoOrMore = SyntheticCluster.createPolicy(2, 5);
    Plan plan = planner.plan(0, new ClusterSnapshot(workers, 0, Map.of()), twoOrMore);

    for (long nowNanos = 1_000_000_000; nowNanos < 30e9; nowNanos += 1_000_000_000) {
      for (WorkerSlot worker : workers) {
        WorkerReport report = createReport(plan, worker.node(), new StateFootprint(10_000_000, 0));
        planner.observe(worker.node(), nowNanos, report);
      }
      plan = planner.plan(nowNanos, new ClusterSnapshot(workers, 0, plan.placement()), twoOrMore);
    }

    assertThat(plan.reason()).doesNotContain("the state needs");
    assertThat(plan.workerCount()).isEqualTo(2);
  }

  private static WorkerReport createReport(Plan plan, NodeId node, StateFootprint footprint) {
    List<TaskReport> tasks =
        plan.placement().keySet().stream()
            .filter(task -> node.equals(plan.placement().get(task)))
            .map(
                task ->
                    new TaskReport(
                        task,
                        TaskReport.Phase.RUNNING,
                        "",
                        0,
                        0,
                        0,
                        0,
                        0,
                        List.of(),
                        0,
                        1_000_000_000,
                        0,
                        false,
                        0,
                        TaskProgress.EMPTY,
                        footprint))
            .toList();
    return new WorkerReport(
        1_000_000_000,
        1,
        0,
        0,
        CpuTime.ofLoop(0),
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        List.of(),
        List.of(),
        tasks,
        TraceReport.EMPTY);
  }

  private static WorkerSlot createSlot(int id, boolean isReleasable, boolean isDraining) {
    return new WorkerSlot(new NodeId(id), 1 << 30, 1 << 30, isReleasable, isDraining);
  }
}

package dev.ebb.benchmarks.baselines;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.CpuTime;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.trace.TraceReport;
import dev.ebb.planner.ClusterSnapshot;
import dev.ebb.planner.Plan;
import dev.ebb.planner.Planner;
import dev.ebb.planner.ScalingPolicy;
import dev.ebb.planner.WorkerSlot;
import dev.ebb.planner.control.CostBasedPlanner;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A closed loop in which plans take effect at once, and all time goes to execution. */
class SelectablePlannerTest {
  private static final int POOL_SIZE = 10;
  private static final int SHARD_COUNT = 48;
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final long TASK_RATE = 1_000;

  /** The two chains take 3.84 cores in all. */
  private static final List<Long> RECORD_NANOS = List.of(20_000L, 60_000L);

  private static final NodeId SLOW_WORKER = new NodeId(1);
  private static final Deployment DEPLOYMENT =
      Deployment.ofChains(
          "test",
          List.of(
              new Deployment.ChainDescriptor(List.of("first"), SHARD_COUNT, true, List.of(1)),
              new Deployment.ChainDescriptor(List.of("second"), SHARD_COUNT, false, List.of())));

  private Selection selection = new Selection("1", "even", POOL_SIZE, 0, 0);
  private final Planner planner = new SelectablePlanner(DEPLOYMENT, () -> selection);
  private final SortedSet<NodeId> workers = new TreeSet<>(List.of(SLOW_WORKER));
  private Map<TaskId, NodeId> placement = Map.of();
  private final Set<NodeId> failedWorkers = new HashSet<>();
  private long nowNanos;

  @BeforeEach
  void warmUpPool() {
    runSeconds(30);
  }

  @ParameterizedTest
  @ValueSource(strings = {"even", "balanced", "aligned", "staged"})
  void balancesAFixedCountOnTheFastestWorkers(String strategy) {
    selection = new Selection("2", strategy, 6, 0, 0);
    runSeconds(3);

    assertThat(workers).hasSize(6).doesNotContain(SLOW_WORKER);
    assertThat(placement).hasSize(2 * SHARD_COUNT);
    assertThat(workers)
        .allSatisfy(
            worker -> assertThat(createReport(worker).busyNanos() / 1e9).isBetween(0.55, 0.73));
  }

  @Test
  void replacesAFailedWorker() {
    selection = new Selection("2", "balanced", 6, 0, 0);
    runSeconds(3);

    failedWorkers.add(workers.removeFirst());
    runSeconds(30);

    assertThat(workers).hasSize(6).containsAll(placement.values());
  }

  @Test
  void twoSwapsMoveEveryTaskOnce() {
    selection = new Selection("2", "even", 8, 0, 0);
    runSeconds(3);
    Map<TaskId, NodeId> initial = placement;
    selection = new Selection("3", "swap-even", 8, 0, 0);
    runSeconds(4); // One plan for each round of a swap.
    Map<TaskId, NodeId> halfway = placement;
    selection = new Selection("4", "swap-odd", 8, 0, 0);
    runSeconds(4);

    assertThat(placement)
        .allSatisfy((task, owner) -> assertThat(owner).isNotEqualTo(initial.get(task)));
    assertThat(halfway.entrySet()).filteredOn(initial.entrySet()::contains).hasSize(SHARD_COUNT);
  }

  @Test
  void stagedPlacementMixesChainsOnOneWorkerAtMost() {
    selection = new Selection("2", "staged", 6, 0, 0);
    runSeconds(3);

    assertThat(
            placement.entrySet().stream()
                .map(entry -> Map.entry(entry.getKey().chain(), entry.getValue()))
                .distinct())
        .hasSizeLessThanOrEqualTo(7);
  }

  @ParameterizedTest
  @CsvSource({"cpu-threshold, 6", "ds2, 6", "clasp, 5"})
  void settlesAtTheCountOfItsRule(String name, int expectedCount) {
    selection = new Selection("2", name, 0, 0, 0);
    runSeconds(120);

    assertThat(workers).hasSize(expectedCount);
    assertThat(placement).hasSize(2 * SHARD_COUNT);
    assertThat(workers).containsAll(placement.values());
  }

  @Test
  void replayGivesTheRecordedPlansAgain(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("recording");
    var recorder = new RecordingPlanner(new CostBasedPlanner(DEPLOYMENT), DEPLOYMENT, file);
    var slots = List.of(new WorkerSlot(SLOW_WORKER, 1 << 30, 1 << 30, false, false));
    var policy = new ScalingPolicy(1, POOL_SIZE, Duration.ofMillis(300), Duration.ZERO);
    var plans = new ArrayList<Plan>();
    for (; plans.size() < 10; nowNanos += SECOND_NANOS) {
      recorder.observe(SLOW_WORKER, nowNanos, createReport(SLOW_WORKER));
      plans.add(recorder.plan(nowNanos, new ClusterSnapshot(slots, 0, placement), policy));
      placement = plans.getLast().placement();
    }

    var replayedPlans = new ArrayList<Plan>();
    Replay.replayFile(file, (_, plan) -> replayedPlans.add(plan));

    assertThat(plans.getLast().explanation().inputRate()).isPositive();
    assertThat(replayedPlans).isEqualTo(plans);
  }

  private void runSeconds(int seconds) {
    var policy = new ScalingPolicy(1, POOL_SIZE, Duration.ofMillis(300), Duration.ZERO);
    for (int second = 0; second < seconds; second++) {
      nowNanos += SECOND_NANOS;
      workers.forEach(worker -> planner.observe(worker, nowNanos, createReport(worker)));
      List<WorkerSlot> slots =
          workers.stream()
              .map(worker -> new WorkerSlot(worker, 1L << 30, 1L << 40, true, false))
              .toList();
      Plan plan = planner.plan(nowNanos, new ClusterSnapshot(slots, 0, placement), policy);
      placement = plan.placement();
      plan.workersToRelease().forEach(workers::remove);
      for (int id = 1; id <= POOL_SIZE && workers.size() < plan.workerCount(); id++) {
        workers.add(new NodeId(id));
        workers.removeAll(failedWorkers);
      }
    }
  }

  private WorkerReport createReport(NodeId worker) {
    List<TaskReport> tasks =
        DEPLOYMENT.listTasks().stream()
            .filter(task -> worker.equals(placement.get(task)))
            .map(task -> createTaskReport(task, worker.equals(SLOW_WORKER) ? 2 : 1))
            .toList();
    long busyNanos = tasks.stream().mapToLong(TaskReport::executionNanos).sum();
    return new WorkerReport(
        SECOND_NANOS,
        1,
        busyNanos,
        0,
        CpuTime.ofLoop(busyNanos),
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

  private static TaskReport createTaskReport(TaskId task, int slowdown) {
    long sourceRate = task.chain() == 0 ? TASK_RATE : 0;
    long executionNanos = slowdown * TASK_RATE * RECORD_NANOS.get(task.chain());
    return new TaskReport(
        task,
        TaskReport.Phase.RUNNING,
        "",
        sourceRate,
        0,
        TASK_RATE,
        0,
        executionNanos,
        List.of(0L, sourceRate),
        0,
        0,
        0,
        false,
        0);
  }
}

package dev.ebb.planner.estimate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.CpuTime;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.trace.TraceReport;
import dev.ebb.planner.ClusterSnapshot;
import dev.ebb.planner.RateHistory;
import dev.ebb.planner.WorkerSlot;
import dev.ebb.planner.model.Placement;
import dev.ebb.planner.synthetic.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the estimator learns from four workers, each with five tasks of one chain. */
class EstimatorTest {
  private static final int WORKER_COUNT = 4;
  private static final int TASKS_PER_WORKER = 5;
  private static final int RECORDS_PER_TASK = 1_000;
  private static final double RECORD_NANOS = 50_000;
  private static final Duration FLUSH_INTERVAL = Duration.ofMillis(100);

  private final Estimator estimator =
      new Estimator(
          new Workload(
                  List.of(
                      new Workload.Chain(
                          WORKER_COUNT * TASKS_PER_WORKER, RECORD_NANOS, 0, Map.of())),
                  0)
              .createDeployment(),
          Set.of(),
          Map.of());

  private Map<TaskId, NodeId> migrations = Map.of();
  private IntToDoubleFunction backlogRecords = _ -> 0;
  private long nowNanos;

  /** One report in ten of a task includes a stall, as on a shared VM. */
  @Test
  void measuresASlowMachineAfterMinutesOfNoise() {
    var random = new Random(1);
    IntToDoubleFunction noise = _ -> random.nextInt(10) == 0 ? 2.5 : 1;
    runSeconds(900, noise);

    Placement placement =
        runSeconds(180, shard -> noise.applyAsDouble(shard) * (shard < TASKS_PER_WORKER ? 2 : 1));

    assertThat(placement.findBin(new NodeId(0)).getMachine().speed()).isLessThan(0.65);
  }

  @Test
  void hardlyLearnsTheCostOfARecordFromTheTargetsOfMoves() {
    runSeconds(60, _ -> 1);
    migrations = Map.of(new TaskId(0, 19), new NodeId(0));

    Placement placement = runSeconds(6, shard -> shard < TASKS_PER_WORKER ? 3.5 : 1);

    assertThat(placement.getModel().getCosts().executionNanos().getFirst())
        .isCloseTo(RECORD_NANOS, withinPercentage(30));
  }

  @Test
  void sizesALaggingTaskByItsBacklog() {
    backlogRecords = shard -> shard == 0 ? 20 * RECORDS_PER_TASK : 0;

    Placement placement = runSeconds(60, _ -> 1);

    assertThat(placement.getTasks().get(0).share())
        .isCloseTo(2 * placement.getTasks().get(1).share(), withinPercentage(10));
  }

  /** Runs with each shard's time per record, relative to {@link #RECORD_NANOS}. */
  private Placement runSeconds(int seconds, IntToDoubleFunction slowdown) {
    ClusterSnapshot snapshot = createSnapshot();
    for (int second = 0; second < seconds; second++) {
      nowNanos += 1_000_000_000;
      var observations = new ArrayList<Observation>();
      for (int worker = 0; worker < WORKER_COUNT; worker++) {
        observations.add(
            Observation.of(new NodeId(worker), nowNanos, createReport(worker, slowdown)));
      }
      estimator.addObservations(observations, 1, snapshot, FLUSH_INTERVAL, Duration.ofMillis(300));
    }
    return estimator.createEstimate(nowNanos, snapshot, FLUSH_INTERVAL).placement();
  }

  private ClusterSnapshot createSnapshot() {
    var owners = new HashMap<TaskId, NodeId>();
    for (int shard = 0; shard < WORKER_COUNT * TASKS_PER_WORKER; shard++) {
      owners.put(new TaskId(0, shard), new NodeId(shard / TASKS_PER_WORKER));
    }
    List<WorkerSlot> slots =
        IntStream.range(0, WORKER_COUNT)
            .mapToObj(id -> new WorkerSlot(new NodeId(id), 1L << 30, 1L << 30, true, false))
            .toList();
    return new ClusterSnapshot(slots, 0, owners, migrations, Map.of(), RateHistory.EMPTY, Map.of());
  }

  /** A worker with a backlog is saturated. */
  private WorkerReport createReport(int worker, IntToDoubleFunction slowdown) {
    List<TaskReport> tasks =
        IntStream.range(worker * TASKS_PER_WORKER, (worker + 1) * TASKS_PER_WORKER)
            .mapToObj(shard -> createTaskReport(shard, slowdown.applyAsDouble(shard)))
            .toList();
    long busyNanos = tasks.stream().mapToLong(TaskReport::executionNanos).sum();
    boolean isSaturated = tasks.stream().anyMatch(task -> task.backlogRecords() > 0);
    return new WorkerReport(
        1_000_000_000,
        1,
        busyNanos,
        isSaturated ? 1_000_000_000 : 0,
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

  private TaskReport createTaskReport(int shard, double slowdown) {
    return new TaskReport(
        new TaskId(0, shard),
        TaskReport.Phase.RUNNING,
        "",
        RECORDS_PER_TASK,
        nowNanos / 1_000_000,
        RECORDS_PER_TASK,
        0,
        Math.round(RECORDS_PER_TASK * RECORD_NANOS * slowdown),
        List.of(),
        Math.round(backlogRecords.applyAsDouble(shard)),
        0,
        0,
        false,
        0);
  }
}

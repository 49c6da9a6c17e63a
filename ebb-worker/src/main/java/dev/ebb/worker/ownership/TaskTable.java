package dev.ebb.worker.ownership;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.Outcome;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.Command.AdvanceOpenRanges.TaskEpoch;
import dev.ebb.log.recovery.RecoveryConnections;
import dev.ebb.worker.input.ArrivingTasks;
import dev.ebb.worker.task.Task;
import dev.ebb.worker.task.TaskTicks;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tasks of one worker. It follows the routes: it drops a task whose epoch has passed, and
 * recovers one that is routed here and absent.
 */
public final class TaskTable implements AutoCloseable {
  /** By then, a suspected worker has been replaced or has answered. */
  private static final Duration SPECULATION_TIMEOUT = Duration.ofSeconds(3);

  private static final long RANGE_ADVANCE_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

  /** With more tasks, the nearly idle ones take turns at being measured. */
  private static final int MEASURED_TASKS_PER_REPORT = 128;

  private static final int MAX_REPORT_PERIOD = 8;

  private final WorkerServices worker;
  private final RecoveryReads logReads;
  private final Map<TaskId, OwnedTask> tasks = new LinkedHashMap<>();
  private final Map<TaskId, TaskRecovery> recoveries = new LinkedHashMap<>();
  private final Map<TaskId, TaskRecovery> speculativeRecoveries = new LinkedHashMap<>();
  private final Set<TaskId> tasksAwaitingOutcome = new HashSet<>();
  private final ArrivingTasks arrivals;
  private final TaskTicks ticks;
  private final CheckpointScheduler checkpoints;
  private Promotion.Source standbys = _ -> null;
  private long rangeAdvanceNanos;
  private long reportCount;
  private boolean isAdvancingRanges;
  private boolean isClosed;

  public TaskTable(WorkerServices worker, Duration checkpointInterval) {
    this.worker = worker;
    logReads =
        new RecoveryReads(RecoveryConnections.createBounded(worker.loop(), worker.network()));
    arrivals = new ArrivingTasks(worker.loop());
    ticks = new TaskTicks(worker.resources());
    checkpoints = new CheckpointScheduler(worker, checkpointInterval, tasks::containsKey);
    rangeAdvanceNanos = worker.loop().getNanoTime();
  }

  public void setStandbys(Promotion.Source standbys) {
    this.standbys = standbys;
  }

  public @Nullable OwnedTask getOwnedTask(TaskId id) {
    return tasks.get(id);
  }

  public @Nullable Task getTask(TaskId id) {
    OwnedTask owned = tasks.get(id);
    return owned == null ? null : owned.getTask();
  }

  public ArrivingTasks getArrivals() {
    return arrivals;
  }

  CheckpointScheduler getCheckpoints() {
    return checkpoints;
  }

  /** Includes the tasks that replay speculatively. */
  public List<Task> listTasks() {
    var all = new LinkedHashSet<Task>();
    tasks.values().forEach(owned -> all.add(owned.getTask()));
    Stream.concat(recoveries.values().stream(), speculativeRecoveries.values().stream())
        .forEach(recovery -> recovery.findTask().ifPresent(all::add));
    return List.copyOf(all);
  }

  /** Returns the longest time that a running task's block has waited for the CPU. */
  public Duration getQueueDelay() {
    return ticks.findQueueDelay(worker.loop().getWallTimeMs());
  }

  public boolean hasTaskOfChain(int chain) {
    return tasks.keySet().stream().anyMatch(task -> task.chain() == chain);
  }

  public boolean isEmpty() {
    return tasks.isEmpty();
  }

  /** Returns whether this worker neither has the task nor is in the course of acquiring it. */
  public boolean isAbsent(TaskId id) {
    return !tasks.containsKey(id)
        && !recoveries.containsKey(id)
        && !tasksAwaitingOutcome.contains(id);
  }

  public boolean isRecovering(TaskId id) {
    TaskRecovery recovery = recoveries.get(id);
    return recovery != null && !recovery.isServing();
  }

  private void add(OwnedTask owned) {
    tasks.put(owned.getTask().getId(), owned);
    ticks.addTask(owned.getTask());
    checkpoints.addTask(owned);
  }

  /**
   * Submits a command that gives this worker the task's next epoch. The new route arrives before
   * the outcome, so routes are ignored until {@code callback} has acted on the outcome.
   */
  public void claimNextEpoch(TaskId id, Command command, Consumer<Outcome> callback) {
    cancelSpeculation(id);
    tasksAwaitingOutcome.add(id);
    worker
        .loop()
        .whenSucceeded(
            worker.control().submit(command),
            outcome -> {
              tasksAwaitingOutcome.remove(id);
              if (!isClosed) {
                callback.accept(outcome);
                reconcile(id);
              }
            });
  }

  /**
   * Gives a task whose recovery waits to {@code target}, which recovers it from the same checkpoint
   * and ranges. It does nothing for any other task.
   */
  public void transferWaitingTask(TaskId id, int epoch, Incarnation target) {
    TaskRecovery recovery = recoveries.get(id);
    if (recovery != null && recovery.getRoute().epoch() == epoch && recovery.isWaitingUnlogged()) {
      dropTask(id);
      claimNextEpoch(id, new Command.TransferTask(id, epoch, target, 0, 0), _ -> {});
    }
  }

  public boolean isSpeculative(TaskId id) {
    return speculativeRecoveries.containsKey(id);
  }

  /** Starts to recover a task that this worker will probably own in {@code epoch}. */
  public void prepareRecovery(TaskId id, int epoch) {
    if (isClosed || !isAbsent(id) || speculativeRecoveries.containsKey(id)) {
      return;
    }
    TaskRecovery recovery = createRecovery(new Route(id, epoch, worker.getIncarnation()));
    speculativeRecoveries.put(id, recovery);
    recovery.startSpeculation();
    worker
        .loop()
        .schedule(
            SPECULATION_TIMEOUT,
            () -> {
              if (speculativeRecoveries.remove(id, recovery)) {
                recovery.close();
              }
            });
  }

  /** Brings one task in line with its route. */
  public void reconcile(TaskId id) {
    Route route = worker.control().getRoute(id);
    if (isClosed || route == null || tasksAwaitingOutcome.contains(id)) {
      return;
    }
    OwnedTask owned = tasks.get(id);
    if (owned != null && owned.getEpoch() < route.epoch()) {
      dropTask(id);
    }
    if (route.owner().equals(worker.getIncarnation()) && isAbsent(id)) {
      startRecovery(route);
    }
  }

  /** Prepares the tasks for a group commit, and starts a checkpoint if one is due. */
  public void onMembersChanged() {
    checkpoints.onMembersChanged();
  }

  public void tick() {
    worker.resources().limits().setTaskCount(tasks.size());
    ticks.tick(worker.loop().getWallTimeMs());
    long nowNanos = worker.loop().getNanoTime();
    checkpoints.tick(nowNanos);
    if (!isAdvancingRanges && nowNanos - rangeAdvanceNanos >= RANGE_ADVANCE_INTERVAL_NANOS) {
      rangeAdvanceNanos = nowNanos;
      advanceOpenRanges();
    }
  }

  public List<TaskReport> takeReports() {
    var reports = new LinkedHashMap<TaskId, TaskReport>();
    int period = Math.clamp(tasks.size() / MEASURED_TASKS_PER_REPORT, 1, MAX_REPORT_PERIOD);
    reportCount++;
    tasks.forEach(
        (id, owned) ->
            reports.put(
                id,
                owned
                    .getTask()
                    .getReporter()
                    .takeReport((reportCount + id.shard()) % period != 0)));
    List<TaskId> backpressuredTasks =
        reports.values().stream()
            .filter(TaskReport::isBackpressured)
            .map(TaskReport::task)
            .toList();
    List<Long> noRecords =
        Collections.nCopies(worker.pipeline().versions().getLayout().chains().size(), 0L);
    recoveries.forEach(
        (id, recovery) -> {
          TaskReport report = reports.get(id);
          if (recovery.isReading()
              && (report == null || report.phase() == TaskReport.Phase.RECOVERING)) {
            long stateBytes = report == null ? 0 : report.stateBytes();
            reports.put(
                id,
                new TaskReport(
                    id,
                    recovery.isStoppedByCrashes()
                        ? TaskReport.Phase.STOPPED
                        : TaskReport.Phase.RECOVERING,
                    recovery.describeProgress(),
                    0,
                    0,
                    0,
                    0,
                    0,
                    noRecords,
                    0,
                    stateBytes,
                    0,
                    false,
                    0));
          }
        });
    backpressuredTasks.forEach(
        id ->
            reports.computeIfPresent(
                id,
                (_, report) ->
                    report.phase() == TaskReport.Phase.RECOVERING && report.detail().isEmpty()
                        ? report.withDetail("its replay waits until later tasks accept its outputs")
                        : report));
    reports.replaceAll(
        (id, report) ->
            worker.stateEngine().describeLostObject(id).map(report::withDetail).orElse(report));
    return List.copyOf(reports.values());
  }

  @Override
  public void close() {
    isClosed = true;
    arrivals.close();
    recoveries.values().forEach(TaskRecovery::close);
    speculativeRecoveries.values().forEach(TaskRecovery::close);
    List<OwnedTask> closing = List.copyOf(tasks.values());
    tasks.clear();
    closing.forEach(OwnedTask::close);
  }

  /** A waiting task takes no checkpoint, and would otherwise prevent the log's truncation. */
  private void advanceOpenRanges() {
    long logIndex = worker.resources().groupCommit().getNextIndex();
    List<TaskEpoch> waitingTasks =
        recoveries.values().stream()
            .filter(TaskRecovery::isWaitingUnlogged)
            .map(TaskRecovery::getRoute)
            .map(route -> new TaskEpoch(route.task(), route.epoch()))
            .toList();
    if (waitingTasks.isEmpty()) {
      return;
    }
    isAdvancingRanges = true;
    var command = new Command.AdvanceOpenRanges(worker.getIncarnation(), waitingTasks, logIndex);
    worker.loop().whenSucceeded(worker.control().submit(command), _ -> isAdvancingRanges = false);
  }

  private void dropTask(TaskId id) {
    OwnedTask owned = tasks.remove(id);
    endRecovery(id);
    if (owned != null) {
      owned.close();
    }
  }

  private void startRecovery(Route route) {
    TaskRecovery recovery = speculativeRecoveries.get(route.task());
    if (recovery != null && recovery.getRoute().equals(route)) {
      speculativeRecoveries.remove(route.task());
    } else {
      cancelSpeculation(route.task());
      recovery = createRecovery(route);
    }
    recoveries.put(route.task(), recovery);
    recovery.start();
  }

  private void cancelSpeculation(TaskId id) {
    TaskRecovery recovery = speculativeRecoveries.remove(id);
    if (recovery != null) {
      recovery.close();
    }
  }

  private TaskRecovery createRecovery(Route route) {
    return new TaskRecovery(
        route,
        worker,
        logReads,
        standbys,
        new TaskRecovery.Listener() {
          @Override
          public void onLoaded(OwnedTask task) {
            add(task);
          }

          @Override
          public void onSpeculationFailed() {
            endRecovery(route.task());
            reconcile(route.task());
          }

          @Override
          public void onRecovered(TaskId task) {
            endRecovery(task);
          }
        });
  }

  private void endRecovery(TaskId id) {
    TaskRecovery recovery = recoveries.remove(id);
    if (recovery != null) {
      recovery.close();
    }
  }
}

package dev.ebb.coordinator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.control.ControlMessage.AssignStandbys;
import dev.ebb.cluster.control.ControlMessage.Migrate;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.coordinator.state.ClusterState;
import dev.ebb.planner.Plan;
import dev.ebb.planner.schedule.ArrivalLimits;
import dev.ebb.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The leader's scheduling of moves and seeds, for workers whose every answer a test gives. */
final class SchedulingCluster {
  final ClusterState state = new ClusterState();
  final Simulation simulation = new Simulation(1);
  final MigrationScheduler migrations;
  final StandbyPlacement standbys;
  final LoadShedder shedder;

  /** The moves in progress. */
  final List<Migrate> requests = new ArrayList<>();

  /** The holder of each seed in progress. */
  final SortedMap<TaskId, Incarnation> seeds = new TreeMap<>();

  final Set<Incarnation> saturatedWorkers = new HashSet<>();
  final Set<Incarnation> warmingWorkers = new HashSet<>();
  double workerLoad = 0.5;
  boolean keepsStandbys;
  Duration commitDelay = Duration.ZERO;

  private final Reports reports = new Reports();
  private final ArrivalLimits limits;
  private final List<Incarnation> workers = new ArrayList<>();
  private final Map<TaskId, TaskReport> taskReports = new HashMap<>();
  private final Map<TaskId, Incarnation> holders = new HashMap<>();
  private final Map<TaskId, NodeId> placement = new HashMap<>();

  SchedulingCluster(int taskCount) {
    state.apply(new Command.Deploy("cluster", Fixtures.createDeployment(taskCount)));
    EventLoop loop = simulation.addMachine("leader").getLoop();
    limits = MigrationScheduler.createLimits(loop, state);
    standbys = new StandbyPlacement(loop, state, reports, limits, this::recordMessage);
    migrations =
        new MigrationScheduler(
            loop, state, reports, limits, standbys, this::recordMessage, () -> commitDelay);
    shedder = new LoadShedder(loop, state.getOwnerships(), reports, standbys, migrations);
  }

  /** Creates settled workers that each have {@code tasksPerWorker} equal tasks. */
  static SchedulingCluster createSettled(
      int workerCount, int tasksPerWorker, double taskLoad, long cachedBytes) {
    var cluster = new SchedulingCluster(workerCount * tasksPerWorker);
    for (int index = 0; index < workerCount; index++) {
      cluster.addWorker(
          IntStream.range(index * tasksPerWorker, (index + 1) * tasksPerWorker)
              .mapToObj(shard -> Fixtures.createTaskReport(shard, taskLoad, cachedBytes))
              .toArray(TaskReport[]::new));
    }
    cluster.runSeconds(60);
    return cluster;
  }

  Incarnation addWorker(TaskReport... tasks) {
    var worker = new Incarnation(new NodeId(workers.size() + 1), 10);
    workers.add(worker);
    state.apply(
        new Command.Join(
            Fixtures.createDescriptor(worker, new Address("host", 1), false), 0, false));
    for (TaskReport task : tasks) {
      taskReports.put(task.task(), task);
      state.apply(new Command.AssignTask(task.task(), 0, worker));
    }
    limits.recordRoutes(listRoutes(worker));
    return worker;
  }

  Incarnation getWorker(int index) {
    return workers.get(index);
  }

  List<Route> listRoutes(Incarnation owner) {
    return state.getOwnerships().listLiveRoutes().stream()
        .filter(route -> route.owner().equals(owner))
        .toList();
  }

  void planMove(TaskId task, Incarnation target) {
    placement.put(task, target.node());
  }

  /** In each second, every worker reports, and the leader adopts a plan. */
  void runSeconds(int secondCount) {
    for (int second = 0; second < secondCount; second++) {
      simulation.runFor(Duration.ofSeconds(1));
      workers.forEach(this::sendReport);
      migrations.updateLimits();
      if (keepsStandbys) {
        var plan = new Plan(workers.size(), placement, List.of(), Duration.ZERO, "", null);
        standbys.assignStandbys(plan, migrations::findTarget);
      }
      migrations.adoptPlacement(placement);
      migrations.startMigrations();
    }
  }

  /** Ends the moves in progress, whose sources become the holders. */
  void finishMoves() {
    for (Migrate request : List.copyOf(requests)) {
      TaskId task = request.task();
      Incarnation source = requireNonNull(state.getOwnerships().getRecord(task)).owner();
      var transfer = new Command.TransferTask(task, request.epoch(), request.target(), 0, 0);
      assertThat(state.apply(transfer).isAccepted()).isTrue();
      holders.put(task, source);
      seeds.remove(task);
      reports.recordMigration(task, request.target());
      limits.recordRoutes(listRoutes(request.target()));
    }
    requests.clear();
    reportStandbys();
    migrations.startMigrations();
  }

  /** Fails the moves in progress, and plans them no more. */
  void abortMoves() {
    List<Migrate> aborted = List.copyOf(requests);
    requests.clear();
    aborted.forEach(request -> placement.remove(request.task()));
    migrations.adoptPlacement(Map.of());
    aborted.forEach(
        request ->
            migrations.recordAbort(
                new ControlMessage.MigrationAborted(
                    request.task(), request.attemptId(), "timeout")));
  }

  void finishSeeds() {
    holders.putAll(seeds);
    seeds.clear();
    reportStandbys();
  }

  /** Runs until every task has a ready standby. */
  void seedStandbys() {
    keepsStandbys = true;
    while (holders.size() < taskReports.size()) {
      runSeconds(1);
      finishSeeds();
    }
  }

  private void reportStandbys() {
    for (Incarnation worker : workers) {
      standbys.recordReadyStandbys(
          worker,
          state.getOwnerships().listLiveRoutes().stream()
              .filter(route -> worker.equals(holders.get(route.task())))
              .toList());
    }
  }

  private void sendReport(Incarnation worker) {
    WorkerReport report =
        warmingWorkers.contains(worker)
            ? WorkerReport.createEmpty(1)
            : Fixtures.createWorkerReport(
                saturatedWorkers.contains(worker) ? 1 : workerLoad,
                listRoutes(worker).stream()
                    .map(route -> taskReports.get(route.task()))
                    .toArray(TaskReport[]::new));
    reports.add(worker, report);
    limits.recordReport(worker, report);
  }

  private void recordMessage(Incarnation recipient, ControlMessage message) {
    if (message instanceof Migrate request) {
      requests.add(request);
    } else if (message instanceof AssignStandbys(var workersByTask)) {
      workersByTask.forEach(
          (task, holder) -> {
            if (!holder.equals(holders.get(task))) {
              holders.remove(task);
              seeds.put(task, holder);
            }
          });
    }
  }
}

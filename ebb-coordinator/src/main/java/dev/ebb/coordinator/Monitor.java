package dev.ebb.coordinator;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.BilledUsage;
import dev.ebb.cluster.control.Counters;
import dev.ebb.cluster.control.ErrorTypes;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.TaskReport.Phase;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.MonitoredObjectStore;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.Deployment.ChainDescriptor;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.Ownership;
import dev.ebb.coordinator.diagnosis.Diagnosis;
import dev.ebb.coordinator.diagnosis.Diagnostician;
import dev.ebb.coordinator.latency.LateWindow;
import dev.ebb.coordinator.latency.LateWindows;
import dev.ebb.coordinator.state.ClusterState;
import dev.ebb.coordinator.timeline.Event;
import dev.ebb.coordinator.timeline.EventRecorder;
import dev.ebb.coordinator.timeline.History;
import dev.ebb.coordinator.timeline.ObservedFailures;
import dev.ebb.coordinator.timeline.Timeline;
import dev.ebb.planner.Plan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns the reports that one leader receives into a {@link ClusterOverview} and a history. */
final class Monitor {
  static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final ClusterState state;
  private final Reports reports;
  private final MigrationScheduler migrations;
  private final Duration latencyLimit;
  private final LateWindows lateWindows;
  private final MonitoredObjectStore objectStore;
  private final Timeline timeline;
  private final EventRecorder events;
  private final Sampler sampler;
  private final Diagnostician diagnostician;
  private final long startMs;

  /** The nodes that were allocated again under the id of a fenced member, and have not joined. */
  private final Set<NodeId> startingNodes = new HashSet<>();

  private final Map<TaskId, List<Counters.Count>> countsByTask = new TreeMap<>();

  /** Kept while a task has no report, so that a chain's count does not fall in a migration. */
  private final Map<TaskId, Long> deadLetterCounts = new HashMap<>();

  private long inputRecords;
  private @Nullable String storeProblem;

  private record Measurement(TaskReport report, long intervalNanos) {}

  Monitor(
      CoordinatorEnvironment environment,
      ClusterState state,
      Reports reports,
      MigrationScheduler migrations,
      Function<Incarnation, Optional<String>> fencingReasons,
      CoordinatorConfig config) {
    loop = environment.loop();
    startMs = loop.getWallTimeMs();
    this.state = state;
    this.reports = reports;
    this.migrations = migrations;
    latencyLimit = config.latencyLimit();
    objectStore = new MonitoredObjectStore(environment.objectStore());
    timeline = new Timeline(loop, objectStore, config.prices());
    events = new EventRecorder(loop, state, timeline, fencingReasons);
    sampler = new Sampler(loop, state.getMembership(), config.minWorkers());
    diagnostician = new Diagnostician(latencyLimit);
    lateWindows = new LateWindows(latencyLimit, loop.getWallTimeMs());
  }

  List<LateWindow> listLateWindows() {
    return lateWindows.listWindows();
  }

  Diagnosis createDiagnosis(boolean includesKeys) {
    return diagnostician.createDiagnosis(
        Objects.requireNonNull(state.getDeployment()).chains(),
        sumCounters(),
        includesKeys,
        loop.getWallTimeMs());
  }

  boolean isStarting(NodeId node) {
    return startingNodes.contains(node) && state.getMembership().getAllocatedNodes().contains(node);
  }

  /** The history is written even while the workers are idle, so it notices every outage. */
  Optional<String> describeWait() {
    return Optional.ofNullable(storeProblem)
        .map("the history waits for the object store: "::concat);
  }

  /** Follows an applied entry. */
  void recordChanges(List<Command> commands, ClusterState.Changes changes) {
    events.recordChanges(commands, changes.members()).forEach(this::recordFailure);
    for (Member member : changes.members()) {
      startingNodes.remove(member.getNodeId());
      if (member.status() == Member.Status.FENCED) {
        diagnostician.removeWorker(member.getNodeId());
      } else {
        diagnostician.addJoin(member.getNodeId());
      }
    }
    for (Command command : commands) {
      if (command instanceof Command.TransferTask transfer) {
        reports.recordMigration(transfer.task(), transfer.target());
      } else if (command instanceof Command.AllocateWorker(NodeId node)) {
        Member member = state.getMembership().getMember(node);
        if (member != null && member.status() == Member.Status.FENCED) {
          startingNodes.add(node);
        }
      }
    }
  }

  private void recordFailure(Incarnation failed) {
    diagnostician.addFailure(failed.node(), loop.getWallTimeMs());
    List<TaskId> tasks =
        state.getOwnerships().getRecords().stream()
            .filter(task -> failed.equals(task.owner()))
            .map(Ownership::task)
            .toList();
    diagnostician.addFailedTasks(tasks, startMs);
    if (!tasks.isEmpty()) {
      lateWindows.addFailure(failed.node());
    } else {
      lateWindows.addReplicaFailure(failed.node());
    }
  }

  private boolean areAllTasksRunning() {
    return areAllTasksOwned(this::isRunning);
  }

  private boolean areAllTasksOwned(Predicate<Route> condition) {
    List<Route> routes = state.getOwnerships().listLiveRoutes();
    return routes.size() == state.getOwnerships().getRecords().size()
        && routes.stream().allMatch(condition);
  }

  private boolean isRunning(Route route) {
    TaskReport task = reports.getLatestTaskReport(route);
    return task != null && (task.phase() == Phase.RUNNING || task.phase() == Phase.MIGRATING);
  }

  void recordReport(NodeId node, WorkerReport report, BilledUsage usage) {
    sampler.addReport(node, report, usage);
    lateWindows.addReport(node, report);
    diagnostician.addReport(node, report, loop.getWallTimeMs());
    for (TaskReport task : report.tasks()) {
      inputRecords += task.ingressRecords();
      events.recordTask(task);
      if (task.phase() == Phase.RUNNING && !task.progress().counts().isEmpty()) {
        countsByTask.put(task.task(), task.progress().counts());
      }
      if (task.phase() == Phase.RUNNING) {
        deadLetterCounts.put(task.task(), task.deadLetterCount());
      } else if (task.phase() == Phase.MIGRATING) {
        // A new leader has no earlier count, and a migration's target may have none yet.
        deadLetterCounts.merge(task.task(), task.deadLetterCount(), Math::max);
      }
    }
  }

  void takeSample(Plan plan, Predicate<Incarnation> isConnected, NodeProblems problems) {
    storeProblem = objectStore.pollProblem().orElse(null);
    problems.listNodesWithHungDisks().forEach(lateWindows::addHungWrite);
    events.recordProgress(isConnected, this::areAllTasksRunning);
    long nowMs = loop.getWallTimeMs();
    Long delayMs = diagnostician.computeDelayMs(nowMs);
    lateWindows.addDelay(Objects.requireNonNullElse(delayMs, 0L), this::areAllTasksRunning, nowMs);
    lateWindows.addAdmissionLag(diagnostician.computeAdmissionLagP99Ms(nowMs));
    lateWindows
        .advanceTime(nowMs)
        .ifPresent(window -> timeline.addEvent(Event.LATE, window.describeDiagnosis()));
    events.recordPlan(plan);
    timeline.addSample(
        sampler.takeSample(
            plan,
            diagnostician.estimateOfferedRate(nowMs),
            delayMs,
            diagnostician.findOldestRecord(nowMs).isPresent()));
  }

  void recordElection(
      NodeId leader,
      @Nullable NodeId previousLeader,
      List<ObservedFailures.Failure> observedFailures) {
    events.recordElection(leader, previousLeader, observedFailures);
  }

  /** Reports that {@code leader} has found no leader for {@code duration} before its election. */
  void recordLostQuorum(NodeId leader, Duration duration) {
    events.recordLostQuorum(leader, duration);
    lateWindows.addLostQuorum(leader);
  }

  CompletableFuture<History> readHistory(long startMs, long endMs) {
    return timeline.readHistory(startMs, endMs);
  }

  ClusterOverview createOverview(ClusterStatus status) {
    Deployment deployment = Objects.requireNonNull(state.getDeployment());
    List<Route> routes = state.getOwnerships().listLiveRoutes();
    List<ChainDescriptor> chains = deployment.chains();
    Integer clientP99Ms = LateWindows.computeClientP99Ms(reports.getWorkerReports());
    var symptoms =
        new Health.Symptoms(
            state.getCatalog().describeBlockedSinks(),
            events.findRecentFailure(),
            status.tasks().recovering() > 0
                && areAllTasksOwned(route -> isRunning(route) || reports.isArriving(route)),
            reports.listOverloadedWorkers(),
            Math.max(Objects.requireNonNullElse(clientP99Ms, 0), lateWindows.computeOpenP99Ms()),
            latencyLimit.toMillis());
    return new ClusterOverview(
        deployment.pipelineName(),
        latencyLimit.toMillis(),
        clientP99Ms,
        Health.assessStatus(status, symptoms, loop.getWallTimeMs()),
        status,
        inputRecords,
        IntStream.range(0, chains.size())
            .mapToObj(chain -> summarizeChain(chain, chains.get(chain), routes))
            .toList(),
        routes.stream().map(this::summarizeTask).toList(),
        sumCounters().listCounts().stream()
            .filter(count -> ErrorTypes.findErrorType(count).isEmpty())
            .toList());
  }

  Counters sumCounters() {
    var counters = new Counters();
    countsByTask.values().forEach(counts -> counts.forEach(counters::addCount));
    return counters;
  }

  private ClusterOverview.Chain summarizeChain(
      int chain, ChainDescriptor descriptor, List<Route> routes) {
    List<Measurement> measurements = listMeasurements(chain, routes);
    List<TaskReport> tasks = measurements.stream().map(Measurement::report).toList();
    return new ClusterOverview.Chain(
        descriptor.stageNames(),
        descriptor.isSource(),
        descriptor.shardCount(),
        Math.max(0, sumRates(measurements, TaskReport::countUnforwardedRecords)),
        sumRates(measurements, TaskReport::executionNanos) / 1e9,
        tasks.stream().mapToLong(TaskReport::backlogRecords).sum(),
        (int) tasks.stream().filter(TaskReport::isBackpressured).count(),
        tasks.stream().mapToLong(TaskReport::stateBytes).sum(),
        deadLetterCounts.entrySet().stream()
            .filter(entry -> entry.getKey().chain() == chain)
            .mapToLong(Map.Entry::getValue)
            .sum(),
        descriptor.downstreamChains().stream()
            .map(target -> summarizeEdge(measurements, target))
            .toList());
  }

  private List<Measurement> listMeasurements(int chain, List<Route> routes) {
    var measurements = new ArrayList<Measurement>();
    for (Route route : routes) {
      TaskReport task = reports.getTaskReport(route);
      WorkerReport worker = reports.getWorkerReport(route.owner());
      if (route.task().chain() == chain && task != null && worker != null) {
        measurements.add(new Measurement(task, Math.max(1, worker.intervalNanos())));
      }
    }
    return measurements;
  }

  private static ClusterOverview.Edge summarizeEdge(List<Measurement> measurements, int target) {
    return new ClusterOverview.Edge(
        target,
        sumRates(
            measurements,
            task -> target < task.sentRecords().size() ? task.sentRecords().get(target) : 0));
  }

  private static double sumRates(List<Measurement> measurements, ToLongFunction<TaskReport> count) {
    return measurements.stream()
        .mapToDouble(each -> count.applyAsLong(each.report()) * 1e9 / each.intervalNanos())
        .sum();
  }

  private ClusterOverview.Task summarizeTask(Route route) {
    TaskReport report = reports.getLatestTaskReport(route);
    NodeId target = migrations.findTarget(route.task());
    return new ClusterOverview.Task(
        route.task().toString(),
        route.task().chain(),
        route.owner().node().value(),
        (report == null ? Phase.RECOVERING : report.phase()).name().toLowerCase(Locale.ROOT),
        target == null ? null : target.value());
  }
}

package dev.ebb.coordinator;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.CallDescriptions;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.TaskReport.Phase;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.metadata.Command.RecordUsage;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.NodeDescriptor;
import dev.ebb.coordinator.diagnosis.Diagnosis;
import dev.ebb.coordinator.latency.LateWindow;
import dev.ebb.coordinator.state.ClusterState;
import dev.ebb.coordinator.state.DeploymentState;
import dev.ebb.planner.Explanation;
import dev.ebb.planner.Plan;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Summarizes the replicated state and the leader's knowledge as one {@link ClusterStatus}. */
final class StatusBuilder {
  private static final int MAX_WAIT_COUNT = 50;
  private static final double MIN_CATCH_UP_FACTOR = 1.3;

  private final ClusterState state;
  private final @Nullable NodeId leader;
  private final @Nullable LeaderView view;
  private final Reports reports;
  private final Map<Phase, Integer> phaseCounts = new EnumMap<>(Phase.class);
  private final Map<Incarnation, Integer> taskCounts = new HashMap<>();
  private final List<String> waits = new ArrayList<>();
  private final ProgressSummary progressSummary = new ProgressSummary();
  private long stateBytes;
  private long deadLetters;

  /** What only the leader knows. */
  record LeaderView(
      Reports reports,
      Predicate<Incarnation> isConnected,
      int migrationCount,
      Predicate<Route> hasStandby,
      List<String> waits,
      boolean includesKeys,
      List<LateWindow> lateWindows,
      List<ConnectorStatus> connectors,
      Diagnosis diagnosis,
      Predicate<NodeId> isStarting,
      Plan plan,
      long reasonAgeMs) {}

  private StatusBuilder(ClusterState state, @Nullable NodeId leader, @Nullable LeaderView view) {
    this.state = state;
    this.leader = leader;
    this.view = view;
    this.reports = view == null ? new Reports() : view.reports();
  }

  /** Builds the status of a follower if {@code view} is null. */
  static ClusterStatus buildStatus(
      ClusterState state,
      RecordUsage usage,
      Set<NodeId> coordinators,
      @Nullable NodeId leader,
      List<String> consensusWaits,
      @Nullable LeaderView view) {
    return new StatusBuilder(state, leader, view).build(usage, coordinators, consensusWaits);
  }

  private ClusterStatus build(
      RecordUsage usage, Set<NodeId> coordinators, List<String> consensusWaits) {
    waits.addAll(consensusWaits);
    if (view != null) {
      waits.addAll(view.waits());
    }
    ClusterStatus.Pipeline pipeline = summarizePipeline();
    ClusterStatus.Tasks tasks = summarizeTasks();
    waits.addAll(state.getCatalog().describeBlockedSinks());
    waits.addAll(progressSummary.describeWaits(view == null ? List.of() : view.connectors()));
    Collection<WorkerReport> workerReports = reports.getWorkerReports();
    return new ClusterStatus(
        leader == null ? null : leader.value(),
        view != null,
        tasks.total() > 0 && tasks.running() + tasks.migrating() == tasks.total(),
        pipeline,
        new ClusterStatus.FeatureLevels(
            state.getFeatureLevel(),
            state.getMembership().listMaxFeatureLevels(coordinators).entrySet().stream()
                .collect(Collectors.toMap(entry -> entry.getKey().value(), Map.Entry::getValue))),
        state.getMembership().getAllocatedNodes().size(),
        usage.workerMillis() / 1e3,
        state.getFixedWorkerCount(),
        new ClusterStatus.Migrations(
            state.getOwnerships().getTransferCount(),
            usage.maxMigrationPauseMs(),
            view == null ? 0 : view.migrationCount()),
        state.getMembership().getMembers().stream()
            .filter(this::isListed)
            .map(this::summarizeNode)
            .toList(),
        workerReports.stream().mapToDouble(StatusBuilder::computeInputRate).sum(),
        WorkerReport.computeLatencyP99Ms(workerReports),
        view == null ? List.of() : view.lateWindows(),
        reports.getThrottledBatches(),
        reports.getDiscardedRecords(),
        stateBytes,
        deadLetters,
        tasks,
        progressSummary.listSources(),
        view == null ? List.of() : view.connectors(),
        progressSummary.getOutputs(),
        progressSummary.getWatermarksMs(),
        reports.summarizeTraffic(),
        view == null ? Diagnosis.EMPTY : view.diagnosis(),
        // A follower's waits decide its readiness, so they must concern only itself.
        view == null ? consensusWaits : listWaits(view.includesKeys()),
        view == null ? null : summarizePlan(view));
  }

  private List<String> listWaits(boolean includesKeys) {
    return waits.stream()
        .limit(MAX_WAIT_COUNT)
        .map(wait -> includesKeys ? wait : CallDescriptions.redactUserData(wait))
        .toList();
  }

  private ClusterStatus.Pipeline summarizePipeline() {
    Deployment deployment = state.getDeployment();
    if (deployment == null) {
      return new ClusterStatus.Pipeline("", 0, "", false, 0, null);
    }
    DeploymentState progress = state.getDeploymentState();
    progress
        .listLoadingWorkers()
        .forEach(node -> waits.add(node + " is loading version " + (deployment.getVersion() + 1)));
    return new ClusterStatus.Pipeline(
        deployment.pipelineName(),
        deployment.getVersion(),
        deployment.jarHash(),
        progress.getCandidate() != null,
        progress.getOutdatedTaskCount(),
        progress.getFailure());
  }

  private ClusterStatus.Tasks summarizeTasks() {
    List<Route> routes = state.getOwnerships().listLiveRoutes();
    for (Route route : routes) {
      TaskReport report = reports.getLatestTaskReport(route);
      taskCounts.merge(route.owner(), 1, Integer::sum);
      phaseCounts.merge(report == null ? Phase.RECOVERING : report.phase(), 1, Integer::sum);
      if (report != null) {
        stateBytes += report.stateBytes();
        deadLetters += report.deadLetterCount();
        WorkerReport worker = reports.getWorkerReport(route.owner());
        progressSummary.addTask(
            report,
            worker == null || worker.intervalNanos() == 0 ? 1 : worker.intervalNanos() / 1e9,
            Objects.requireNonNull(state.getDeployment()));
        if (!report.detail().isEmpty()) {
          waits.add(route.task() + " on " + route.owner().node() + ": " + report.detail());
        }
      }
    }
    int taskCount = state.getOwnerships().getRecords().size();
    return new ClusterStatus.Tasks(
        taskCount,
        taskCount - routes.size(),
        phaseCounts.getOrDefault(Phase.RECOVERING, 0),
        phaseCounts.getOrDefault(Phase.RUNNING, 0),
        phaseCounts.getOrDefault(Phase.MIGRATING, 0),
        phaseCounts.getOrDefault(Phase.STOPPED, 0),
        view == null ? 0 : (int) routes.stream().filter(view.hasStandby()).count());
  }

  private boolean isListed(Member member) {
    return member.status() != Member.Status.FENCED
        || member.descriptor().isCoordinator()
        || !state.getMembership().getReleasedNodes().contains(member.getNodeId());
  }

  private ClusterStatus.Node summarizeNode(Member member) {
    NodeDescriptor descriptor = member.descriptor();
    var roles = new ArrayList<String>();
    if (descriptor.isCoordinator()) {
      roles.add("coordinator");
    }
    if (descriptor.isWorker()) {
      roles.add("worker");
    }
    WorkerReport report = reports.getWorkerReport(member.getIncarnation());
    return new ClusterStatus.Node(
        member.getNodeId().value(),
        descriptor.getMainProcessId(),
        descriptor.isWorker() ? descriptor.processId() : null,
        roles,
        describeState(member),
        taskCounts.getOrDefault(member.getIncarnation(), 0),
        descriptor.dataDirectory(),
        descriptor.getMainAddress().toString(),
        member.getNodeId().equals(leader),
        report == null ? 0 : computeLoad(report));
  }

  /** A report has the whole of a long turn of the loop, even if that began before its interval. */
  private static double computeLoad(WorkerReport report) {
    return Math.min(
        1, (double) report.busyNanos() / Math.max(1, report.intervalNanos() * report.coreCount()));
  }

  private String describeState(Member member) {
    if (state.getMembership().isCordoned(member.getNodeId())) {
      Optional<String> blocker = state.findReleaseBlocker(member.getNodeId());
      if (blocker.isEmpty()) {
        return "drained";
      }
      waits.add("a drain waits: " + blocker.get());
    }
    if (view != null && view.isStarting().test(member.getNodeId())) {
      return "starting";
    }
    if (view != null
        && member.status() == Member.Status.ACTIVE
        && !view.isConnected().test(member.getIncarnation())) {
      return "unreachable";
    }
    return member.status().name().toLowerCase(Locale.ROOT);
  }

  static double computeInputRate(WorkerReport report) {
    long recordCount = report.tasks().stream().mapToLong(TaskReport::ingressRecords).sum();
    return recordCount * 1e9 / Math.max(1, report.intervalNanos());
  }

  /** The planner takes the catch-up after a long backlog for the rate, and so speeds it up. */
  private static String describeReason(Plan plan, Diagnosis diagnosis) {
    if (diagnosis.keyLimit() != null) {
      return diagnosis.keyLimit();
    }
    Explanation explanation = plan.explanation();
    boolean includesCatchUp =
        explanation != null
            && diagnosis.oldestRecord() != null
            && diagnosis.offeredRate() > 0
            && explanation.inputRate() > MIN_CATCH_UP_FACTOR * diagnosis.offeredRate();
    return includesCatchUp
        ? String.format(
            Locale.ROOT,
            "%s; the planned rate includes a backlog, and about %,.0f records/s are offered",
            plan.reason(),
            diagnosis.offeredRate())
        : plan.reason();
  }

  private static ClusterStatus.PlanSummary summarizePlan(LeaderView view) {
    Plan plan = view.plan();
    return new ClusterStatus.PlanSummary(
        plan.workerCount(),
        describeReason(plan, view.diagnosis()),
        view.diagnosis().keyLimit() != null ? 0 : view.reasonAgeMs(),
        plan.flushInterval().toNanos() / 1e6,
        plan.explanation());
  }
}

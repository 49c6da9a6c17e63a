package dev.ebb.coordinator;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.TaskReport.Phase;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.Deployment.ChainDescriptor;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.coordinator.latency.LateWindow;
import dev.ebb.coordinator.latency.LateWindows;
import dev.ebb.coordinator.state.ClusterState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Turns the reports that one leader receives into a {@link ClusterOverview}. */
final class Monitor {
  static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final ClusterState state;
  private final Reports reports;
  private final MigrationScheduler migrations;
  private final Duration latencyLimit;
  private final LateWindows lateWindows;
  private final SampleHistory history = new SampleHistory();

  /** Kept while a task has no report, so that a chain's count does not fall in a migration. */
  private final Map<TaskId, Long> deadLetterCounts = new HashMap<>();

  private long inputRecords;

  private record Measurement(TaskReport report, long intervalNanos) {}

  Monitor(
      EventLoop loop,
      ClusterState state,
      Reports reports,
      MigrationScheduler migrations,
      Duration latencyLimit) {
    this.loop = loop;
    this.state = state;
    this.reports = reports;
    this.migrations = migrations;
    this.latencyLimit = latencyLimit;
    lateWindows = new LateWindows(latencyLimit, loop.getWallTimeMs());
  }

  List<LateWindow> listLateWindows() {
    return lateWindows.listWindows();
  }

  /** Call it before the report of a fenced {@code member} is removed. */
  void recordMemberChange(Member member) {
    WorkerReport report = reports.getWorkerReport(member.getIncarnation());
    if (member.status() == Member.Status.FENCED && report != null && !report.tasks().isEmpty()) {
      lateWindows.addFailure(member.getNodeId());
    }
  }

  void recordReport(NodeId node, WorkerReport report) {
    lateWindows.addReport(node, report);
    for (TaskReport task : report.tasks()) {
      inputRecords += task.ingressRecords();
      if (task.phase() == Phase.RUNNING) {
        deadLetterCounts.put(task.task(), task.deadLetterCount());
      }
    }
  }

  void takeSample() {
    lateWindows.advanceTime(loop.getWallTimeMs());
    int workerCount = state.getMembership().getAllocatedNodes().size();
    Collection<WorkerReport> latest = reports.getWorkerReports();
    history.add(
        new ClusterOverview.Sample(
            loop.getWallTimeMs(),
            (double) SAMPLE_INTERVAL.toSeconds(),
            latest.stream().mapToDouble(StatusBuilder::computeInputRate).sum(),
            workerCount,
            workerCount,
            WorkerReport.computeLatencyP99Ms(latest)));
  }

  ClusterOverview createOverview(ClusterStatus status) {
    Deployment deployment = Objects.requireNonNull(state.getDeployment());
    List<Route> routes = state.getOwnerships().listLiveRoutes();
    List<ChainDescriptor> chains = deployment.chains();
    return new ClusterOverview(
        deployment.pipelineName(),
        latencyLimit.toMillis(),
        status,
        inputRecords,
        IntStream.range(0, chains.size())
            .mapToObj(chain -> summarizeChain(chain, chains.get(chain), routes))
            .toList(),
        routes.stream().map(this::summarizeTask).toList(),
        history.getSamples());
  }

  private ClusterOverview.Chain summarizeChain(
      int chain, ChainDescriptor descriptor, List<Route> routes) {
    List<Measurement> measurements = listMeasurements(chain, routes);
    List<TaskReport> tasks = measurements.stream().map(Measurement::report).toList();
    return new ClusterOverview.Chain(
        descriptor.stageNames(),
        descriptor.isSource(),
        descriptor.shardCount(),
        sumRates(measurements, TaskReport::processedRecords),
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
    TaskReport report = reports.getTaskReport(route);
    NodeId target = migrations.findTarget(route.task());
    return new ClusterOverview.Task(
        route.task().toString(),
        route.task().chain(),
        route.owner().node().value(),
        (report == null ? Phase.RECOVERING : report.phase()).name().toLowerCase(Locale.ROOT),
        target == null ? null : target.value());
  }
}

package dev.ebb.coordinator;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.LogCommand;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.NodeDescriptor;
import dev.ebb.cluster.metadata.Ownership;
import dev.ebb.coordinator.failure.LeadershipHandover;
import dev.ebb.coordinator.history.HistoryVerifier;
import dev.ebb.coordinator.history.MetadataRecovery;
import dev.ebb.coordinator.latency.SlowLinkDetector;
import dev.ebb.coordinator.state.ClusterState;
import dev.ebb.coordinator.state.Membership;
import dev.ebb.log.recovery.LogMaintenance;
import dev.ebb.planner.CapacityEstimate;
import dev.ebb.planner.ClusterSnapshot;
import dev.ebb.planner.Explanation;
import dev.ebb.planner.Plan;
import dev.ebb.planner.Planner;
import dev.ebb.planner.RateHistory;
import dev.ebb.planner.ScalingPolicy;
import dev.ebb.planner.WorkerSlot;
import dev.ebb.planner.schedule.ArrivalLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All that a coordinator does only while it leads. An instance lasts for one term. */
final class Leader implements Sessions.WorkerListener, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Leader.class);

  private static final Duration PLAN_INTERVAL = Duration.ofSeconds(1);
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(250);
  private static final Duration USAGE_INTERVAL = Duration.ofSeconds(2);

  private final EventLoop loop;
  private final ClusterState state;
  private final Proposer proposer;
  private final UsageMeter usage;
  private final CoordinatorConfig config;
  private final Reports reports = new Reports();
  private final FailureDetector detector;
  private final SlowLinkDetector slowLinks;
  private final Sessions sessions;
  private final LogMaintenance logMaintenance;
  private final ArrivalLimits arrivals;
  private final StandbyPlacement standbys;
  private final Recovery recovery;
  private final HistoryVerifier verifier;
  private final MetadataRecovery metadataRecovery;
  private final MigrationScheduler migrations;
  private final Provisioning provisioning;
  private final Scaler scaler;
  private final LoadShedder shedder;
  private final OperatorService operatorService;
  private final Monitor monitor;
  private final TableLoads tableLoads;
  private final ConnectorSupervisor connectors;
  private final List<Cancellable> timers;
  private ControlMessage.DeploymentChange announced;
  private PlannerRunner planner;
  private Plan plan;

  /** When the plan has got its present reason. */
  private long reasonNanos;

  private boolean isPlanning;
  private boolean isPlanOutdated;
  private boolean isClosed;

  Leader(
      CoordinatorEnvironment environment,
      ClusterState state,
      Proposer proposer,
      HistoryVerifier verifier,
      Supplier<Set<NodeId>> coordinators,
      UsageMeter usage,
      CoordinatorConfig config,
      LeadershipHandover handover,
      @Nullable NodeId previousLeader) {
    this.loop = environment.loop();
    this.state = state;
    this.proposer = proposer;
    this.verifier = verifier;
    this.usage = usage;
    this.config = config;
    Network network = environment.network();
    Membership membership = state.getMembership();
    announced = describeDeployment();
    tableLoads = new TableLoads(announced.deployment());
    planner = createPlannerRunner();
    var fencer = new Fencer(proposer);
    detector = new FailureDetector(loop, network, state, fencer, handover, previousLeader);
    slowLinks = new SlowLinkDetector(loop, network, membership, config.latencyLimit());
    connectors = new ConnectorSupervisor(loop, state, proposer);
    sessions =
        new Sessions(
            loop,
            state,
            proposer,
            verifier::getUploadedVersion,
            () -> membership.listExpectedNodes(coordinators.get()),
            detector,
            connectors,
            this,
            this::getFlushInterval);
    detector.setMessenger(sessions);
    logMaintenance =
        new LogMaintenance(
            loop,
            network,
            proposer,
            () -> state.getRecovery().isListingSegments() ? List.of() : state.listLogs());
    metadataRecovery = new MetadataRecovery(loop, network, state, proposer, logMaintenance);
    arrivals = MigrationScheduler.createLimits(loop, state);
    standbys = new StandbyPlacement(loop, state, reports, arrivals, sessions::send);
    recovery =
        new Recovery(
            loop,
            state,
            proposer,
            sessions,
            detector,
            reports,
            standbys,
            verifier::isInUploadedSnapshot);
    detector.setFailureListener(this::prepareFailover);
    migrations =
        new MigrationScheduler(
            loop, state, reports, arrivals, standbys, sessions::send, proposer::getCommitDelay);
    provisioning =
        new Provisioning(
            loop, state, verifier, proposer, environment.provisioner(), sessions::isConnected);
    scaler = new Scaler(loop, state, proposer, provisioning);
    shedder = new LoadShedder(loop, state.getOwnerships(), reports, standbys, migrations);
    operatorService =
        new OperatorService(state, proposer, reports, logMaintenance, coordinators, config);
    monitor =
        new Monitor(
            environment,
            state,
            reports,
            migrations,
            fenced ->
                fencer.findReason(fenced).or(() -> detector.getProblems().findDiskProblem(fenced)),
            config);
    plan = createPlanner().plan(loop.getNanoTime(), createSnapshot(), createPolicy());
    reasonNanos = loop.getNanoTime();
    timers =
        List.of(
            loop.schedulePeriodically(Monitor.SAMPLE_INTERVAL, this::evictSlowWorker),
            loop.schedulePeriodically(
                Monitor.SAMPLE_INTERVAL,
                () -> monitor.takeSample(plan, sessions::isConnected, detector.getProblems())),
            loop.schedulePeriodically(PLAN_INTERVAL, this::executeNextPlan),
            loop.schedulePeriodically(MAINTENANCE_INTERVAL, this::runMaintenance),
            loop.schedulePeriodically(RateHistory.SAMPLE_INTERVAL, () -> recordEstimates(proposer)),
            loop.schedulePeriodically(USAGE_INTERVAL, () -> proposer.propose(usage.getTotals())));
  }

  Sessions getSessions() {
    return sessions;
  }

  Monitor getMonitor() {
    return monitor;
  }

  CompletableFuture<Optional<CapacityEstimate>> estimateCapacity(double rate) {
    return planner.callPlanner(current -> current.estimateCapacity(rate));
  }

  MetadataRecovery getMetadataRecovery() {
    return metadataRecovery;
  }

  ConnectorSupervisor getConnectors() {
    return connectors;
  }

  OperatorService getOperatorService() {
    return operatorService;
  }

  /** Reacts to an entry that has just been applied. */
  void onApplied(List<Command> commands, ClusterState.Changes changes) {
    followDeployment();
    sessions.broadcast(changes);
    sessions.broadcastConnectors();
    commands.forEach(this::announceAllocation);
    monitor.recordChanges(commands, changes);
    arrivals.recordRoutes(changes.routes());
    boolean haveMembersChanged = !changes.members().isEmpty();
    if (haveMembersChanged) {
      changes.members().forEach(detector::watch);

      reports.removeIf(state.getMembership()::isFenced);
      logMaintenance.reconcile();
    }
    if (haveMembersChanged || commands.stream().anyMatch(Leader::isSeal)) {
      assignTasks();
    }
    if (haveMembersChanged || !changes.routes().isEmpty()) {
      migrations.scheduleStart();
    }
  }

  StatusBuilder.LeaderView createView(boolean includesKeys) {
    var waits = new ArrayList<String>();
    recovery.findStartupWait(createPolicy()).ifPresent(waits::add);
    waits.addAll(metadataRecovery.describeWaits());
    waits.addAll(detector.describeWaits());
    waits.addAll(sessions.describeWaits());
    monitor.describeWait().ifPresent(waits::add);
    waits.addAll(tableLoads.describeWaits());
    waits.addAll(monitor.sumCounters().describeOverflows());
    waits.addAll(logMaintenance.describeWaits());
    waits.addAll(scaler.describeWaits());
    waits.addAll(migrations.describeWaits());
    waits.addAll(connectors.describeWaits(includesKeys));
    return new StatusBuilder.LeaderView(
        reports,
        sessions::isConnected,
        migrations.getMigrationCount(),
        route -> standbys.findReadyStandby(route) != null,
        waits,
        includesKeys,
        monitor.listLateWindows(),
        connectors.listConnectors(includesKeys),
        monitor.createDiagnosis(includesKeys),
        monitor::isStarting,
        plan,
        Duration.ofNanos(loop.getNanoTime() - reasonNanos).toMillis());
  }

  @Override
  public void close() {
    isClosed = true;
    timers.forEach(Cancellable::cancel);
    sessions.close();
    detector.close();
    slowLinks.close();
    logMaintenance.close();
    metadataRecovery.close();
    migrations.close();
    provisioning.close();
    operatorService.close();
  }

  private ControlMessage.DeploymentChange describeDeployment() {
    return new ControlMessage.DeploymentChange(
        Objects.requireNonNull(state.getDeployment()), state.getDeploymentState().getCandidate());
  }

  private void followDeployment() {
    ControlMessage.DeploymentChange previous = announced;
    announced = describeDeployment();
    if (announced.equals(previous)) {
      return;
    }
    sessions.broadcast(announced);
    // A planner adapts to other costs, but not to other chains.
    if (!announced.deployment().chains().equals(previous.deployment().chains())) {
      planner = createPlannerRunner();
    }
  }

  private void announceAllocation(Command command) {
    if (command instanceof Command.AllocateWorker(NodeId node)) {
      Member standby = state.getMembership().getMember(node);
      if (standby != null) {
        sessions.send(standby.getIncarnation(), new ControlMessage.Allocated());
      }
    }
  }

  private static boolean isSeal(Command command) {
    return command instanceof Command.ChangeLog(LogCommand.SealLog _);
  }

  private Duration getFlushInterval() {
    return plan.flushInterval();
  }

  @Override
  public void onOverloaded(Incarnation worker, ControlMessage.Overloaded overload) {
    shedder.shedLoad(worker, overload);
  }

  @Override
  public void onMigrationAborted(ControlMessage.MigrationAborted abort) {
    migrations.recordAbort(abort);
  }

  @Override
  public void onStandbysReady(Incarnation worker, List<Route> sources) {
    standbys.recordReadyStandbys(worker, sources);
    migrations.scheduleStart();
  }

  @Override
  public void onReport(Incarnation worker, ControlMessage.Report message) {
    WorkerReport report = message.report();
    for (int pauseMs : report.migrationPausesMs()) {
      if (usage.recordMigrationPause(pauseMs)) {
        proposer.propose(usage.getTotals()); // No worker repeats it to the next leader.
      }
    }
    Member.Status status = state.getMembership().getStatus(worker);
    // A worker becomes the target of migrations with its first report.
    if ((status == Member.Status.ACTIVE || status == Member.Status.DRAINING)
        && verifier.isInUploadedSnapshot(worker.node())) {
      try {
        planner.addReport(worker.node(), report);
        reports.add(worker, report);
        reports.addTraffic(worker, message.traffic());
        monitor.recordReport(worker.node(), report, message.usage());
        tableLoads.addReport(report).ifPresent(sessions::broadcast);
        if (arrivals.recordReport(worker, report)) {
          migrations.scheduleStart();
        }
      } catch (IllegalArgumentException e) {
        LOG.warn("Ignoring a report: {}", e.getMessage());
      }
    }
  }

  private void executeNextPlan() {
    requestPlan();
    provisioning.reconcile();
    migrations.repeatRequests();
  }

  /** A failover needs nothing from the worker, while migrations would have to use its network. */
  private void evictSlowWorker() {
    slowLinks
        .checkReports(reports.getReportsByWorker())
        .ifPresent(
            slow ->
                detector
                    .getQuarantine()
                    .evictUntilReachable(
                        slow.worker(),
                        slow.replicas(),
                        "its commits take " + slow.commitMs() + " ms"));
  }

  private void runMaintenance() {
    metadataRecovery.reconcile();
    logMaintenance.reconcile();
    assignTasks();
    scaler.releaseWorkers();
    connectors.releaseAbandonedConnectors();
  }

  private void prepareFailover(Set<Incarnation> suspects) {
    recovery.prepareFailover(suspects, plan);
  }

  private void assignTasks() {
    // A failover waits for no plan. Only a task's first assignment needs one.
    recovery.assignTasks(
        listAssignableTasks().stream().filter(record -> record.owner() != null).toList(), plan);
    if (!listAssignableTasks().isEmpty() && !state.getMembership().listRunningWorkers().isEmpty()) {
      requestPlan();
    }
  }

  private List<Ownership> listAssignableTasks() {
    return recovery.listAssignableTasks(createPolicy());
  }

  private void requestPlan() {
    isPlanOutdated = isPlanning;
    if (isPlanning) {
      return;
    }
    isPlanning = true;
    Set<Ownership> unassignedTasks = new HashSet<>(listAssignableTasks());
    long nowNanos = loop.getNanoTime();
    ClusterSnapshot snapshot = createSnapshot();
    ScalingPolicy policy = createPolicy();
    // A planner keeps to its earlier plans, so it must not see a cluster that is half started.
    PlannerRunner runner = planner;
    if (!recovery.isClusterRunning()) {
      planner = createPlannerRunner();
    }
    loop.whenSucceeded(
        runner.callPlanner(current -> current.plan(nowNanos, snapshot, policy)),
        newPlan -> adoptPlan(newPlan, snapshot, unassignedTasks));
  }

  /**
   * Carries out {@code newPlan}, which was made for {@code snapshot} while {@code unassignedTasks}
   * were assignable.
   */
  private void adoptPlan(Plan newPlan, ClusterSnapshot snapshot, Set<Ownership> unassignedTasks) {
    if (isClosed) {
      return;
    }
    isPlanning = false;
    reasonNanos = newPlan.reason().equals(plan.reason()) ? reasonNanos : loop.getNanoTime();
    plan = newPlan;
    scaler.adoptPlan(plan);
    recovery.assignTasks(
        listAssignableTasks().stream().filter(unassignedTasks::contains).toList(), plan);
    // A task that the plan leaves in place may have moved meanwhile, and must not return.
    var plannedMoves = new HashMap<>(plan.placement());
    plannedMoves.entrySet().removeAll(snapshot.placement().entrySet());
    migrations.updateLimits();
    if (config.keepsStandbys()) {
      standbys.assignStandbys(plan, migrations::findTarget);
    }
    migrations.adoptPlacement(plannedMoves);
    migrations.startMigrations();
    if (isPlanOutdated) {
      requestPlan();
    }
  }

  private void recordEstimates(Proposer proposer) {
    Explanation explanation = plan.explanation();
    if (explanation != null && explanation.requiredWorkerCount() > 0) {
      proposer.propose(new Command.RecordRate(loop.getWallTimeMs(), explanation.inputRate()));
      proposer.propose(new Command.RecordCosts(explanation.costs().toUnitCosts()));
    }
  }

  private ClusterSnapshot createSnapshot() {
    var placement = new TreeMap<TaskId, NodeId>();
    var migrationTargets = new TreeMap<TaskId, NodeId>();
    for (Ownership record : state.getOwnerships().getRecords()) {
      Incarnation owner = recovery.findOwnerOrSuccessor(record);
      if (owner != null) {
        placement.put(record.task(), owner.node());
        NodeId target = migrations.findTarget(record.task());
        if (target != null) {
          migrationTargets.put(record.task(), target);
        }
      }
    }
    Set<NodeId> fullWorkers =
        detector.getProblems().listWorkersToEvacuate(placement::containsValue);
    List<WorkerSlot> workers =
        state.getMembership().listRunningWorkers().stream()
            .map(worker -> toWorkerSlot(worker, fullWorkers.contains(worker.getNodeId())))
            .toList();
    var standbyNodes = new TreeMap<TaskId, NodeId>();
    for (Route route : state.getOwnerships().listLiveRoutes()) {
      Incarnation holder = standbys.findReadyStandby(route);
      if (holder != null) {
        standbyNodes.put(route.task(), holder.node());
      }
    }
    return new ClusterSnapshot(
        workers,
        scaler.countStartingWorkers(),
        placement,
        migrationTargets,
        standbyNodes,
        state.getRateHistory(),
        state.getUnitCosts());
  }

  private PlannerRunner createPlannerRunner() {
    return new PlannerRunner(
        loop, Objects.requireNonNull(state.getDeployment()), config.plannerFactory());
  }

  private Planner createPlanner() {
    return config.plannerFactory().createPlanner(Objects.requireNonNull(state.getDeployment()));
  }

  private ScalingPolicy createPolicy() {
    return config.createPolicy(
        state.getFixedWorkerCount(),
        state.getMembership().countRequiredWorkers(),
        provisioning.getExpectedDelay());
  }

  private static WorkerSlot toWorkerSlot(Member worker, boolean isEvacuated) {
    NodeDescriptor descriptor = worker.descriptor();
    return new WorkerSlot(
        worker.getNodeId(),
        descriptor.memoryBytes(),
        descriptor.diskBytes(),
        !descriptor.isCoordinator(),
        isEvacuated || worker.status() == Member.Status.DRAINING);
  }
}

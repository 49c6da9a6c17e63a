package dev.ebb.worker;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.background.BackgroundScheduler;
import dev.ebb.cluster.background.BackgroundScheduler.Foreground;
import dev.ebb.cluster.control.BilledUsage;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.control.ControlMessage.Problem;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.control.PeerBytes;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.io.AlignedTimer;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.MonitoredObjectStore;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.deploy.PipelineVersions;
import dev.ebb.runtime.call.UserCode;
import dev.ebb.runtime.graph.Speculation;
import dev.ebb.state.engine.StateEngine;
import dev.ebb.worker.calls.OverdueCallRegistry;
import dev.ebb.worker.commit.GroupCommit;
import dev.ebb.worker.commit.Ticker;
import dev.ebb.worker.context.ClientConnectivity;
import dev.ebb.worker.context.ClientOutage;
import dev.ebb.worker.context.FlushRequest;
import dev.ebb.worker.context.PipelineContext;
import dev.ebb.worker.context.WorkerResources;
import dev.ebb.worker.external.ExternalValueCache;
import dev.ebb.worker.format.Compression;
import dev.ebb.worker.forwarding.ForwarderMonitor;
import dev.ebb.worker.handoff.FlushTransport;
import dev.ebb.worker.handoff.Handoffs;
import dev.ebb.worker.memory.BufferLimits;
import dev.ebb.worker.metrics.WorkerMetrics;
import dev.ebb.worker.migration.Migrations;
import dev.ebb.worker.output.Channel;
import dev.ebb.worker.ownership.CheckpointStore;
import dev.ebb.worker.ownership.CutService;
import dev.ebb.worker.ownership.TaskTable;
import dev.ebb.worker.ownership.WorkerServices;
import dev.ebb.worker.scheduler.ParallelExecutor;
import dev.ebb.worker.scheduler.RunningTasks;
import dev.ebb.worker.scheduler.ScheduledTask;
import dev.ebb.worker.scheduler.TaskScheduler;
import dev.ebb.worker.serving.IsolationDetector;
import dev.ebb.worker.serving.ReadBarrier;
import dev.ebb.worker.serving.StateReader;
import dev.ebb.worker.serving.UptimeMeter;
import dev.ebb.worker.serving.WorkerTopicService;
import dev.ebb.worker.standby.Standbys;
import dev.ebb.worker.topic.TopicService;
import dev.ebb.worker.trace.Tracer;
import dev.ebb.worker.warmup.WarmUpController;
import dev.ebb.worker.warmup.WarmUpRunner;
import dev.ebb.worker.watermark.WatermarkExchange;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation of a worker, on one event loop. Once per wave of inputs its tasks process what
 * they have admitted, and it logs that as one entry. Their outputs leave when the entry is durable.
 */
public final class Worker implements AutoCloseable {
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(1);

  private static final Duration CRASH_REPORT_TIMEOUT = Duration.ofSeconds(3);

  /**
   * All successors of a silent worker may crash in their speculative replays. Its log must be
   * sealed before that restarts their replicas, or the seal would wait for its return.
   */
  private static final Duration SPECULATIVE_CRASH_DELAY = Duration.ofSeconds(3);

  private final EventLoop loop;
  private final ControlPlane control;
  private final MonitoredObjectStore monitoredStore;
  private final CountingObjectStore objectStore;
  private final PeerBytesMeter peerBytesMeter;
  private final WorkerServices services;
  private final GroupCommit groupCommit;
  private final ReadBarrier readBarrier;
  private final Handoffs handoffs;
  private final FlushTransport flushTransport;
  private final WatermarkExchange watermarks;
  private final TaskTable table;
  private final WarmUpController warmUp;
  private final Standbys standbys;
  private final Migrations migrations;
  private final CutService cutService;
  private final WorkerTopicService topicService;
  private final Rollout rollout;
  private final Watchdog watchdog;
  private final CallSampler callSampler;
  private final Cancellable reporting;
  private final IsolationDetector isolation;
  private final UptimeMeter uptime;
  private final Cancellable isolationCheck;
  private final Ticker ticker;
  private @Nullable IllegalStateException crash;
  private boolean isClosed;

  /**
   * Starts the worker. Call it on the environment's loop, which is also {@code control}'s.
   *
   * @param warmUpRunner null unless the JVM is new
   */
  public Worker(
      WorkerEnvironment environment,
      ControlPlane control,
      PipelineVersions versions,
      @Nullable WarmUpRunner warmUpRunner) {
    this.control = control;
    loop = environment.loop();
    Network network = environment.network();
    monitoredStore = new MonitoredObjectStore(environment.objectStore());
    objectStore = new CountingObjectStore(monitoredStore);
    peerBytesMeter = new PeerBytesMeter(network, control);
    uptime = new UptimeMeter(loop, !control.getSelf().hasNoOutage());
    services = createServices(environment, versions);
    WorkerResources resources = services.resources();
    groupCommit = resources.groupCommit();
    readBarrier = new ReadBarrier(loop, groupCommit);
    ticker = new Ticker(loop, control::getTickSchedule, groupCommit, this::tick);
    table = new TaskTable(services, environment.checkpointInterval());
    services.background().setForeground(this::getForeground);
    handoffs =
        new Handoffs(
            resources,
            services.pipeline(),
            environment.systemLoop(),
            network,
            control,
            table::getTask,
            table.getArrivals(),
            environment.relayThresholdScale(),
            environment.isSingleMachine());
    watermarks = new WatermarkExchange(loop, network, control, versions, table::listTasks);
    flushTransport = new FlushTransport(loop, network, control, table::getTask);
    warmUp = new WarmUpController(services, table, warmUpRunner);
    standbys =
        new Standbys(
            services,
            table,
            warmUp,
            Compression.createCompressor(environment.isSingleMachine()),
            this::closeAndRejoin);
    migrations = new Migrations(services, table, standbys.getFeeds());
    cutService = new CutService(services, table);
    isolation =
        new IsolationDetector(
            control::isLeaderResponsive, () -> !table.isEmpty(), groupCommit::probeLog);
    isolationCheck =
        new AlignedTimer(loop, IsolationDetector.CHECK_INTERVAL, this::checkConnectivity);
    topicService =
        new WorkerTopicService(
            loop,
            control,
            table,
            readBarrier,
            isolation,
            resources.metrics(),
            ticker,
            resources.tracer());
    reporting = new AlignedTimer(loop, REPORT_INTERVAL, this::publishReport);
    rollout =
        new Rollout(services, table, topicService::updateTopics, this::close, this::getLongestCall);
    rollout.followDeployment();
    RunningTasks runningTasks = resources.scheduler().getCores().getRunningTasks();
    watchdog = new Watchdog(environment, control, runningTasks, versions);
    callSampler = new CallSampler(environment.systemLoop(), runningTasks);
    startTicksUnlessStandby();
    updateStatePeers();
    control.addListener(new ControlListener());
    control.getDeployment().listTasks().stream()
        .flatMap(task -> Stream.ofNullable(control.getRoute(task)))
        .forEach(resources.overdueCalls()::recordRoute);
    control.getDeployment().listTasks().forEach(table::reconcile);
    control.sendReport(
        WorkerReport.createEmpty(versions.getCoreCount()), BilledUsage.ZERO, Map.of());
  }

  public TopicService getTopicService() {
    return topicService;
  }

  public CutService getCutService() {
    return cutService;
  }

  public StateReader getStateReader() {
    return new StateReader(
        services.resources().loop(), services.pipeline().versions(), table, readBarrier);
  }

  @Override
  public void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    ticker.close();
    reporting.cancel();
    isolationCheck.cancel();
    watchdog.close();
    callSampler.close();
    rollout.close();
    topicService.close();
    readBarrier.close();
    table.close();
    warmUp.close();
    migrations.close();
    standbys.close();
    handoffs.close();
    flushTransport.close();
    watermarks.close();
    groupCommit.close();
    services.resources().forwarderMonitor().close();
    services.resources().overdueCalls().close();
    services.checkpointStore().close();
    services.stateEngine().close();
    services.background().close();
  }

  private WorkerServices createServices(WorkerEnvironment environment, PipelineVersions versions) {
    Network network = environment.network();
    var metrics = new WorkerMetrics(loop, network, environment.cpuTime(), versions.getCoreCount());
    var groupCommit =
        new GroupCommit(
            loop,
            network,
            control,
            control.getSelf().getIncarnation(),
            Compression.createCompressor(environment.isSingleMachine()),
            control::getFlushInterval,
            this::isSaturated,
            versions::isPromptTarget,
            this::flushHandoffs);
    var background = new BackgroundScheduler(loop);
    var stateEngine =
        new StateEngine(
            loop,
            background,
            network,
            environment.stateDisk(),
            objectStore,
            environment.cacheBytes());
    var cores = new ParallelExecutor(loop, versions.getCoreCount(), stateEngine, metrics);
    var scheduler =
        new TaskScheduler(
            loop,
            metrics,
            cores,
            control::getFlushInterval,
            groupCommit::commitFinishedRounds,
            this::reportCrash);
    var limits = new BufferLimits();
    limits.setCacheBytes(environment.cacheBytes());
    var pipeline =
        new PipelineContext(
            versions,
            new ExternalValueCache(
                loop, environment.objectStore(), !environment.isWarmUp(), this::countWorkers),
            control::mayBeLoadingTable,
            control::listRowRequests);
    var resources =
        new WorkerResources(
            loop,
            environment.batchDecoder(),
            !environment.isWarmUp(),
            environment.isSingleMachine(),
            new OverdueCallRegistry(
                loop, network, control.getSelf().getIncarnation(), this::findAddress),
            groupCommit,
            scheduler,
            limits,
            metrics,
            new Tracer(
                loop,
                control.getSelf().getNodeId(),
                environment.stallsMs(),
                groupCommit::getSlowestReplica),
            new Connectivity(),
            new ForwarderMonitor(loop, network),
            this::addReadyChannel,
            this::requestFlush);
    return new WorkerServices(
        resources,
        pipeline,
        network,
        control,
        background,
        stateEngine,
        new CheckpointStore(loop, objectStore, control));
  }

  private boolean isSaturated() {
    return services.resources().scheduler().isSaturated();
  }

  private Foreground getForeground() {
    if (services.resources().scheduler().hasRunnableTasks()) {
      return Foreground.RUNNABLE;
    }
    return table.isEmpty() ? Foreground.NO_TASKS : Foreground.IDLE;
  }

  private @Nullable Address findAddress(Incarnation peer) {
    Member member = control.findLiveMember(peer);
    return member == null ? null : member.descriptor().address();
  }

  private Duration getLongestCall() {
    return watchdog.getLongestCall();
  }

  private void checkConnectivity() {
    isolation.checkConnectivity();
    uptime.recordCheck(isolation.isIsolated());
  }

  /** An unallocated node has no tasks, and an incarnation never becomes one again. */
  private void startTicksUnlessStandby() {
    if (!ticker.isStarted() && control.getSelf().status() != Member.Status.STANDBY) {
      watchdog.recordTick();
      ticker.start();
    }
  }

  private int countWorkers() {
    return (int)
        control.getMembers().stream()
            .filter(member -> member.isRunning() && member.descriptor().isWorker())
            .count();
  }

  /** A released machine may go silent while its former tasks still read blocks from it. */
  private void updateStatePeers() {
    List<Address> liveAddresses =
        control.getMembers().stream()
            .filter(member -> member.status() != Member.Status.FENCED)
            .filter(member -> !member.getNodeId().equals(control.getSelf().getNodeId()))
            .filter(member -> member.descriptor().isWorker())
            .map(member -> member.descriptor().address())
            .toList();
    services.stateEngine().setPeers(liveAddresses);
  }

  private void tick() {
    watchdog.recordTick();
    migrations.tick();
    watermarks.tick();
    standbys.tick();
    table.tick();
    groupCommit.onTick();
    handoffs.tick();
  }

  private void flushHandoffs() {
    handoffs.flush();
  }

  private void addReadyChannel(Channel channel) {
    handoffs.addReadyChannel(channel);
  }

  private void requestFlush(FlushRequest request) {
    flushTransport.sendRequest(request);
  }

  private void publishReport() {
    WorkerResources resources = services.resources();
    WorkerReport report =
        resources.metrics().takeReport(table.takeReports(), resources.tracer().takeReport());
    Map<String, PeerBytes> traffic = peerBytesMeter.takeTraffic();
    // The planner must not take a warm-up for load.
    control.sendReport(
        warmUp.isRunning() ? WorkerReport.createEmpty(report.coreCount()) : report,
        objectStore.takeUsage(traffic.values().stream().mapToLong(PeerBytes::crossZoneBytes).sum()),
        traffic);
    monitoredStore
        .pollProblem()
        .map(description -> new Problem(Problem.Resource.OBJECT_STORE, description))
        .ifPresent(control::reportProblem);
    if (services.stateEngine().isDiskFull()) {
      control.reportProblem(
          new Problem(Problem.Resource.DISK_SPACE, "it can run no task until space is freed"));
    }
    services.background().setWorkerLoad(report.getTotalLoad());
    callSampler.observeLoad(report);
    standbys.observeLoad(report);
    migrations.observeLoad(report);
  }

  /** The error may have interrupted any update, so nothing but the report follows it. */
  private void reportCrash(ScheduledTask task, Throwable error) {
    if (error instanceof Speculation.AbandonedError) {
      closeAndRejoin(); // The watchdog has reported any record at fault. The tasks need new code.
      return;
    }
    watchdog.recordCallFailure();
    var failure = CallFailure.ofError(task.getId(), task.getCallGuard(), error);
    // The command fences this worker, which joins again unless the JVM or the engine is at fault.
    Runnable report =
        () -> {
          var _ = control.submit(failure.createCommand(control.getSelf().getIncarnation()));
        };
    Duration delay = table.isSpeculative(task.getId()) ? SPECULATIVE_CRASH_DELAY : Duration.ZERO;
    loop.schedule(delay, report);
    if (CallFailure.mustEndProcess(error)) {
      crash =
          new IllegalStateException(
              task.getId() + " failed with " + UserCode.copyFailure(error), error);
      loop.schedule(delay.plus(CRASH_REPORT_TIMEOUT), this::throwIfCrashed);
    }
    close();
  }

  private void closeAndRejoin() {
    close();
    var _ =
        control.submit(
            new Command.SetStatus(control.getSelf().getIncarnation(), Member.Status.FENCED));
  }

  private void throwIfCrashed() {
    if (crash != null) {
      throw crash;
    }
  }

  private final class Connectivity implements ClientConnectivity {
    @Override
    public boolean isIsolated() {
      return isolation.isIsolated();
    }

    @Override
    public boolean hasRecentOutage() {
      return uptime.hasRecentOutage();
    }

    @Override
    public boolean hasMoved() {
      return control.getSelf().hasMoved();
    }

    @Override
    public @Nullable ClientOutage findLatestOutage() {
      return topicService.findLatestClientOutage();
    }
  }

  private final class ControlListener implements ControlPlane.Listener {
    @Override
    public void onFenced() {
      throwIfCrashed();
    }

    @Override
    public void onRoutesChanged(List<Route> routes) {
      for (Route route : routes) {
        services.resources().overdueCalls().recordRoute(route);
        migrations.onRouteChanged(route);
        table.reconcile(route.task());
      }
      handoffs.flush();
    }

    @Override
    public void onDeploymentChanged() {
      if (!isClosed) {
        watchdog.setCandidate(control.getCandidate());
        rollout.followDeployment();
        watermarks.onVersionChanged();
      }
    }

    @Override
    public void onMembersChanged() {
      if (!isClosed) {
        startTicksUnlessStandby();
        groupCommit.onMembersChanged();
        handoffs.onMembersChanged();
        table.onMembersChanged();
        updateStatePeers();
      }
    }

    @Override
    public void onRecoveryExpected(TaskId task, int epoch) {
      table.prepareRecovery(task, epoch + 1);
    }

    @Override
    public void onStandbysAssigned(ControlMessage.AssignStandbys assignment) {
      standbys.assignStandbys(assignment);
    }

    @Override
    public void onMigrationRequested(ControlMessage.Migrate request) {
      migrations.startMigration(request);
    }
  }
}

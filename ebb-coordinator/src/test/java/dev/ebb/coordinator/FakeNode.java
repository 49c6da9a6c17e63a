package dev.ebb.coordinator;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.BilledUsage;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.control.CoordinatorClient;
import dev.ebb.cluster.control.CoordinatorList;
import dev.ebb.cluster.control.CpuTime;
import dev.ebb.cluster.control.PositionWitness;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.trace.TraceReport;
import dev.ebb.log.LogPart;
import dev.ebb.log.replica.LogReplica;
import dev.ebb.log.writer.LogWriter;
import dev.ebb.simulation.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * One incarnation that speaks the control protocol and keeps real logs. Its tasks do no work, but
 * migrate and checkpoint.
 */
final class FakeNode implements ControlPlane.Listener {
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(1);
  private static final Duration MIGRATION_DURATION = Duration.ofMillis(50);
  private static final Duration MIGRATION_TIMEOUT = Duration.ofSeconds(2);
  private static final int MIGRATION_PAUSE_MS = 17;

  final Incarnation incarnation;
  final Machine machine;
  final Set<TaskId> outgoingTasks = new TreeSet<>();
  CoordinatorClient client;
  int coreCount = 1;
  long extraBusyNanos;
  TaskReport.Phase taskPhase = TaskReport.Phase.RUNNING;
  long deadLettersPerTask;
  int maxOutgoingCount;
  int abortsRemaining;
  boolean isIgnoringMigrations;
  boolean isCheckpointing = true;
  boolean isReporting = true;
  boolean isFenced;

  private final TestCluster cluster;
  final EventLoop loop;
  private final List<Integer> pausesMs = new ArrayList<>();
  private LogWriter writer;

  FakeNode(
      TestCluster cluster, NodeId id, Machine machine, boolean isCoordinator, boolean isStandby) {
    this.cluster = cluster;
    this.machine = machine;
    this.loop = machine.getLoop();
    this.incarnation = new Incarnation(id, loop.getRandom().nextLong());
    Network network = machine.getNetwork();
    var replica =
        new LogReplica(
            loop, network, machine.getDisk("log"), machine.getDisk("memory"), incarnation);
    var descriptor = Fixtures.createDescriptor(incarnation, network.getAddress(), isCoordinator);
    var coordinators = new CoordinatorList(cluster.listAddresses());
    coordinators.setWitness(new PositionWitness(machine.getDisk("memory"), "position"));
    loop.whenComplete(
        CoordinatorClient.join(loop, network, coordinators, descriptor, isStandby),
        joined -> {
          client = joined;
          client.addListener(this);
          replica.startCollection(loop, client);
          if (!isCoordinator) {
            writer = new LogWriter(loop, network, client, incarnation, _ -> {});
            loop.schedulePeriodically(REPORT_INTERVAL, this::runTasks);
          }
        },
        _ -> onFenced());
  }

  List<Route> listOwnRoutes() {
    return client == null
        ? List.of()
        : client.getDeployment().listTasks().stream()
            .map(client::getRoute)
            .filter(route -> route != null && route.owner().equals(incarnation))
            .toList();
  }

  @Override
  public void onMembersChanged() {
    if (writer != null) {
      writer.onMembersChanged();
    }
  }

  @Override
  public void onRoutesChanged(List<Route> routes) {
    routes.forEach(route -> outgoingTasks.remove(route.task()));
  }

  @Override
  public void onMigrationRequested(ControlMessage.Migrate request) {
    TaskId task = request.task();
    int epoch = request.epoch();
    Incarnation target = request.target();
    boolean isOwner = new Route(task, epoch, incarnation).equals(client.getRoute(task));
    if (isIgnoringMigrations || !isOwner || !outgoingTasks.add(task)) {
      return;
    }
    maxOutgoingCount = Math.max(maxOutgoingCount, outgoingTasks.size());
    loop.schedule(
        MIGRATION_DURATION,
        () -> {
          FakeNode recipient = cluster.getNode(target.node().value());
          if (abortsRemaining-- > 0 || recipient == null || !recipient.incarnation.equals(target)) {
            abortMigration(task, epoch);
          } else {
            long endIndex = writer.getDurableEndIndex();
            recipient.loop.execute(() -> recipient.receiveTask(task, epoch, endIndex));
            loop.schedule(MIGRATION_TIMEOUT, () -> abortMigration(task, epoch));
          }
        });
  }

  @Override
  public void onFenced() {
    isFenced = true;
    if (writer != null) {
      writer.close();
    }
  }

  private void abortMigration(TaskId task, int epoch) {
    client.submit(new Command.RetainTask(task, epoch, incarnation));
  }

  private void receiveTask(TaskId task, int epoch, long sourceEndIndex) {
    if (writer == null) {
      return;
    }
    pausesMs.add(MIGRATION_PAUSE_MS);
    client.submit(
        new Command.TransferTask(
            task, epoch, incarnation, sourceEndIndex, writer.getDurableEndIndex()));
  }

  private void runTasks() {
    if (!isReporting) {
      return;
    }
    var reports = new ArrayList<TaskReport>();
    for (Route route : listOwnRoutes()) {
      TaskId task = route.task();
      reports.add(
          new TaskReport(
              task,
              taskPhase,
              "",
              100,
              0,
              100,
              10_000,
              1_000_000,
              List.of(0L),
              0,
              1000,
              10,
              false,
              deadLettersPerTask));
      if (isCheckpointing) {
        client.submit(
            new Command.CommitCheckpoint(
                task, route.epoch(), incarnation, null, null, writer.getDurableEndIndex(), 1));
      }
      writer.append(List.of(new LogPart(task.shard(), Bytes.encodeUtf8("input"))));
    }
    long busyNanos = 1_000_000L * (1 + reports.size()) + extraBusyNanos;
    client.sendReport(
        new WorkerReport(
            REPORT_INTERVAL.toNanos(),
            coreCount,
            busyNanos,
            0,
            CpuTime.ofLoop(busyNanos),
            0,
            0,
            1000,
            10,
            0,
            0,
            0,
            List.of(),
            List.copyOf(pausesMs),
            reports,
            TraceReport.EMPTY),
        BilledUsage.ZERO,
        Map.of());
    pausesMs.clear();
  }
}

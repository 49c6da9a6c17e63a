package dev.ebb.connectors;

import dev.ebb.cluster.catalog.Connector;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.io.AlignedTimer;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.connectors.common.CoalescedAction;
import dev.ebb.connectors.common.ConnectorEnvironment;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Follows the leader's list of connectors, for one incarnation of a worker. */
public final class WorkerConnectors implements ControlPlane.Listener {
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(1);

  private final ConnectorEnvironment environment;
  private final ControlPlane control;
  private final CoalescedAction reconciliation;
  private final Map<Long, ConnectorInstance> instancesByRevision = new LinkedHashMap<>();
  private @Nullable Cancellable reporting;
  private boolean isFenced;

  private WorkerConnectors(ConnectorEnvironment environment) {
    this.environment = environment;
    control = environment.control();
    reconciliation = new CoalescedAction(environment.loop(), this::reconcileInstances);
  }

  /** Runs the connectors until the worker is fenced. Call it on the worker's loop. */
  public static void start(ConnectorEnvironment environment) {
    var connectors = new WorkerConnectors(environment);
    environment.control().addListener(connectors);
    connectors.reconciliation.requestRun();
  }

  @Override
  public void onConnectorsChanged() {
    reconciliation.requestRun();
  }

  @Override
  public void onRoutesChanged(List<Route> routes) {
    reconciliation.requestRun();
  }

  @Override
  public void onMembersChanged() {
    reconciliation.requestRun();
  }

  @Override
  public void onDeploymentChanged() {
    reconciliation.requestRun();
  }

  @Override
  public void onFenced() {
    isFenced = true;
    reconcileInstances();
    stopReporting();
  }

  /** An active worker connects before it has a partition, so that a migration need not wait. */
  private void reconcileInstances() {
    List<Connector> connectors =
        isFenced || control.getSelf().status() == Member.Status.STANDBY
            ? List.of()
            : control.getConnectors();
    Set<Long> revisions = connectors.stream().map(Connector::revision).collect(Collectors.toSet());
    instancesByRevision.forEach(
        (revision, instance) -> {
          if (!revisions.contains(revision)) {
            instance.stopConnector();
          }
        });
    for (Connector connector : connectors) {
      instancesByRevision
          .computeIfAbsent(
              connector.revision(),
              _ -> new ConnectorInstance(environment, connector, this::sendReports))
          .followConnector(connector);
    }
    if (reporting == null && !connectors.isEmpty()) {
      reporting = new AlignedTimer(environment.loop(), REPORT_INTERVAL, this::runPeriodicWork);
    }
  }

  private void runPeriodicWork() {
    reconcileInstances();
    sendReports();
  }

  private void sendReports() {
    instancesByRevision.values().removeIf(ConnectorInstance::hasStopped);
    if (!isFenced) {
      control.reportConnectors(
          instancesByRevision.values().stream().map(ConnectorInstance::takeReport).toList());
    }
    if (instancesByRevision.isEmpty() && control.isLeaderResponsive()) {
      stopReporting();
    }
  }

  private void stopReporting() {
    if (reporting != null) {
      reporting.cancel();
      reporting = null;
    }
  }
}

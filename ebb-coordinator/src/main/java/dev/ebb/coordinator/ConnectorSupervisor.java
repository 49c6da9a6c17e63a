package dev.ebb.coordinator;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.catalog.CatalogChange;
import dev.ebb.cluster.catalog.Connector;
import dev.ebb.cluster.catalog.ConnectorChange;
import dev.ebb.cluster.catalog.ConnectorDefinition;
import dev.ebb.cluster.control.ConnectorReport;
import dev.ebb.cluster.control.ConnectorReport.Problem;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.coordinator.state.ClusterState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Announces the running connectors, combines their reports, and releases abandoned ones. */
final class ConnectorSupervisor {
  /** An attached command renews its lease twice a second. */
  static final Duration LEASE_DURATION = Duration.ofSeconds(5);

  private record Lease(long commandId, long expiryNanos) {}

  private final EventLoop loop;
  private final ClusterState state;
  private final Proposer proposer;
  private final Map<Incarnation, List<ConnectorReport>> reportsByWorker = new LinkedHashMap<>();
  private final Map<String, Long> copiedRecordCounts = new HashMap<>();
  private final Map<String, Long> skippedRecordCounts = new HashMap<>();
  private final Map<String, Lease> leases = new HashMap<>();

  ConnectorSupervisor(EventLoop loop, ClusterState state, Proposer proposer) {
    this.loop = loop;
    this.state = state;
    this.proposer = proposer;
  }

  ControlMessage.Connectors createAnnouncement() {
    return new ControlMessage.Connectors(
        state.getCatalog().listConnectors().stream().filter(Connector::isRunning).toList());
  }

  void recordReports(Incarnation worker, List<ConnectorReport> reports) {
    reportsByWorker.put(worker, reports);
    for (ConnectorReport report : reports) {
      copiedRecordCounts.merge(report.name(), report.copiedRecords(), Long::sum);
      skippedRecordCounts.merge(report.name(), report.skippedRecords(), Long::sum);
    }
  }

  ConnectorStatus.Lease renewLease(String name, long commandId) {
    Optional<Connector> connector =
        streamListed().filter(each -> each.getName().equals(name)).findAny();
    Optional<Connector> own = connector.filter(each -> each.definition().commandId() == commandId);
    own.ifPresent(this::startLease);
    return new ConnectorStatus.Lease(
        state.getClusterId(),
        connector.map(each -> describeConnector(each, own.isPresent())).orElse(null),
        own.isEmpty(),
        connector.filter(each -> each.state() == Connector.State.PREPARED).isPresent());
  }

  /** Call it often. */
  void releaseAbandonedConnectors() {
    reportsByWorker.keySet().removeIf(state.getMembership()::isFenced);
    for (Connector connector : state.getCatalog().listConnectors()) {
      ConnectorDefinition definition = connector.definition();
      Lease lease = leases.get(definition.name());
      if (!connector.isRunning() || definition.isDetached()) {
        leases.remove(definition.name());
      } else if (lease == null || lease.commandId != definition.commandId()) {
        startLease(connector);
      } else if (loop.getNanoTime() - lease.expiryNanos > 0) {
        startLease(connector);
        var release = new ConnectorChange.Release(definition.commandId());
        proposer.propose(
            new Command.ChangeCatalog(
                new CatalogChange.ChangeConnector(definition.name(), release)));
      }
    }
  }

  List<ConnectorStatus> listConnectors(boolean includesReasons) {
    return streamListed().map(each -> describeConnector(each, includesReasons)).toList();
  }

  List<String> describeWaits(boolean includesReasons) {
    var waits = new ArrayList<String>();
    for (ConnectorStatus connector : listConnectors(includesReasons)) {
      if (connector.error() != null) {
        waits.add("connector '%s': %s".formatted(connector.name(), connector.error()));
      } else if (connector.state().equals("interrupted")) {
        waits.add(
            "connector '%s' has lost its settings in a restore or a recovery; repeat its command, or stop it"
                .formatted(connector.name()));
      }
    }
    return waits;
  }

  private Stream<Connector> streamListed() {
    return state.getCatalog().listConnectors().stream()
        .filter(each -> each.state() != Connector.State.REMOVED);
  }

  private void startLease(Connector connector) {
    leases.put(
        connector.getName(),
        new Lease(
            connector.definition().commandId(), loop.getNanoTime() + LEASE_DURATION.toNanos()));
  }

  /** The reasons of rejections are users' data. */
  private ConnectorStatus describeConnector(Connector connector, boolean includesReasons) {
    ConnectorDefinition definition = connector.definition();
    List<ConnectorReport> reports =
        reportsByWorker.values().stream()
            .flatMap(List::stream)
            .filter(report -> report.name().equals(definition.name()))
            .filter(report -> report.revision() == connector.revision())
            .toList();
    Optional<Problem> problem =
        reports.stream()
            .filter(_ -> connector.isRunning())
            .flatMap(report -> Stream.ofNullable(report.problem()))
            .max(Problem.SEVERITY_ORDER)
            .map(each -> includesReasons ? each : each.withoutReason());
    String stateName =
        switch (connector.state()) {
          case PREPARING -> "starting";
          case PREPARED -> "running";
          case RELEASED, STOPPED, INTERRUPTED, REMOVED ->
              reports.isEmpty() ? formatName(connector.state()) : "stopping";
        };
    return new ConnectorStatus(
        definition.name(),
        definition.type(),
        definition.topic(),
        definition.target(),
        problem.map(each -> formatName(each.severity())).orElse(stateName),
        definition.isDetached(),
        reports.stream().mapToLong(ConnectorReport::lagRecords).sum(),
        copiedRecordCounts.getOrDefault(definition.name(), 0L),
        skippedRecordCounts.getOrDefault(definition.name(), 0L),
        problem.map(Problem::message).orElse(null));
  }

  private static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}

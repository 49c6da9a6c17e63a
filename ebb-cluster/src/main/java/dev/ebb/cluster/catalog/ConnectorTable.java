package dev.ebb.cluster.catalog;

import dev.ebb.cluster.Outcome;
import dev.ebb.cluster.catalog.Connector.State;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The connectors of a {@link Catalog}. */
final class ConnectorTable {
  static final int MAX_CONNECTOR_COUNT = 200;

  /** All running connectors are announced to the workers in one message. */
  private static final int MAX_TOTAL_BYTES = 4 << 20;

  private static final Outcome ACCEPTED = new Outcome.Accepted();
  private static final Outcome OUTDATED = new Outcome.Rejected("the connector has changed");

  /** What the table needs of the consumer groups. */
  interface Groups {
    GroupRecord getGroup(String groupId);

    Outcome addOffsets(String groupId, long timeMs, List<CommittedOffset> offsets);

    void removeSinkGroup(String groupId);
  }

  private final Map<String, Connector> connectors = new TreeMap<>();
  private final Groups groups;

  ConnectorTable(List<Connector> stored, Groups groups) {
    this.groups = groups;
    stored.forEach(this::storeConnector);
  }

  List<Connector> listConnectors() {
    return List.copyOf(connectors.values());
  }

  /**
   * Returns whether {@code groupId} is that of a running sink, in this cluster or an earlier one.
   */
  boolean hasRunningSink(String groupId) {
    return SinkGroups.isSinkGroup(groupId)
        && connectors.values().stream()
            .filter(connector -> connector.isRunning() && !connector.definition().isSource())
            .anyMatch(connector -> SinkGroups.belongsToSink(groupId, connector.definition()));
  }

  boolean isPreparingSink(String topic) {
    return connectors.values().stream()
        .filter(connector -> connector.state() == State.PREPARING)
        .map(Connector::definition)
        .anyMatch(definition -> !definition.isSource() && definition.topic().equals(topic));
  }

  Outcome apply(String clusterId, String name, ConnectorChange change) {
    Connector connector = connectors.get(name);
    if (change instanceof ConnectorChange.Start start) {
      return startConnector(connector, start);
    }
    if (change instanceof ConnectorChange.Restore(Connector restored)) {
      return storeConnector(restored);
    }
    if (connector == null || connector.state() == State.REMOVED) {
      return new Outcome.Rejected("no connector is named '" + name + "'; see 'ebb connect list'");
    }
    String groupId = SinkGroups.getGroupId(clusterId, connector.definition());
    return switch (change) {
      case ConnectorChange.Release(long commandId) -> releaseConnector(connector, commandId);
      case ConnectorChange.Stop() -> storeConnector(connector.markStopped(State.STOPPED));
      case ConnectorChange.Remove() -> removeConnector(connector, groupId);
      case ConnectorChange.Rewind rewind -> rewindSource(connector, rewind);
      case ConnectorChange.Skip skip -> skipRecords(connector, skip);
      case ConnectorChange.PrepareSource prepare -> prepareSource(connector, prepare);
      case ConnectorChange.PrepareSink prepare -> prepareSink(connector, groupId, prepare);
      case ConnectorChange.SwapSinkOffsets swap -> swapOffsets(connector, groupId, swap);
      case ConnectorChange.Start _, ConnectorChange.Restore _ -> throw new AssertionError(change);
    };
  }

  private Outcome startConnector(@Nullable Connector previous, ConnectorChange.Start start) {
    ConnectorDefinition definition = start.definition();
    if (!hasSpaceFor(definition)) {
      return new Outcome.Rejected(
          "a cluster has at most %d connectors, with %d MiB of settings; see 'ebb connect remove'"
              .formatted(MAX_CONNECTOR_COUNT, MAX_TOTAL_BYTES >> 20));
    }
    if (previous == null || previous.state() == State.REMOVED) {
      SourceAssignment assignment =
          previous != null && previous.definition().isSourceOfSameTopics(definition)
              ? previous.assignment()
              : null;
      return storeConnector(
          new Connector(definition, start.revision(), State.PREPARING, null, assignment, 0));
    }
    ConnectorDefinition replaced = previous.definition();
    if (!replaced.type().equals(definition.type())
        || !replaced.topic().equals(definition.topic())) {
      return new Outcome.Rejected("another connector is named '" + definition.name() + "'");
    }
    // A stopped connector's progress is still its owner's.
    boolean isOwned = previous.isRunning() || replaced.owner() != null;
    if (isOwned
        && !start.isAdministrator()
        && !Objects.equals(replaced.owner(), definition.owner())) {
      return new Outcome.Rejected(
          "the connector '%s' is another user's, so replacing it needs the right 'administer'"
              .formatted(definition.name()));
    }
    return restartConnector(previous, definition, start.revision());
  }

  private boolean hasSpaceFor(ConnectorDefinition added) {
    List<ConnectorDefinition> definitions =
        Stream.concat(
                Stream.of(added),
                connectors.values().stream()
                    .filter(other -> other.state() != State.REMOVED)
                    .map(Connector::definition)
                    .filter(other -> !other.name().equals(added.name())))
            .toList();
    return definitions.size() <= MAX_CONNECTOR_COUNT
        && definitions.stream()
                .mapToInt(each -> ConnectorDefinition.CODEC.toByteArray(each).length)
                .sum()
            <= MAX_TOTAL_BYTES;
  }

  private Outcome restartConnector(
      Connector previous, ConnectorDefinition definition, long revision) {
    return previous.revision() == revision
        ? ACCEPTED
        : storeConnector(
            new Connector(
                definition,
                revision,
                State.PREPARING,
                previous.rewindTimeMs(),
                previous.assignment(),
                previous.rewindId()));
  }

  private Outcome releaseConnector(Connector connector, long commandId) {
    ConnectorDefinition definition = connector.definition();
    boolean isAttached =
        connector.isRunning() && !definition.isDetached() && definition.commandId() == commandId;
    return isAttached ? storeConnector(connector.markStopped(State.RELEASED)) : ACCEPTED;
  }

  private Outcome removeConnector(Connector connector, String groupId) {
    if (connector.isRunning()) {
      return new Outcome.Rejected(
          "the connector '" + connector.getName() + "' runs; stop it first");
    }
    if (connector.assignment() != null) {
      return storeConnector(connector.markStopped(State.REMOVED));
    }
    connectors.remove(connector.getName());
    if (!connector.definition().isSource()) {
      groups.removeSinkGroup(groupId);
    }
    return ACCEPTED;
  }

  private Outcome rewindSource(Connector connector, ConnectorChange.Rewind rewind) {
    if (!connector.definition().isSource()) {
      return new Outcome.Rejected(
          "'" + connector.getName() + "' is a sink; only a source can be rewound");
    }
    var rewound =
        new Connector(
            connector.definition(),
            connector.revision(),
            connector.state(),
            rewind.timeMs(),
            connector.assignment(),
            rewind.revision());
    return connector.isRunning()
        ? restartConnector(rewound, connector.definition(), rewind.revision())
        : storeConnector(rewound);
  }

  private Outcome skipRecords(Connector connector, ConnectorChange.Skip skip) {
    if (connector.definition().isSource() || !connector.isRunning()) {
      return new Outcome.Rejected(
          "'"
              + connector.getName()
              + "' is no running sink; a stopped one takes --skip at its start");
    }
    return restartConnector(
        connector, connector.definition().withSkippedIds(skip.recordIds()), skip.revision());
  }

  private Outcome prepareSource(Connector connector, ConnectorChange.PrepareSource prepare) {
    if (!connector.isRunning() || connector.revision() != prepare.revision()) {
      return OUTDATED;
    }
    SourceAssignment assignment = prepare.assignment();
    if (connector.state() == State.PREPARED) {
      return extendAssignment(connector, assignment);
    }
    // Two copiers of one partition would interleave their sequence numbers.
    for (Connector other : connectors.values()) {
      if (other.state() == State.PREPARED
          && other.definition().isSourceOfSameTopics(connector.definition())
          && other.assignment() != null
          && other.assignment().sourceId().equals(assignment.sourceId())) {
        return new Outcome.Rejected(
            "the connector '" + other.getName() + "' " + ConnectorChange.PrepareSource.CONFLICT);
      }
    }
    return storeConnector(connector.markPrepared(assignment));
  }

  /** Keeps the existing partitions as they are, since a second preparation may repeat a rewind. */
  private Outcome extendAssignment(Connector connector, SourceAssignment latest) {
    SourceAssignment previous = Objects.requireNonNull(connector.assignment());
    List<Long> startPositions =
        Stream.concat(
                previous.startPositions().stream(),
                latest.startPositions().stream().skip(previous.getPartitionCount()))
            .toList();
    return previous.identity().mayBe(latest.identity())
        ? storeConnector(
            connector.markPrepared(
                new SourceAssignment(
                    previous.sourceId(),
                    previous.startTimeMs(),
                    startPositions,
                    previous.identity().addIdsOf(latest.identity()))))
        : OUTDATED;
  }

  private Outcome prepareSink(
      Connector connector, String groupId, ConnectorChange.PrepareSink prepare) {
    if (!connector.isRunning() || connector.revision() != prepare.revision()) {
      return OUTDATED;
    }
    if (connector.state() == State.PREPARED) {
      return ACCEPTED;
    }
    Outcome outcome = groups.addOffsets(groupId, prepare.timeMs(), prepare.offsets());
    return outcome.isAccepted() ? storeConnector(connector.markPrepared(null)) : outcome;
  }

  private Outcome swapOffsets(
      Connector connector, String groupId, ConnectorChange.SwapSinkOffsets swap) {
    boolean isCurrent =
        connector.state() == State.PREPARED && connector.revision() == swap.revision();
    Map<Integer, SinkCursor> cursors = SinkCursor.decodeAll(groups.getGroup(groupId));
    for (int index = 0; index < swap.offsets().size(); index++) {
      SinkCursor stored =
          cursors.getOrDefault(swap.offsets().get(index).partition(), SinkCursor.START);
      SinkCursor next = SinkCursor.decode(swap.offsets().get(index));
      boolean isAcquired = next.writerId() != null && !next.writerId().equals(stored.writerId());
      if ((isAcquired && !isCurrent)
          || !(stored.equals(SinkCursor.decode(swap.expected().get(index)))
              || stored.equals(next))) {
        return OUTDATED;
      }
    }
    return groups.addOffsets(groupId, swap.timeMs(), swap.offsets());
  }

  private Outcome storeConnector(Connector connector) {
    connectors.put(connector.getName(), connector);
    return ACCEPTED;
  }
}

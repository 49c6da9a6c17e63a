package dev.ebb.connectors.sink;

import dev.ebb.api.sink.TransactionalSink;
import dev.ebb.api.sink.TransactionalSink.Position;
import dev.ebb.cluster.catalog.CatalogAnswer;
import dev.ebb.cluster.catalog.CatalogClient;
import dev.ebb.cluster.catalog.CommittedOffset;
import dev.ebb.cluster.catalog.ConnectorChange;
import dev.ebb.cluster.catalog.ConnectorDefinition;
import dev.ebb.cluster.catalog.GroupRecord;
import dev.ebb.cluster.catalog.SinkCursor;
import dev.ebb.cluster.catalog.SinkGroups;
import dev.ebb.connectors.common.ConnectorException;
import dev.ebb.gateway.rpc.RpcException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides where a sink starts, from its own progress and that of other clusters' sinks. A restored
 * cluster has the groups of its predecessors' sinks, with offsets that are valid here. Calls block.
 *
 * @param oldestOffsets supplies the first offset of each partition
 */
record SinkPreparation(SinkServices services, Supplier<List<Long>> oldestOffsets) {
  private static final Duration CATALOG_TIMEOUT = Duration.ofSeconds(10);

  ConnectorChange prepareSink() throws IOException, InterruptedException {
    services.sink().prepareTarget();
    Map<Integer, SinkCursor> cursors = awaitRelease();
    Map<Integer, Long> offsets =
        services.sink() instanceof TransactionalSink sink
            ? prepareOffsets(sink, cursors)
            : prepareOffsets(cursors);
    List<CommittedOffset> entries =
        Stream.concat(cursors.keySet().stream(), offsets.keySet().stream())
            .distinct()
            .map(
                partition ->
                    cursors
                        .getOrDefault(partition, SinkCursor.START)
                        .moveTo(offsets.getOrDefault(partition, 0L), null)
                        .encode(services.getDefinition().topic(), partition))
            .toList();
    return new ConnectorChange.PrepareSink(
        services.connector().revision(), services.loop().getWallTimeMs(), entries);
  }

  /** No writer can acquire a partition during the preparation. */
  private Map<Integer, SinkCursor> awaitRelease() throws InterruptedException {
    long pollCount = WriterClaims.RELEASE_TIMEOUT.dividedBy(WriterClaims.POLL_INTERVAL);
    while (true) {
      Map<Integer, SinkCursor> cursors = SinkCursor.decodeAll(readGroup(services.getGroupId()));
      if (pollCount-- == 0
          || cursors.values().stream().allMatch(cursor -> cursor.writerId() == null)) {
        return cursors;
      }
      Thread.sleep(WriterClaims.POLL_INTERVAL);
    }
  }

  private Map<Integer, Long> prepareOffsets(
      TransactionalSink sink, Map<Integer, SinkCursor> cursors)
      throws IOException, InterruptedException {
    WriterClaims.fenceWriters(sink, cursors.values());
    SequencedMap<String, Position> positions = sink.readPositions();
    if (!positions.containsKey(services.clusterId())) {
      sink.storeStartOffsets(findStartOffsets(positions));
      positions = sink.readPositions();
    }
    return Objects.requireNonNull(
            positions.get(services.clusterId()), "the sink has not stored its start offsets")
        .offsets();
  }

  /**
   * Without offsets in the target, nothing shows that another cluster has stopped at its backup.
   */
  private Map<Integer, Long> prepareOffsets(Map<Integer, SinkCursor> cursors)
      throws InterruptedException {
    if (!cursors.isEmpty()) {
      return cursors.entrySet().stream()
          .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().offset()));
    }
    ConnectorDefinition definition = services.getDefinition();
    for (CatalogAnswer.GroupSummary group : callCatalog(CatalogClient::listGroups).reversed()) {
      if (SinkGroups.findClusterId(group.id(), definition.topic(), definition.target())
          .isPresent()) {
        requireDuplicatesAllowed(group.id());
        return checkLoss(readGroup(group.id()));
      }
    }
    return listOldestOffsets();
  }

  private Map<Integer, Long> findStartOffsets(SequencedMap<String, Position> positions)
      throws InterruptedException {
    for (var other : positions.reversed().entrySet()) {
      GroupRecord restored =
          readGroup(SinkGroups.getGroupId(other.getKey(), services.getDefinition()));
      if (!restored.offsets().isEmpty()) {
        return checkLoss(selectGroup(restored, other.getValue()));
      }
      if (other.getValue().hasAdvanced()) {
        requireDuplicatesAllowed(restored.id());
      }
    }
    return listOldestOffsets();
  }

  /** Returns the group whose offsets were {@code position} before the restore. */
  private GroupRecord selectGroup(GroupRecord committed, Position position)
      throws InterruptedException {
    GroupRecord pending = readGroup(SinkGroups.getPendingGroupId(committed.id()));
    if (hasIdentity(pending, SinkGroups.identifyPendingOffsets(position.offsets()))) {
      return pending;
    }
    if (!hasIdentity(committed, SinkGroups.identifyCommittedOffsets(position.offsets()))) {
      requireDuplicatesAllowed(committed.id());
    }
    return committed;
  }

  private Map<Integer, Long> checkLoss(GroupRecord restored) {
    if (restored.offsets().stream()
            .anyMatch(each -> each.metadata().endsWith(SinkGroups.LOSS_MARKER))
        && !services.getDefinition().options().allowsLoss()) {
      throw ConnectorException.createFailure(
          "before the backup, retention deleted records after the offsets of the sink %s; --allow-loss skips them"
              .formatted(restored.id()));
    }
    return restored.offsets().stream()
        .collect(Collectors.toMap(CommittedOffset::partition, CommittedOffset::offset));
  }

  private static boolean hasIdentity(GroupRecord group, String identity) {
    return !group.offsets().isEmpty()
        && group.offsets().stream()
            .allMatch(each -> each.metadata().replace(SinkGroups.LOSS_MARKER, "").equals(identity));
  }

  private void requireDuplicatesAllowed(String sinkId) {
    if (!services.getDefinition().options().allowsDuplicates()) {
      throw ConnectorException.createRefusal(
          ("the sink %s of another cluster may have copied records that this one would repeat;"
               + " --allow-duplicates resumes at the offsets in the backup, or else at the oldest"
               + " record")
              .formatted(sinkId));
    }
  }

  private Map<Integer, Long> listOldestOffsets() {
    List<Long> offsets = oldestOffsets.get();
    return IntStream.range(0, offsets.size())
        .boxed()
        .collect(Collectors.toMap(index -> index, offsets::get));
  }

  private GroupRecord readGroup(String groupId) throws InterruptedException {
    return callCatalog(catalog -> catalog.describeGroup(groupId));
  }

  private <T> T callCatalog(Function<CatalogClient, CompletableFuture<T>> call)
      throws InterruptedException {
    try {
      return CompletableFuture.completedFuture(services.catalog())
          .thenComposeAsync(call, services.loop())
          .get(CATALOG_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException _) {
      throw new RpcException(RpcException.Kind.UNAVAILABLE, "the coordinators have no leader");
    }
  }
}

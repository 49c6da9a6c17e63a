package dev.ebb.backup;

import dev.ebb.api.Pipeline;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.catalog.Catalog;
import dev.ebb.cluster.catalog.CatalogChange;
import dev.ebb.cluster.catalog.CommittedOffset;
import dev.ebb.cluster.catalog.Connector;
import dev.ebb.cluster.catalog.ConnectorChange;
import dev.ebb.cluster.catalog.Generation;
import dev.ebb.cluster.catalog.GroupRecord;
import dev.ebb.cluster.catalog.RestoredPosition;
import dev.ebb.cluster.catalog.SinkGroups;
import dev.ebb.cluster.catalog.TopicSettings;
import dev.ebb.cluster.metadata.ClusterDescription;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.worker.format.TaskSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * The topic settings, connectors and consumer groups of a backup. The groups lose their members.
 */
final class RestoredCatalog {
  /**
   * Keeps a group's change within {@link CatalogChange#MAX_PART_BYTES}, with the longest metadata.
   */
  private static final int OFFSETS_PER_CHANGE = 32;

  private record Partition(String topic, int index) {}

  private final ClusterDescription source;
  private final List<GroupRecord> groups;
  private final Map<Partition, Long> startOffsets = new HashMap<>();

  RestoredCatalog(ClusterDescription source, Checkpoints checkpoints) {
    this.source = source;
    groups =
        source.catalog().groups().stream()
            .flatMap(group -> RestoredSinkGroups.expandGroup(group, source.clusterId()))
            .toList();
    List<Integer> shardCounts =
        source.deployment().chains().stream().map(Deployment.ChainDescriptor::shardCount).toList();
    checkpoints
        .manifests()
        .forEach(
            (task, manifest) -> {
              for (TaskSnapshot.OutputPosition output : manifest.snapshot().outputs()) {
                int index = getPartition(output.topic(), task, shardCounts);
                startOffsets.put(new Partition(output.topic(), index), output.startOffset());
              }
            });
  }

  /**
   * Returns the partition of {@code topic} that {@code task} writes. Every task has dead letters.
   */
  static int getPartition(String topic, TaskId task, List<Integer> shardCounts) {
    return topic.equals(Pipeline.DEAD_LETTER_TOPIC)
        ? shardCounts.stream().limit(task.chain()).reduce(task.shard(), Integer::sum)
        : task.shard();
  }

  Map<String, List<CommittedOffset>> getOffsetsByGroup() {
    var offsets = new TreeMap<String, List<CommittedOffset>>();
    for (GroupRecord group : groups) {
      offsets.put(group.id(), group.offsets().stream().map(this::skipDeletedRecords).toList());
    }
    return offsets;
  }

  /**
   * Retention may have passed an offset between its reading and the cut. A consumer would find it
   * out of range, and by default skip to the partition's end.
   */
  private CommittedOffset skipDeletedRecords(CommittedOffset committed) {
    long startOffset =
        startOffsets.getOrDefault(new Partition(committed.topic(), committed.partition()), 0L);
    return new CommittedOffset(
        committed.topic(),
        committed.partition(),
        Math.max(committed.offset(), startOffset),
        committed.metadata());
  }

  /** A sink must not skip records unnoticed, and its restored offsets are past the deleted ones. */
  private List<CommittedOffset> addSinkPosition(GroupRecord group, List<CommittedOffset> restored) {
    if (!SinkGroups.isSinkGroup(group.id())) {
      return restored;
    }
    var position = RestoredPosition.decode(group);
    return (hasDeletedUnreadRecords(group) ? position.withLoss() : position).encode(restored);
  }

  private boolean hasDeletedUnreadRecords(GroupRecord group) {
    var offsets = new HashMap<Partition, Long>();
    group
        .offsets()
        .forEach(each -> offsets.put(new Partition(each.topic(), each.partition()), each.offset()));
    Set<String> topics =
        offsets.keySet().stream().map(Partition::topic).collect(Collectors.toSet());
    return startOffsets.entrySet().stream()
        .anyMatch(
            start ->
                topics.contains(start.getKey().topic)
                    && start.getValue() > offsets.getOrDefault(start.getKey(), 0L));
  }

  /** Returns the changes that create the catalog, with {@code offsetsByGroup} as its offsets. */
  List<CatalogChange> createChanges(Map<String, List<CommittedOffset>> offsetsByGroup) {
    Catalog.Snapshot catalog = source.catalog();
    var changes = new ArrayList<CatalogChange>();
    for (TopicSettings topic : catalog.topics()) {
      changes.add(
          new CatalogChange.ConfigureTopic(
              topic.topic(),
              topic.allowsDuplicates(),
              topic.retentionMs(),
              topic.retentionBytes(),
              topic.deletesUnread()));
    }
    for (Connector connector : catalog.connectors()) {
      changes.add(
          new CatalogChange.ChangeConnector(
              connector.getName(), new ConnectorChange.Restore(connector)));
    }
    // A group that was active at the backup still is, and so protects its unread records.
    long ageMs = Math.max(0, System.currentTimeMillis() - source.timeMs());
    for (GroupRecord group : groups) {
      long revision = GroupRecord.ABSENT_REVISION;
      var generation = new Generation(0, group.generation().protocolType(), "", List.of());
      for (List<CommittedOffset> offsets :
          addSinkPosition(group, offsetsByGroup.getOrDefault(group.id(), List.of())).stream()
              .gather(Gatherers.windowFixed(OFFSETS_PER_CHANGE))
              .toList()) {
        changes.add(
            new CatalogChange.UpdateGroup(
                group.id(),
                revision,
                ++revision,
                group.updateTimeMs() + ageMs,
                generation,
                offsets,
                group.owner()));
      }
    }
    return changes;
  }
}

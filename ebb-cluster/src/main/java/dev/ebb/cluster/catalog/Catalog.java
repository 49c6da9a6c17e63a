package dev.ebb.cluster.catalog;

import dev.ebb.cluster.Outcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The consumer groups, topic settings and connectors, as a part of the coordinators' replicated
 * state.
 */
public final class Catalog {
  /** The outcome of an update for which deleting the inactive groups does not free enough space. */
  public static final Outcome FULL = new Outcome.Rejected("the consumer groups exceed their space");

  /** The outcome of deleting the group of a running sink, which names the partitions' writers. */
  public static final Outcome SINK_RUNS = new Outcome.Rejected("the group's sink runs");

  static final long MAX_GROUP_BYTES = 32 << 20;

  private static final Outcome ACCEPTED = new Outcome.Accepted();
  private static final Outcome CONFLICT = new Outcome.Rejected("the group has another revision");
  private static final Comparator<CommittedOffset> PARTITION_ORDER =
      Comparator.comparing(CommittedOffset::topic).thenComparingInt(CommittedOffset::partition);

  /** The catalog's content, with the least recently updated group first. */
  public record Snapshot(
      List<GroupRecord> groups, List<TopicSettings> topics, List<Connector> connectors) {
    public static final Snapshot EMPTY = new Snapshot(List.of(), List.of(), List.of());

    /** Returns the form that may be written to an object store or a backup. */
    public Snapshot withoutCredentials() {
      return new Snapshot(
          groups, topics, connectors.stream().map(Connector::withoutSettings).toList());
    }
  }

  /** Each group's offsets are in {@link #PARTITION_ORDER}. */
  private final LinkedHashMap<String, GroupRecord> groups = new LinkedHashMap<>();

  private final Map<String, TopicSettings> topics = new TreeMap<>();
  private final ConnectorTable connectors;
  private long groupBytes;
  private Renumbering renumbering;

  public Catalog(Snapshot snapshot) {
    this(snapshot, Renumbering.NONE);
  }

  public Catalog(Snapshot snapshot, Renumbering renumbering) {
    this.renumbering = renumbering;
    connectors = new ConnectorTable(snapshot.connectors(), new SinkGroupAccess());
    snapshot.groups().forEach(this::addGroup);
    snapshot.topics().forEach(settings -> topics.put(settings.topic(), settings));
  }

  public Snapshot createSnapshot() {
    return new Snapshot(
        List.copyOf(groups.values()), List.copyOf(topics.values()), listConnectors());
  }

  public List<Connector> listConnectors() {
    return connectors.listConnectors();
  }

  public Renumbering getRenumbering() {
    return renumbering;
  }

  /** Names each record that a sink cannot pass without an operator. */
  public List<String> describeBlockedSinks() {
    var descriptions = new ArrayList<String>();
    for (GroupRecord group : groups.values()) {
      if (SinkGroups.isSinkGroup(group.id())) {
        for (CommittedOffset committed : group.offsets()) {
          if (SinkCursor.decode(committed).isRejected()) {
            descriptions.add(
                "a sink of '%s' has stopped, since its target rejects record %d:%d"
                    .formatted(committed.topic(), committed.partition(), committed.offset()));
          }
        }
      }
    }
    return descriptions;
  }

  public Outcome apply(String clusterId, CatalogChange change) {
    return switch (change) {
      case CatalogChange.UpdateGroup update -> updateGroup(update);
      case CatalogChange.DeleteGroup(String groupId, long expectedRevision) -> {
        GroupRecord group = getGroup(groupId);
        if (group.exists() && group.revision() != expectedRevision) {
          yield CONFLICT;
        }
        if (connectors.hasRunningSink(groupId)) {
          yield SINK_RUNS;
        }
        if (SinkGroups.isSinkGroup(groupId)
            && !SinkGroups.belongsToOtherCluster(groupId, clusterId)) {
          removeSinkGroup(groupId);
        } else {
          removeGroup(groupId);
        }
        yield ACCEPTED;
      }
      case CatalogChange.ConfigureTopic configure -> {
        TopicSettings previous =
            TopicSettings.find(configure.topic(), List.copyOf(topics.values()));
        topics.put(configure.topic(), configure.applyTo(previous));
        yield ACCEPTED;
      }
      case CatalogChange.SetRenumbering update -> {
        renumbering = update.renumbering();
        yield ACCEPTED;
      }
      case CatalogChange.ChangeConnector update ->
          connectors.apply(clusterId, update.name(), update.change());
    };
  }

  public CatalogAnswer answer(CatalogQuery query) {
    return switch (query) {
      case CatalogQuery.DescribeGroup(String groupId) ->
          new CatalogAnswer.Group(getGroup(groupId), renumbering);
      case CatalogQuery.ListGroups() ->
          new CatalogAnswer.Groups(groups.values().stream().map(Catalog::summarizeGroup).toList());
      case CatalogQuery.ListSettings() -> new CatalogAnswer.Settings(List.copyOf(topics.values()));
      case CatalogQuery.ReadContent() ->
          new CatalogAnswer.Content(createSnapshot().withoutCredentials());
      case CatalogQuery.FindUnreadOffsets(String topic, List<Integer> partitions, long nowMs) ->
          new CatalogAnswer.UnreadOffsets(
              partitions.stream()
                  .map(partition -> findUnreadOffset(topic, partition, nowMs))
                  .toList());
    };
  }

  private Outcome updateGroup(CatalogChange.UpdateGroup update) {
    GroupRecord previous = getGroup(update.groupId());
    if (previous.revision() != update.expectedRevision()) {
      return previous.revision() == update.revision() ? ACCEPTED : CONFLICT;
    }
    var offsets = new TreeSet<>(PARTITION_ORDER);
    offsets.addAll(update.offsets().reversed()); // A set keeps the first of equal elements.
    offsets.addAll(previous.offsets());
    var group =
        new GroupRecord(
            update.groupId(),
            update.revision(),
            update.timeMs(),
            Objects.requireNonNullElse(update.generation(), previous.generation()),
            List.copyOf(offsets),
            update.owner());
    long addedBytes = group.estimateBytes() - (previous.exists() ? previous.estimateBytes() : 0);
    while (addedBytes > 0 && groupBytes + addedBytes > MAX_GROUP_BYTES) {
      GroupRecord oldest =
          groups.values().stream()
              .filter(other -> !other.id().equals(group.id()))
              .findFirst()
              .orElse(null);
      if (oldest == null || isActive(oldest, update.timeMs())) {
        return FULL;
      }
      removeGroup(oldest.id());
    }
    removeGroup(group.id());
    addGroup(group);
    return ACCEPTED;
  }

  private long findUnreadOffset(String topic, int partition, long nowMs) {
    if (connectors.isPreparingSink(topic)) {
      return 0; // Its first offsets are the oldest ones, which it has read and not yet committed.
    }
    var key = new CommittedOffset(topic, partition, 0, "");
    long lowest = Long.MAX_VALUE;
    var sinks = new HashSet<String>();
    for (GroupRecord group : groups.sequencedValues().reversed()) {
      if (SinkGroups.isSinkGroup(group.id())
          && !sinks.add(SinkGroups.removeClusterId(group.id()))) {
        continue; // The sink has resumed after a restore, and commits to a later group.
      }
      int index = Collections.binarySearch(group.offsets(), key, PARTITION_ORDER);
      if (index >= 0 && isActive(group, nowMs)) {
        lowest = Math.min(lowest, group.offsets().get(index).offset());
      } else if (group.isActive(nowMs) && isSubscribed(group, topic, -index - 1)) {
        return 0;
      }
    }
    return lowest;
  }

  /**
   * A subscribed group reads all partitions, but librdkafka commits none before its first record.
   * The group's other offsets in {@code topic} are next to {@code insertionIndex}.
   */
  private static boolean isSubscribed(GroupRecord group, String topic, int insertionIndex) {
    List<CommittedOffset> offsets = group.offsets();
    return !group.generation().protocolType().isEmpty()
        && offsets
            .subList(Math.max(0, insertionIndex - 1), Math.min(offsets.size(), insertionIndex + 1))
            .stream()
            .anyMatch(offset -> offset.topic().equals(topic));
  }

  private boolean isActive(GroupRecord group, long nowMs) {
    return group.isActive(nowMs) || connectors.hasRunningSink(group.id());
  }

  private GroupRecord getGroup(String groupId) {
    return groups.getOrDefault(groupId, GroupRecord.createAbsent(groupId));
  }

  private void addGroup(GroupRecord group) {
    groups.put(group.id(), group);
    groupBytes += group.estimateBytes();
  }

  private void removeGroup(String groupId) {
    GroupRecord removed = groups.remove(groupId);
    groupBytes -= removed == null ? 0 : removed.estimateBytes();
  }

  /**
   * Keeps the names of the writers that may still commit, for the next start to fence. The groups
   * of the sink's predecessors would hold back retention again, so they become inactive.
   */
  private void removeSinkGroup(String groupId) {
    GroupRecord removed = getGroup(groupId);
    removeGroup(groupId);
    String sinkId = SinkGroups.removeClusterId(groupId);
    groups.replaceAll(
        (id, group) ->
            SinkGroups.isSinkGroup(id) && SinkGroups.removeClusterId(id).equals(sinkId)
                ? group.deactivate(group.offsets())
                : group);
    var writers = new ArrayList<CommittedOffset>();
    for (CommittedOffset committed : removed.offsets()) {
      String writerId = SinkCursor.decode(committed).writerId();
      if (writerId != null) {
        writers.add(
            new SinkCursor(SinkCursor.NO_OFFSET, writerId, /* isRejected= */ false)
                .encode(committed.topic(), committed.partition()));
      }
    }
    if (!writers.isEmpty()) {
      addGroup(removed.deactivate(writers));
    }
  }

  private static CatalogAnswer.GroupSummary summarizeGroup(GroupRecord group) {
    Generation generation = group.generation();
    return new CatalogAnswer.GroupSummary(
        group.id(), generation.protocolType(), generation.members().size());
  }

  private final class SinkGroupAccess implements ConnectorTable.Groups {
    @Override
    public GroupRecord getGroup(String groupId) {
      return Catalog.this.getGroup(groupId);
    }

    @Override
    public Outcome addOffsets(String groupId, long timeMs, List<CommittedOffset> offsets) {
      GroupRecord group = getGroup(groupId);
      return updateGroup(
          new CatalogChange.UpdateGroup(
              groupId,
              group.revision(),
              group.revision() + 1,
              timeMs,
              null,
              offsets,
              group.owner()));
    }

    @Override
    public void removeSinkGroup(String groupId) {
      Catalog.this.removeSinkGroup(groupId);
    }
  }
}

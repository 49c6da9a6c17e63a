package dev.ebb.cluster.catalog;

import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The consumer groups of sinks, whose entries are {@link SinkCursor}s. They hold back retention,
 * and get into backups. Each belongs to one cluster. A restored cluster has those of its
 * predecessors, whose offsets tell its own sink where to resume.
 *
 * <p>A target holds a sink's true position, in offsets that a restore may renumber. So the restore
 * stores a {@link RestoredPosition} as the metadata of each group's new offsets.
 */
public final class SinkGroups {
  private static final String PREFIX = "ebb-sink:";
  private static final String PENDING_PREFIX = "pending-";
  private static final Pattern PENDING_METADATA = Pattern.compile("pending=(\\d{1,18})");

  private SinkGroups() {}

  public static String getGroupId(String clusterId, String topic, String target) {
    return PREFIX + clusterId + ":" + topic + ":" + target;
  }

  public static String getGroupId(String clusterId, ConnectorDefinition sink) {
    return getGroupId(clusterId, sink.topic(), sink.target());
  }

  public static boolean isSinkGroup(String groupId) {
    return groupId.startsWith(PREFIX);
  }

  /** Returns the id of the cluster in which {@code groupId} is the group of the given sink. */
  public static Optional<String> findClusterId(String groupId, String topic, String target) {
    return isSinkGroup(groupId) && removeClusterId(groupId).equals(topic + ":" + target)
        ? Optional.of(groupId.substring(PREFIX.length(), groupId.indexOf(':', PREFIX.length())))
        : Optional.empty();
  }

  static boolean belongsToSink(String groupId, ConnectorDefinition sink) {
    return findClusterId(groupId, sink.topic(), sink.target()).isPresent();
  }

  /** Returns the part of a sink group's id that it shares with its predecessors. */
  static String removeClusterId(String groupId) {
    return groupId.substring(groupId.indexOf(':', PREFIX.length()) + 1);
  }

  public static boolean belongsToOtherCluster(String groupId, String clusterId) {
    return isSinkGroup(groupId) && !groupId.startsWith(PREFIX + clusterId + ":");
  }

  /** Returns the end of the open transaction, which a sink outside the cluster has stored. */
  public static OptionalLong findPendingOffset(CommittedOffset committed) {
    Matcher matcher = PENDING_METADATA.matcher(committed.metadata());
    return matcher.matches()
        ? OptionalLong.of(Long.parseLong(matcher.group(1)))
        : OptionalLong.empty();
  }

  /** Returns the group in which a restore stores the {@link #findPendingOffset pending offsets}. */
  public static String getPendingGroupId(String groupId) {
    return groupId.replaceFirst("^" + PREFIX, PREFIX + PENDING_PREFIX);
  }

  /** Identifies committed offsets after a restore has renumbered them. */
  public static String identifyCommittedOffsets(Map<Integer, Long> offsetsByPartition) {
    return Long.toString(offsetsByPartition.values().stream().mapToLong(Long::longValue).sum());
  }

  /** Like {@link #identifyCommittedOffsets}, for offsets that may exceed the true position. */
  public static String identifyPendingOffsets(Map<Integer, Long> offsetsByPartition) {
    var offsets = new TreeMap<>(offsetsByPartition);
    offsets.values().removeIf(offset -> offset == 0);
    return UUID.nameUUIDFromBytes(offsets.toString().getBytes(StandardCharsets.UTF_8)).toString();
  }
}

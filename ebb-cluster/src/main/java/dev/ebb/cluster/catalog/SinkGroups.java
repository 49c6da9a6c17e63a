package dev.ebb.cluster.catalog;

import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The consumer groups of {@code ebb connect sink}. Each belongs to one cluster. A restored cluster
 * has those of its predecessors, whose offsets tell its own sink where to resume.
 *
 * <p>Kafka holds a sink's true position, in offsets that a restore may renumber. So before each
 * transaction commits, the sink stores its start as the group's offsets, and its end as their
 * metadata. Wherever the sink stops, its position is one of the two, and a restore translates both.
 */
public final class SinkGroups {
  /** Ends the metadata of restored offsets if retention had deleted records after them. */
  public static final String LOSS_MARKER = " lost";

  /** The metadata of an offset whose record the sink's target has rejected. */
  public static final String REJECTION_MARKER = "rejected";

  private static final String PREFIX = "ebb-sink:";
  private static final String PENDING_PREFIX = "pending=";
  private static final Pattern PENDING_METADATA = Pattern.compile(PENDING_PREFIX + "(\\d{1,18})");

  private SinkGroups() {}

  /** Returns the start of the id of each sink group that belongs to {@code clusterId}. */
  public static String getIdPrefix(String clusterId) {
    return PREFIX + clusterId + ":";
  }

  public static boolean isSinkGroup(String groupId) {
    return groupId.startsWith(PREFIX);
  }

  /** Returns the part of a sink group's id that it shares with its predecessors. */
  static String removeClusterId(String groupId) {
    return groupId.substring(groupId.indexOf(':', PREFIX.length()) + 1);
  }

  public static boolean belongsToOtherCluster(String groupId, String clusterId) {
    return isSinkGroup(groupId) && !groupId.startsWith(getIdPrefix(clusterId));
  }

  /** Returns the metadata of an offset that the open transaction advances to {@code endOffset}. */
  public static String formatPendingOffset(long endOffset) {
    return PENDING_PREFIX + endOffset;
  }

  /** Returns nothing for an offset that a restore or an earlier release has stored. */
  public static OptionalLong findPendingOffset(CommittedOffset committed) {
    if (committed.metadata().equals(REJECTION_MARKER)) {
      return OptionalLong.of(committed.offset());
    }
    Matcher matcher = PENDING_METADATA.matcher(committed.metadata());
    return matcher.matches()
        ? OptionalLong.of(Long.parseLong(matcher.group(1)))
        : OptionalLong.empty();
  }

  /** Returns the group in which a restore stores the end of the last transaction of a sink. */
  public static String getPendingGroupId(String groupId) {
    return groupId.replaceFirst("^" + PREFIX, PREFIX + "pending-");
  }

  /**
   * Identifies committed offsets after a restore has renumbered them. Their sum suffices, since
   * none exceeds the true position.
   */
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

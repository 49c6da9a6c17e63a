package dev.ebb.cluster.catalog;

/**
 * The consumer groups of {@code ebb connect sink}. Each belongs to one cluster. A restored cluster
 * has those of its predecessors, whose offsets tell its own sink where to resume.
 */
public final class SinkGroups {
  /** Ends the metadata of restored offsets if retention had deleted records after them. */
  public static final String LOSS_MARKER = " lost";

  private static final String PREFIX = "ebb-sink:";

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
}

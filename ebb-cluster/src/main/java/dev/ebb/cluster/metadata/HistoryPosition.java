package dev.ebb.cluster.metadata;

/**
 * Identifies one state of the metadata. The version alone does not, since coordinators that have
 * lost commands count the same versions again.
 *
 * @param termId drawn at random by the leader that was in office
 * @param version the number of commands that were applied, rejected ones too
 */
public record HistoryPosition(String clusterId, long termId, long version) {
  /** Returns whether a node that has seen {@code other} should remember this position instead. */
  public boolean supersedes(HistoryPosition other) {
    return !clusterId.equals(other.clusterId) || version > other.version;
  }
}

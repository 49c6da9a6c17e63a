package dev.ebb.cluster.catalog;

import java.util.List;

/** The output partitions whose records a restore with another shard count has renumbered. */
public record Renumbering(List<Topic> topics) {
  public static final Renumbering NONE = new Renumbering(List.of());

  /**
   * The first {@code partitionCount} partitions of a topic. Those that a later deploy adds are
   * numbered from 0.
   */
  public record Topic(String name, int partitionCount, long minValidOffset) {}

  /** Returns whether {@code commit} has an offset from before the restore. 0 is always valid. */
  public boolean isForeignOffset(CommittedOffset commit) {
    return commit.offset() > 0
        && topics.stream()
            .anyMatch(
                topic ->
                    topic.name.equals(commit.topic())
                        && commit.partition() < topic.partitionCount
                        && commit.offset() < topic.minValidOffset);
  }
}

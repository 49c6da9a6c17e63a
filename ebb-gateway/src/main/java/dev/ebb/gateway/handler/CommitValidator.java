package dev.ebb.gateway.handler;

import dev.ebb.cluster.catalog.CommittedOffset;
import dev.ebb.gateway.group.Group;
import dev.ebb.worker.format.Discontinuity;
import dev.ebb.worker.topic.FetchResult;
import dev.ebb.worker.topic.TopicService;
import dev.ebb.worker.topic.TopicService.Leader;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;

/**
 * Keeps a consumer that has outlived a change of the shard count from replacing its group's
 * restored offsets with its own. Only a partition's owner can tell those from a rewind. The commit
 * does not wait for its answer, since later commits would overtake it, and is retried instead.
 */
public final class CommitValidator {
  /** What the owner has answered. All foreign offsets are below all valid ones. */
  private static final class Bounds {
    long maxForeignOffset;
    long minValidOffset = Long.MAX_VALUE;
    boolean isQueryPending;
  }

  private final TopicService service;
  private final TopicDirectory directory;
  private final RemotePartitions remotePartitions;
  private final Map<TopicPartition, Bounds> boundsByPartition = new HashMap<>();

  public CommitValidator(
      TopicService service, TopicDirectory directory, RemotePartitions remotePartitions) {
    this.service = service;
    this.directory = directory;
    this.remotePartitions = remotePartitions;
  }

  /** Returns why {@code offsets} must not be stored now, or {@link Errors#NONE}. */
  Errors checkOffsets(Group group, List<CommittedOffset> offsets) {
    List<Errors> errors = offsets.stream().map(offset -> checkOffset(group, offset)).toList();
    return errors.stream().filter(error -> error != Errors.NONE).findFirst().orElse(Errors.NONE);
  }

  private Errors checkOffset(Group group, CommittedOffset commit) {
    long loadedOffset = group.getLoadedOffset(commit.topic(), commit.partition());
    if (!Discontinuity.hasSkipped(loadedOffset)
        || commit.offset() >= loadedOffset
        || commit.offset() <= 0) {
      return Errors.NONE;
    }
    Bounds bounds =
        boundsByPartition.computeIfAbsent(
            new TopicPartition(commit.topic(), commit.partition()), _ -> new Bounds());
    if (commit.offset() >= bounds.minValidOffset) {
      return Errors.NONE;
    }
    if (commit.offset() <= bounds.maxForeignOffset) {
      return Errors.POLICY_VIOLATION;
    }
    queryOwner(commit, bounds);
    return Errors.COORDINATOR_LOAD_IN_PROGRESS;
  }

  private void queryOwner(CommittedOffset commit, Bounds bounds) {
    TopicDescriptor topic = directory.findTopic(commit.topic());
    Leader owner = topic == null ? null : service.getLeader(topic, commit.partition());
    if (topic == null || owner == null || bounds.isQueryPending) {
      return;
    }
    bounds.isQueryPending = true;
    remotePartitions
        .getOutputReader(owner.broker().node())
        .fetch(
            topic,
            commit.partition(),
            commit.offset(),
            1,
            result -> {
              bounds.isQueryPending = false;
              switch (result) {
                case FetchResult.Records _ -> bounds.minValidOffset = commit.offset();
                case FetchResult.ForeignOffset() -> bounds.maxForeignOffset = commit.offset();
                case FetchResult.NotLeader() -> {}
              }
            });
  }
}

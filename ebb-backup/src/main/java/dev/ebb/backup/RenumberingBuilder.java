package dev.ebb.backup;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.catalog.Renumbering;
import dev.ebb.worker.output.OutputPartition;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BinaryOperator;

/** Collects the base offsets of a restored cluster's output partitions. Thread-safe. */
final class RenumberingBuilder {
  private final List<Integer> shardCounts;
  private final Map<String, Renumbering.Topic> topics = new ConcurrentSkipListMap<>();

  RenumberingBuilder(List<Integer> shardCounts) {
    this.shardCounts = shardCounts;
  }

  /** {@code baseOffset} is 0 if the partition of {@code task} was never renumbered. */
  void addPartition(String topic, TaskId task, long baseOffset) {
    if (baseOffset > 0) {
      topics.merge(
          topic,
          new Renumbering.Topic(
              topic,
              RestoredCatalog.getPartition(topic, task, shardCounts) + 1,
              baseOffset - OutputPartition.BASE_OFFSET_MARGIN),
          BinaryOperator.maxBy(Comparator.comparingInt(Renumbering.Topic::partitionCount)));
    }
  }

  Renumbering buildRenumbering() {
    return new Renumbering(List.copyOf(topics.values()));
  }
}

package dev.ebb.connectors.sink;

import dev.ebb.cluster.catalog.GroupRecord;
import dev.ebb.cluster.catalog.SinkCursor;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Measures a sink's lag from its group while its preparation waits, as through an outage. */
final class LagMeter {
  private final SinkServices services;
  private final List<SinkPartition> partitions = new ArrayList<>();
  private Set<Integer> assignedIndexes = Set.of();

  LagMeter(SinkServices services) {
    this.services = services;
  }

  void assignPartitions(TopicDescriptor topic, Set<Integer> indexes) {
    if (!indexes.equals(assignedIndexes)) {
      assignedIndexes = Set.copyOf(indexes);
      services
          .loop()
          .whenSucceeded(
              services.catalog().describeGroup(services.getGroupId()),
              group -> seekPartitions(topic, group));
    }
  }

  long measureLag() {
    return partitions.stream().mapToLong(SinkPartition::measureLag).sum();
  }

  private void seekPartitions(TopicDescriptor topic, GroupRecord group) {
    Map<Integer, SinkCursor> cursors = SinkCursor.decodeAll(group);
    partitions.clear();
    for (int index : assignedIndexes) {
      var partition = new SinkPartition(services, topic, index, () -> {});
      partition.seekTo(cursors.getOrDefault(index, SinkCursor.START));
      partitions.add(partition);
    }
  }
}

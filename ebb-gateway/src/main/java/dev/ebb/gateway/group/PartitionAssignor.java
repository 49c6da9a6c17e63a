package dev.ebb.gateway.group;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/** The values of {@code group.remote.assignor}. */
public enum PartitionAssignor {
  /** Balances each topic, and moves as few of its partitions as that allows. */
  UNIFORM {
    @Override
    void assignTopic(
        List<TopicPartition> partitions,
        List<String> subscribers,
        Map<TopicPartition, String> previous,
        Map<TopicPartition, String> owners) {
      Map<String, Integer> otherCounts = countByOwner(List.copyOf(owners.keySet()), owners);
      Map<String, Integer> previousCounts = countByOwner(partitions, previous);
      // The first get one partition more. That evens out the totals, and then avoids moves.
      List<String> ordered =
          subscribers.stream()
              .sorted(
                  Comparator.<String>comparingInt(id -> otherCounts.getOrDefault(id, 0))
                      .thenComparingInt(id -> -previousCounts.getOrDefault(id, 0)))
              .toList();
      var quotas = new HashMap<String, Integer>();
      for (int index = 0; index < ordered.size(); index++) {
        quotas.put(ordered.get(index), Math.ceilDiv(partitions.size() - index, ordered.size()));
      }
      var unassigned = new ArrayList<TopicPartition>();
      for (TopicPartition partition : partitions) {
        String owner = previous.get(partition);
        if (owner != null && quotas.merge(owner, -1, Integer::sum) >= 0) {
          owners.put(partition, owner);
        } else {
          unassigned.add(partition);
        }
      }
      for (String id : ordered) {
        for (int count = quotas.getOrDefault(id, 0); count > 0; count--) {
          owners.put(unassigned.removeLast(), id);
        }
      }
    }
  },

  /** Gives members with equal subscriptions the same partition numbers of each topic. */
  RANGE {
    @Override
    void assignTopic(
        List<TopicPartition> partitions,
        List<String> subscribers,
        Map<TopicPartition, String> previous,
        Map<TopicPartition, String> owners) {
      for (TopicPartition partition : partitions) {
        owners.put(
            partition,
            subscribers.get(partition.partition() * subscribers.size() / partitions.size()));
      }
    }
  };

  public static Optional<PartitionAssignor> findByName(String name) {
    return Arrays.stream(values()).filter(each -> each.getName().equals(name)).findAny();
  }

  String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the id of the member that is to own each subscribed partition. */
  Map<TopicPartition, String> assignPartitions(
      Map<String, Integer> partitionCounts,
      Map<String, List<String>> subscribersByTopic,
      Map<TopicPartition, String> previous) {
    var owners = new HashMap<TopicPartition, String>();
    subscribersByTopic.forEach(
        (topic, subscribers) ->
            assignTopic(
                IntStream.range(0, partitionCounts.getOrDefault(topic, 0))
                    .mapToObj(index -> new TopicPartition(topic, index))
                    .toList(),
                subscribers,
                previous,
                owners));
    return owners;
  }

  /** Adds the {@code partitions} of one topic to {@code owners}. */
  abstract void assignTopic(
      List<TopicPartition> partitions,
      List<String> subscribers,
      Map<TopicPartition, String> previous,
      Map<TopicPartition, String> owners);

  private static Map<String, Integer> countByOwner(
      List<TopicPartition> partitions, Map<TopicPartition, String> owners) {
    var counts = new HashMap<String, Integer>();
    partitions.stream()
        .filter(owners::containsKey)
        .forEach(partition -> counts.merge(owners.get(partition), 1, Integer::sum));
    return counts;
  }
}

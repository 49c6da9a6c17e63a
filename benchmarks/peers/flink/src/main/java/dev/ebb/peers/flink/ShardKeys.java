package dev.ebb.peers.flink;

import java.io.Serializable;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.flink.runtime.state.KeyGroupRangeAssignment;

/**
 * Gives each shard a Flink key whose key group is that shard, so that subtasks get equal shares.
 */
final class ShardKeys implements Serializable {
  private final Integer[] keys;

  ShardKeys(int shardCount) {
    keys = new Integer[shardCount];
    Arrays.setAll(
        keys,
        shard ->
            IntStream.iterate(0, key -> key + 1)
                .filter(key -> KeyGroupRangeAssignment.assignToKeyGroup(key, shardCount) == shard)
                .findFirst()
                .orElseThrow());
  }

  int getCount() {
    return keys.length;
  }

  Integer getKey(int shard) {
    return keys[shard];
  }

  /** Maps each partition to a key group of the subtask to which the Kafka source assigns it. */
  int[] mapPartitionsToShards(String topic, int parallelism) {
    if (keys.length % parallelism != 0) {
      throw new IllegalArgumentException(
          "parallelism " + parallelism + " must divide the partition count " + keys.length);
    }
    int firstSubtask = ((topic.hashCode() * 31) & Integer.MAX_VALUE) % parallelism;
    int shardsPerSubtask = keys.length / parallelism;
    return IntStream.range(0, keys.length)
        .map(
            partition ->
                (firstSubtask + partition) % parallelism * shardsPerSubtask
                    + partition / parallelism)
        .toArray();
  }
}

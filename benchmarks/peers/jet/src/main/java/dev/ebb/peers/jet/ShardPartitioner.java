package dev.ebb.peers.jet;

import com.hazelcast.jet.core.DefaultPartitionStrategy;
import com.hazelcast.jet.core.Partitioner;
import java.util.Arrays;

/**
 * Agrees with the default partitioner, by which Jet routes a restored snapshot, without serializing
 * the shard for each record.
 */
final class ShardPartitioner implements Partitioner<Integer> {
  private final int[] partitionsByShard = new int[ChainProcessor.SHARD_COUNT];

  @Override
  public void init(DefaultPartitionStrategy strategy) {
    Arrays.setAll(partitionsByShard, strategy::getPartition);
  }

  @Override
  public int getPartition(Integer shard, int partitionCount) {
    return partitionsByShard[shard];
  }
}

package dev.ebb.cluster.metadata;

import java.util.Map;

/**
 * The numbers from which a new chain's shard count follows. Channels grow with the product of two
 * chains' counts, and clients' batches shrink with the partition count, so both are kept low.
 *
 * @param shardCount of the chains that give records their first key
 * @param partitionCount of each input topic
 * @param countsByStage of the later chains that have these stages, in place of their default
 */
public record ShardCounts(int shardCount, int partitionCount, Map<String, Integer> countsByStage) {
  private static final int SMALL_CLUSTER_SHARD_COUNT = 24;

  /** Up to here, a connection from each client to each worker costs less than a further handoff. */
  private static final int MAX_DIRECT_SHARD_COUNT = 256;

  private static final int SHARDS_PER_DOWNSTREAM_SHARD = 8;
  private static final int SMALL_CLUSTER_DOWNSTREAM_SHARD_COUNT = 8;
  private static final int SHARDS_PER_INPUT_PARTITION = 8;
  private static final int INPUT_PARTITIONS_PER_OUTPUT_PARTITION = 4;

  public ShardCounts {
    if (partitionCount < 1 || partitionCount > shardCount) {
      throw new IllegalArgumentException(
          "the partition count must be from 1 to the shard count, %d, but is %d"
              .formatted(shardCount, partitionCount));
    }
    countsByStage = Map.copyOf(countsByStage);
    countsByStage.forEach(
        (stage, count) -> {
          if (count < 1 || count > shardCount) {
            throw new IllegalArgumentException(
                "the shard count of stage '%s' must be from 1 to the first chain's, %d, but is %d"
                    .formatted(stage, shardCount, count));
          }
        });
  }

  public ShardCounts(int shardCount, int partitionCount) {
    this(shardCount, partitionCount, Map.of());
  }

  public ShardCounts withCountsByStage(Map<String, Integer> counts) {
    return new ShardCounts(shardCount, partitionCount, counts);
  }

  /** Returns two shards for each of {@code maxWorkers}, or up to four in a small cluster. */
  public static int chooseShardCount(int maxWorkers) {
    return Math.clamp(SMALL_CLUSTER_SHARD_COUNT, 2 * maxWorkers, 4 * maxWorkers);
  }

  /** Adds the default partition count to {@code shardCount}. */
  public static ShardCounts of(int shardCount) {
    return new ShardCounts(
        shardCount,
        shardCount <= MAX_DIRECT_SHARD_COUNT
            ? shardCount
            : shardCount / SHARDS_PER_INPUT_PARTITION);
  }

  /**
   * Returns whether source chains end before their first key, so that producers reach few workers.
   */
  public boolean hasIngressChains() {
    return partitionCount < shardCount;
  }

  /**
   * Returns the default count of a chain whose inputs have a key already. Every block sends a slice
   * to each of its shards: see journal/decisions/shards-per-chain.md.
   */
  public int getDownstreamShardCount() {
    return Math.clamp(
        SMALL_CLUSTER_DOWNSTREAM_SHARD_COUNT,
        Math.ceilDiv(shardCount, SHARDS_PER_DOWNSTREAM_SHARD),
        Math.ceilDiv(shardCount, 2));
  }

  /** Returns the count of a chain that has only an output topic. */
  public int getOutputPartitionCount() {
    return Math.ceilDiv(partitionCount, INPUT_PARTITIONS_PER_OUTPUT_PARTITION);
  }
}

package dev.ebb.faults.cluster;

/**
 * The limits between which a campaign changes the worker count, and the pipeline's shards.
 *
 * @param hasDedicatedCoordinators if false, the coordinators are workers too
 * @param hasIngressChain if true, the input topic has fewer partitions than the pipeline has shards
 */
public record ClusterSize(
    int minWorkerCount,
    int maxWorkerCount,
    boolean hasDedicatedCoordinators,
    boolean hasIngressChain) {
  public ClusterSize {
    if (minWorkerCount < Cluster.COORDINATOR_COUNT || maxWorkerCount <= minWorkerCount) {
      throw new IllegalArgumentException(
          "expected 3 <= --min-workers < --max-workers, but got %d and %d"
              .formatted(minWorkerCount, maxWorkerCount));
    }
  }

  public int getShardCount() {
    return maxWorkerCount + 3;
  }

  int getPartitionCount() {
    return hasIngressChain ? getShardCount() / 2 : getShardCount();
  }

  int getNodeCount() {
    return maxWorkerCount + (hasDedicatedCoordinators ? Cluster.COORDINATOR_COUNT : 0);
  }
}

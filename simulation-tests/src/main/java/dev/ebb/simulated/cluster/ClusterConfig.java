package dev.ebb.simulated.cluster;

import java.util.random.RandomGenerator;

/**
 * The shape of a simulated cluster.
 *
 * @param areCoordinatorsWorkers whether the first workers also coordinate, or further nodes do
 * @param cacheBytes each worker's state cache
 */
public record ClusterConfig(
    int coordinatorCount,
    boolean areCoordinatorsWorkers,
    int workerCount,
    int shardCount,
    boolean isChainingEnabled,
    long cacheBytes) {

  /** Draws a configuration. The smaller caches make the pipelines spill, evict and merge. */
  public static ClusterConfig draw(RandomGenerator random) {
    return new ClusterConfig(
        random.nextBoolean() ? 3 : 1,
        random.nextBoolean(),
        random.nextInt(4, 7),
        random.nextInt(3, 7),
        random.nextInt(4) > 0,
        (128L << 10) << random.nextInt(6));
  }
}

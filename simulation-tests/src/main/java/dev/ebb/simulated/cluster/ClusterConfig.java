package dev.ebb.simulated.cluster;

import dev.ebb.worker.WorkerEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The shape of a simulated cluster.
 *
 * @param areCoordinatorsWorkers whether the first workers also coordinate, or further nodes do
 * @param cacheBytes each worker's state cache
 * @param minWorkerCount the workers at the start; the others stand by
 * @param zoneCount the zones, to which nodes are assigned in turn
 * @param relayThresholdScale multiplies the worker count from which handoffs are relayed
 * @param partitionCount of each input topic
 * @param keepsStandbys whether tasks have standbys outside their migrations
 */
public record ClusterConfig(
    int coordinatorCount,
    boolean areCoordinatorsWorkers,
    int workerCount,
    int shardCount,
    boolean isChainingEnabled,
    long cacheBytes,
    int minWorkerCount,
    int zoneCount,
    double relayThresholdScale,
    int partitionCount,
    boolean keepsStandbys,
    Duration checkpointInterval) {
  private static final int DEFAULT_MIN_WORKER_COUNT = 3;

  /** Never relayed, always relayed, and switching between three and four workers. */
  private static final List<Double> RELAY_THRESHOLD_SCALES = List.of(1.0, 0.0, 0.107);

  /** Describes a cluster in one zone that starts with three workers. */
  public ClusterConfig(
      int coordinatorCount,
      boolean areCoordinatorsWorkers,
      int workerCount,
      int shardCount,
      boolean isChainingEnabled,
      long cacheBytes) {
    this(
        coordinatorCount,
        areCoordinatorsWorkers,
        workerCount,
        shardCount,
        isChainingEnabled,
        cacheBytes,
        DEFAULT_MIN_WORKER_COUNT,
        1,
        1);
  }

  /** Describes a cluster without ingress chains. */
  public ClusterConfig(
      int coordinatorCount,
      boolean areCoordinatorsWorkers,
      int workerCount,
      int shardCount,
      boolean isChainingEnabled,
      long cacheBytes,
      int minWorkerCount,
      int zoneCount,
      double relayThresholdScale) {
    this(
        coordinatorCount,
        areCoordinatorsWorkers,
        workerCount,
        shardCount,
        isChainingEnabled,
        cacheBytes,
        minWorkerCount,
        zoneCount,
        relayThresholdScale,
        shardCount,
        /* keepsStandbys= */ true,
        WorkerEnvironment.MAX_CHECKPOINT_INTERVAL);
  }

  public ClusterConfig withIngressChains() {
    return new ClusterConfig(
        coordinatorCount,
        areCoordinatorsWorkers,
        workerCount,
        shardCount,
        isChainingEnabled,
        cacheBytes,
        minWorkerCount,
        zoneCount,
        relayThresholdScale,
        shardCount - 1,
        keepsStandbys,
        checkpointInterval);
  }

  public ClusterConfig withoutStandbys() {
    return new ClusterConfig(
        coordinatorCount,
        areCoordinatorsWorkers,
        workerCount,
        shardCount,
        isChainingEnabled,
        cacheBytes,
        minWorkerCount,
        zoneCount,
        relayThresholdScale,
        partitionCount,
        /* keepsStandbys= */ false,
        checkpointInterval);
  }

  /** Draws a configuration. The smaller caches make the pipelines spill, evict and merge. */
  public static ClusterConfig draw(RandomGenerator random) {
    return new ClusterConfig(
        random.nextBoolean() ? 3 : 1,
        random.nextBoolean(),
        random.nextInt(4, 7),
        random.nextInt(3, 7),
        random.nextInt(4) > 0,
        (128L << 10) << random.nextInt(6),
        DEFAULT_MIN_WORKER_COUNT,
        1,
        RELAY_THRESHOLD_SCALES.get(random.nextInt(RELAY_THRESHOLD_SCALES.size())));
  }
}

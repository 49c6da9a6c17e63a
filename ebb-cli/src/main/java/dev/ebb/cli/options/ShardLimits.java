package dev.ebb.cli.options;

import dev.ebb.cluster.system.ConfigurationException;

/** Refuses shard counts whose tasks the nodes could not run, since the count cannot change. */
public final class ShardLimits {
  private static final int MAX_SHARD_COUNT = 20_000;

  /** With 10,800 tasks each, workers miss their heartbeats even with almost no input. */
  private static final int MAX_TASKS_PER_WORKER = 6500;

  private ShardLimits() {}

  public static void checkShardCount(int shardCount) {
    if (shardCount < 1) {
      throw new ConfigurationException("--shards must be at least 1, but is " + shardCount);
    }
    if (shardCount > MAX_SHARD_COUNT) {
      throw new ConfigurationException(
          "--shards must be at most " + MAX_SHARD_COUNT + ", but is " + shardCount);
    }
  }

  /** The tasks must also fit the workers that remain after one has failed. */
  static void checkTaskCount(int taskCount, int maxWorkers) {
    int workerCount = Math.ceilDiv(taskCount, MAX_TASKS_PER_WORKER);
    if (workerCount > Math.max(1, maxWorkers - 1)) {
      throw new ConfigurationException(
          ("--shards gives the pipeline %d tasks, and a worker runs at most %d, also after another"
                  + " has failed: lower --shards, or allow at least %d workers instead of %d")
              .formatted(taskCount, MAX_TASKS_PER_WORKER, workerCount + 1, maxWorkers));
    }
  }
}

package dev.ebb.cli.options;

import dev.ebb.cluster.system.ConfigurationException;
import dev.ebb.worker.WorkerEnvironment;
import java.time.Duration;
import picocli.CommandLine.Option;

/** How a worker runs its tasks. */
public final class TaskOptions {
  @Option(
      names = "--record-timeout",
      paramLabel = "DURATION",
      description = "The time in one stage after which a record stops its task. Default: 30s.")
  private Duration recordTimeout = Duration.ofSeconds(30);

  // 2s shortens the failover of a task without a standby, but costs CPU time and object-store
  // requests all day: see journal/decisions/failover-time.md.
  @Option(
      names = "--checkpoint-interval",
      paramLabel = "DURATION",
      description = "The longest time between checkpoints. Default: 30s.")
  private Duration checkpointInterval = WorkerEnvironment.MAX_CHECKPOINT_INTERVAL;

  public Duration getCheckpointInterval() {
    if (checkpointInterval.toSeconds() < 1
        || checkpointInterval.compareTo(WorkerEnvironment.MAX_CHECKPOINT_INTERVAL) > 0) {
      throw new ConfigurationException(
          "--checkpoint-interval is "
              + checkpointInterval.toMillis()
              + "ms; it must be from 1s to 30s");
    }
    return checkpointInterval;
  }

  public Duration getRecordTimeout() {
    if (recordTimeout.toSeconds() < 1) {
      throw new ConfigurationException(
          "--record-timeout is " + recordTimeout.toMillis() + "ms; the minimum is 1s");
    }
    return recordTimeout;
  }
}

package dev.ebb.cluster.trace;

import dev.ebb.cluster.TaskId;
import java.util.List;

/**
 * What delays one task, and which keys occupy it.
 *
 * @param oldestInputAgeMs the time so far of the oldest traced input whose outputs have not left,
 *     including its waits in the producer and in earlier chains
 * @param isThrottling whether it has delayed or refused a producer since the previous report
 * @param hotKeys those of the latest sampling window
 */
public record TaskDiagnostics(
    TaskId task, long oldestInputAgeMs, boolean isThrottling, List<KeyLoad> hotKeys) {
  /**
   * A sampled estimate for one key.
   *
   * @param key the start of the key's text form
   * @param rate its records and timers per second
   * @param cores the execution time of its calls, with their share of the task's other work
   */
  public record KeyLoad(String key, double rate, double cores) {}
}

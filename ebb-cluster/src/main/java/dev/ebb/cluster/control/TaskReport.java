package dev.ebb.cluster.control;

import dev.ebb.cluster.TaskId;
import java.util.Collections;
import java.util.List;

/**
 * One task's part of a {@link WorkerReport}.
 *
 * @param detail what the task waits for, or an empty string
 * @param ingressRecords records admitted from producers
 * @param ingressTimestampMs the latest timestamp that the producers gave those records, or 0
 * @param processedRecords inputs processed, from producers and from other tasks
 * @param inputBytes the size of the inputs admitted, as the log stores them
 * @param executionNanos the time spent on those inputs, from decoding to encoding
 * @param sentRecords the handoffs to each chain, by chain number
 * @param backlogRecords inputs that are durable and still unprocessed
 * @param stateBytes the size of the task's state files
 * @param cachedBytes the size of the task's entries in the cache
 * @param isBackpressured whether the task waits for other tasks to take its outputs
 * @param deadLetterCount the task's dead letters, since its start or its last accepted loss or
 *     divergence
 */
public record TaskReport(
    TaskId task,
    Phase phase,
    String detail,
    long ingressRecords,
    long ingressTimestampMs,
    long processedRecords,
    long inputBytes,
    long executionNanos,
    List<Long> sentRecords,
    long backlogRecords,
    long stateBytes,
    long cachedBytes,
    boolean isBackpressured,
    long deadLetterCount,
    TaskProgress progress,
    StateFootprint footprint) {
  /** Creates the report of a task that has no {@link TaskProgress}. */
  public TaskReport(
      TaskId task,
      Phase phase,
      String detail,
      long ingressRecords,
      long ingressTimestampMs,
      long processedRecords,
      long inputBytes,
      long executionNanos,
      List<Long> sentRecords,
      long backlogRecords,
      long stateBytes,
      long cachedBytes,
      boolean isBackpressured,
      long deadLetterCount) {
    this(
        task,
        phase,
        detail,
        ingressRecords,
        ingressTimestampMs,
        processedRecords,
        inputBytes,
        executionNanos,
        sentRecords,
        backlogRecords,
        stateBytes,
        cachedBytes,
        isBackpressured,
        deadLetterCount,
        TaskProgress.EMPTY,
        new StateFootprint(stateBytes, 0));
  }

  public TaskReport withDetail(String newDetail) {
    return new TaskReport(
        task,
        phase,
        newDetail,
        ingressRecords,
        ingressTimestampMs,
        processedRecords,
        inputBytes,
        executionNanos,
        sentRecords,
        backlogRecords,
        stateBytes,
        cachedBytes,
        isBackpressured,
        deadLetterCount,
        progress,
        footprint);
  }

  /**
   * Returns {@code processedRecords} without those that it has passed to another task of its chain,
   * as after a producer's choice of the wrong partition. That task counts them again.
   */
  public long countUnforwardedRecords() {
    return processedRecords
        - (task.chain() < sentRecords.size() ? sentRecords.get(task.chain()) : 0);
  }

  /** Returns the report of a later interval in which nothing has been counted. */
  public TaskReport clearCounts() {
    return new TaskReport(
        task,
        phase,
        detail,
        0,
        0,
        0,
        0,
        0,
        Collections.nCopies(sentRecords.size(), 0L),
        backlogRecords,
        stateBytes,
        cachedBytes,
        isBackpressured,
        deadLetterCount,
        progress.clearNewRecords(),
        footprint);
  }

  /** What a task is doing. */
  public enum Phase {
    RECOVERING,
    RUNNING,
    MIGRATING,
    STOPPED
  }
}

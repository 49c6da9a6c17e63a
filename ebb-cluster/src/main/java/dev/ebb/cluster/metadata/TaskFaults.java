package dev.ebb.cluster.metadata;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What has gone wrong with a task lately, and what the operator has accepted.
 *
 * @param crashCount the workers that ended with a JVM error while they ran the task
 * @param lastError the latest of those errors, or an empty string
 * @param failedRecord the record that caused {@code lastError}, if it is known
 * @param recordsToSkip the records that the next recovery turns into dead letters
 */
public record TaskFaults(
    int crashCount,
    String lastError,
    RecoveryOverride waiver,
    @Nullable FailedRecord failedRecord,
    List<FailedRecord> recordsToSkip) {
  public static final TaskFaults NONE = new TaskFaults(0, "", RecoveryOverride.NONE);

  /** The first crash may have had another cause. The second is a replay on a new JVM. */
  private static final int MAX_CRASH_COUNT = 2;

  public TaskFaults(int crashCount, String lastError, RecoveryOverride waiver) {
    this(crashCount, lastError, waiver, null, List.of());
  }

  /** Returns whether the task must not run until an operator resumes it. */
  public boolean isCrashLimitReached() {
    return crashCount >= MAX_CRASH_COUNT;
  }

  /** Returns whether it is safe to repeat the blocks that earlier owners have completed. */
  public boolean allowsReplay() {
    return !isCrashLimitReached()
        || (failedRecord != null && !failedRecord.isReplayed() && waiver == RecoveryOverride.NONE);
  }

  /** Returns whether the stages before the task's first key are known not to be at fault. */
  public boolean hasFailedAfterFirstKey() {
    return failedRecord != null && failedRecord.isKeyed();
  }

  /** Returns the status of a task that has reached the crash limit. */
  public String describeStop() {
    return "stopped until "
        + (failedRecord == null ? "" : "'ebb skip', ")
        + "'ebb resume' or a deploy: "
        + lastError;
  }

  public TaskFaults addCrash(String error, @Nullable FailedRecord cause) {
    return new TaskFaults(crashCount + 1, error, waiver, cause, recordsToSkip);
  }

  /** Returns the faults of a task that gets no second attempt. */
  public TaskFaults reachCrashLimit() {
    return new TaskFaults(MAX_CRASH_COUNT, lastError, waiver, failedRecord, recordsToSkip);
  }

  public TaskFaults clearCrashes() {
    return new TaskFaults(0, "", waiver, null, recordsToSkip);
  }

  public TaskFaults skipFailedRecord() {
    return failedRecord == null
        ? this
        : new TaskFaults(0, lastError, waiver, null, recordsToSkip)
            .addRecordsToSkip(List.of(failedRecord));
  }

  public TaskFaults addRecordsToSkip(List<FailedRecord> records) {
    return new TaskFaults(
        crashCount,
        lastError,
        waiver,
        failedRecord,
        Stream.concat(recordsToSkip.stream(), records.stream()).toList());
  }

  public TaskFaults removeRecordToSkip(FailedRecord record) {
    return new TaskFaults(
        crashCount,
        lastError,
        waiver,
        failedRecord,
        recordsToSkip.stream().filter(other -> !other.equals(record)).toList());
  }

  /** Drops the operator's decisions, which apply to one recovery. */
  public TaskFaults clearDecisions() {
    return new TaskFaults(crashCount, lastError, RecoveryOverride.NONE, failedRecord, List.of());
  }

  public TaskFaults clearWaiver() {
    return new TaskFaults(
        crashCount, lastError, RecoveryOverride.NONE, failedRecord, recordsToSkip);
  }

  public TaskFaults addOverride(RecoveryOverride granted) {
    return waiver.includes(granted)
        ? this
        : new TaskFaults(crashCount, lastError, granted, failedRecord, recordsToSkip);
  }
}

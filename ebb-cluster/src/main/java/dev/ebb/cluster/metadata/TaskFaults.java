package dev.ebb.cluster.metadata;

/**
 * What has gone wrong with a task lately, and what the operator has accepted.
 *
 * @param crashCount the workers that ended with a JVM error while they ran the task
 * @param lastError the latest of those errors, or an empty string
 */
public record TaskFaults(int crashCount, String lastError, Waiver waiver) {
  public static final TaskFaults NONE = new TaskFaults(0, "", Waiver.NONE);

  /** The first crash may have had another cause. The second is a replay on a new JVM. */
  private static final int MAX_CRASH_COUNT = 2;

  /** Returns whether the task must not run until an operator resumes it. */
  public boolean isCrashLimitReached() {
    return crashCount >= MAX_CRASH_COUNT;
  }

  public TaskFaults addCrash(String error) {
    return new TaskFaults(crashCount + 1, error, waiver);
  }

  public TaskFaults clearCrashes() {
    return new TaskFaults(0, "", waiver);
  }

  public TaskFaults clearWaiver() {
    return new TaskFaults(crashCount, lastError, Waiver.NONE);
  }

  public TaskFaults addWaiver(Waiver granted) {
    return waiver.includes(granted) ? this : new TaskFaults(crashCount, lastError, granted);
  }
}

package dev.ebb.cluster.system;

import java.time.Duration;
import java.util.OptionalLong;

/**
 * Notices that one operation stays unfinished. It counts polls instead of time, so a pause of the
 * whole process is no stall. One thread polls, and any may read.
 */
public final class StallDetector {
  private final long maxPollCount;
  private OptionalLong operation = OptionalLong.empty();
  private long pollCount;
  private volatile boolean isStalled;

  public StallDetector(Duration timeout, Duration pollInterval) {
    maxPollCount = timeout.dividedBy(pollInterval);
  }

  /** Takes the id of the oldest unfinished operation, if there is one. */
  public void recordPoll(OptionalLong oldestOperation) {
    pollCount =
        oldestOperation.isPresent() && oldestOperation.equals(operation) ? pollCount + 1 : 0;
    operation = oldestOperation;
    isStalled = pollCount >= maxPollCount;
  }

  public boolean isStalled() {
    return isStalled;
  }
}

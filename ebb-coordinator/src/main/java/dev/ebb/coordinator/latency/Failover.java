package dev.ebb.coordinator.latency;

import dev.ebb.cluster.NodeId;
import java.util.function.BooleanSupplier;

/** The time from a node's fencing until its tasks run again, and their backlog is processed. */
final class Failover {
  /** Clients take seconds to find the next owners, and a delay shows only when it ends. */
  private static final long SETTLING_MS = 3000;

  /** A delay that lasts longer after the tasks have resumed has a cause of its own. */
  private static final long MAX_CATCH_UP_MS = 60_000;

  /** A failure precedes the fencing by up to about this time. */
  private static final long DETECTION_MS = 5000;

  private final NodeId node;
  private final long startMs;
  private final long earlierDelayMs;
  private final long maxNormalDelayMs;
  private long resumptionMs;
  private long endMs;
  private boolean hasEnded;

  /** {@code earlierDelayMs} is the lasting delay before the failure, or 0 if it was on time. */
  Failover(NodeId node, long nowMs, long earlierDelayMs, long limitMs) {
    this.node = node;
    this.earlierDelayMs = earlierDelayMs;
    maxNormalDelayMs = Math.max(limitMs, 2 * earlierDelayMs);
    startMs = nowMs;
    resumptionMs = nowMs;
    endMs = nowMs;
  }

  NodeId getNode() {
    return node;
  }

  void addDelay(long delayMs, BooleanSupplier areAllTasksRunning, long nowMs) {
    if (hasEnded) {
      return;
    }
    if (!areAllTasksRunning.getAsBoolean()) {
      resumptionMs = nowMs;
      endMs = nowMs;
    } else if (delayMs > maxNormalDelayMs && nowMs - resumptionMs < MAX_CATCH_UP_MS) {
      endMs = nowMs;
    }
    hasEnded = nowMs - endMs >= SETTLING_MS;
  }

  /** Returns whether the failure explains the delay of a record that began to wait then. */
  boolean explainsDelay(long delayStartMs) {
    return (!hasEnded || delayStartMs <= endMs) && earlierDelayMs <= endMs - startMs + DETECTION_MS;
  }
}

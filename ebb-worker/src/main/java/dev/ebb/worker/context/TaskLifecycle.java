package dev.ebb.worker.context;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.metadata.RecoveryOverride;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A task's phase, and for a stopped task the reason and the way to continue. */
public final class TaskLifecycle {
  private static final Logger LOG = LoggerFactory.getLogger(TaskLifecycle.class);

  public enum Phase {
    /** Receives blocks from the logs of earlier owners. */
    REPLAYING,
    /** Has all those blocks, and is still processing them. */
    CATCHING_UP,
    /**
     * Has caught up under a {@link RecoveryOverride}. No other replay could arrive at the same
     * state.
     */
    AWAITING_CHECKPOINT,
    RUNNING,
    /** Neither admits nor processes, while a migration is decided. */
    FROZEN,
    /** Has failed in a way that a restart would repeat. */
    STOPPED,
    CLOSED;

    /** The transition table. */
    boolean canPrecede(Phase next) {
      return next == CLOSED
          || switch (this) {
            case REPLAYING -> next == CATCHING_UP || next == STOPPED;
            case CATCHING_UP -> next == RUNNING || next == AWAITING_CHECKPOINT || next == STOPPED;
            case AWAITING_CHECKPOINT, FROZEN -> next == RUNNING;
            case RUNNING -> next == FROZEN;
            case STOPPED -> next == REPLAYING || next == CATCHING_UP;
            case CLOSED -> false;
          };
    }
  }

  private record Stop(
      String reason, RecoveryOverride requiredOverride, Phase phase, Runnable continuation) {}

  private final TaskId task;
  private Phase phase = Phase.REPLAYING;
  private @Nullable Stop stop;

  public TaskLifecycle(TaskId task) {
    this.task = task;
  }

  public Phase getPhase() {
    return phase;
  }

  public boolean isRunning() {
    return phase == Phase.RUNNING;
  }

  /**
   * Returns whether the task is as current as any earlier owner was, so that clients may use it.
   */
  public boolean isServing() {
    return phase == Phase.RUNNING || phase == Phase.FROZEN;
  }

  public boolean isAwaitingCheckpoint() {
    return phase == Phase.AWAITING_CHECKPOINT;
  }

  public boolean isFrozen() {
    return phase == Phase.FROZEN;
  }

  public boolean isStopped() {
    return phase == Phase.STOPPED;
  }

  public boolean isClosed() {
    return phase == Phase.CLOSED;
  }

  public void enterPhase(Phase next) {
    if (!phase.canPrecede(next)) {
      throw new IllegalStateException(
          "%s cannot change from phase %s to %s".formatted(task, phase, next));
    }
    phase = next;
  }

  /** Stops the task. {@code continuation} runs if an operator grants {@code requiredOverride}. */
  public void stop(String reason, RecoveryOverride requiredOverride, Runnable continuation) {
    LOG.error("{} stopped: {}", task, reason);
    stop = new Stop(reason, requiredOverride, phase, continuation);
    enterPhase(Phase.STOPPED);
  }

  /** Continues a stopped task if {@code granted} covers its fault, and returns whether it did. */
  public boolean tryContinue(RecoveryOverride granted) {
    Stop previous = stop;
    if (phase != Phase.STOPPED
        || previous == null
        || !granted.includes(previous.requiredOverride)) {
      return false;
    }
    stop = null;
    enterPhase(previous.phase);
    previous.continuation.run();
    return true;
  }

  /** Returns an empty string unless the task has stopped. */
  public String getStopReason() {
    return stop == null ? "" : stop.reason;
  }

  public TaskReport.Phase getReportedPhase() {
    return switch (phase) {
      case REPLAYING, CATCHING_UP, AWAITING_CHECKPOINT -> TaskReport.Phase.RECOVERING;
      case RUNNING -> TaskReport.Phase.RUNNING;
      case FROZEN -> TaskReport.Phase.MIGRATING;
      case STOPPED, CLOSED -> TaskReport.Phase.STOPPED;
    };
  }
}

package dev.ebb.coordinator.history;

import java.util.List;

/**
 * The progress of {@code ebb recover}.
 *
 * @param snapshotTimeMs 0 until the snapshot is installed
 * @param losses what is missing, or may be
 */
public record RecoveryReport(
    State state, long snapshotTimeMs, List<String> waits, List<String> losses) {
  /** Whether the recovery goes on by itself. */
  public enum State {
    RUNNING,
    NEEDS_ACCEPTANCE,
    FINISHED
  }
}

package dev.ebb.cluster.trace;

import java.util.Locale;

/** What a record waits for. Each chain on its path adds those from {@link #FLUSH} to commit. */
public enum WaitKind {
  /** From the record's timestamp to its arrival, beyond its producer's shortest such time. */
  PRODUCER,
  /** The flush that seals its block. */
  FLUSH,
  /** Its task's turn on the CPU, or capacity in the task's inbox or outbox. */
  QUEUE,
  /** The state store, for its own block or an earlier one of its task. */
  STATE_READ,
  /** The stages, for its own block or an earlier one of its task. */
  EXECUTION,
  /** The log entry that makes its block durable. */
  COMMIT,
  /** From its release until the next task admits it. */
  HANDOFF,
  /** From its release until the first fetch. */
  CONSUMER;

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}

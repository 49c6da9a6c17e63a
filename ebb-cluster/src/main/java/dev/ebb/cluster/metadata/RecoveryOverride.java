package dev.ebb.cluster.metadata;

/** The guarantee that an operator has given up for one recovery. Each includes those before it. */
public enum RecoveryOverride {
  NONE,
  /** The replay may give other outputs than the first run. */
  DIVERGENCE,
  /** The replay may skip the log entries that cannot be read. */
  LOSS;

  public boolean includes(RecoveryOverride other) {
    return compareTo(other) >= 0;
  }
}

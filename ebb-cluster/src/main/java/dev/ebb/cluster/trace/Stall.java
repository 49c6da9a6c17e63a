package dev.ebb.cluster.trace;

import java.util.Locale;

/** What can delay all or many of a worker's records. Each is measured per report. */
public enum Stall {
  /** The total of the garbage collector's pauses. */
  GARBAGE_COLLECTION,
  /** The CPU time that the hypervisor took from one CPU. */
  STOLEN_TIME,
  /** The time for which the worker's loop was runnable while the JIT compiler ran. */
  COMPILATION,
  /** The time for which the worker's loop was runnable while any other thread or process ran. */
  CPU_CONTENTION,
  /** The longest write or sync of the node's log replica. */
  DISK,
  /** The most time that one task waited for the state store. */
  COLD_STATE;

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}

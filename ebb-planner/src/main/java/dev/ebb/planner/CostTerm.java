package dev.ebb.planner;

/** The terms whose sum is a worker's load. */
public enum CostTerm {
  /** Running the stages. */
  EXECUTION,
  /** Records handed to a task on the same worker. */
  LOCAL_HANDOFFS,
  /** Records sent to or received from other workers. */
  REMOTE_HANDOFFS,
  /** Bytes sent and received, for clients, handoffs and log replication. */
  BYTES,
  /** Messages sent and received, whose number grows with the worker's peers. */
  MESSAGES,
  /** What a task costs whatever its rate: its blocks, checkpoints and produce requests. */
  TASKS,
  /** The load of a worker that has no work. */
  BASE
}

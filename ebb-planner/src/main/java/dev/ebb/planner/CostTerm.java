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
  /** One message per flush on each link, which is one edge of the pipeline between two workers. */
  MESSAGES,
  /** The producers' requests. Every producer sends to every worker that has a source task. */
  CLIENTS,
  /** What a task costs whatever its rate: its blocks, checkpoints and produce requests. */
  TASKS,
  /** The load of having any task, such as that of the log. */
  BASE
}

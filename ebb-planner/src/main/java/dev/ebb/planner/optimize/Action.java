package dev.ebb.planner.optimize;

/** The alternatives to keeping the count and the placement. */
public enum Action {
  REBALANCE,
  REPACK,
  SCALE_OUT,
  SCALE_IN,
  UNDO_SCALE_IN,
  /** Adds workers for a burst that is expected to recur. */
  AWAIT_BURST,
  /** Adds a worker, so that a later scale-in releases a slow one. */
  SWAP
}

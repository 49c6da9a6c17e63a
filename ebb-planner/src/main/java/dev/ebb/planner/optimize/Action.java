package dev.ebb.planner.optimize;

/** The changes of the worker count. */
public enum Action {
  SCALE_OUT,
  SCALE_IN,
  UNDO_SCALE_IN,
  /** Adds workers for a burst that is expected to recur. */
  AWAIT_BURST,
  /** Adds workers for their disks or memories. */
  ADD_STORAGE,
  /** Adds a worker, so that a later scale-in releases a slow one. */
  SWAP
}

package dev.ebb.runtime.eventtime.compat;

/**
 * The event times that a partition has from before a change of the shard count. Its own clock
 * starts at the earliest of the old partitions whose records it may get, and cannot stand for both.
 *
 * @param holdMs its event time until its first record, or 0 after that
 * @param latestMs its event time at least while it is idle, when a stage may take the latest one
 */
public record InheritedTime(long holdMs, long latestMs, LaggingInputs lagging) {
  static final InheritedTime NONE = new InheritedTime(0, 0, LaggingInputs.NONE);
}

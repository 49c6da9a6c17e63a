package dev.ebb.runtime.eventtime.compat;

import java.util.List;

/**
 * The old partitions that lagged at a change of the shard count, and whose records may now arrive
 * among current ones. A record advances the latest input for which it is in order, so no input is
 * taken to be further than it is.
 *
 * @param inputs the earliest first
 * @param leadingTimeMs the event time of the partitions that do not lag
 */
record LaggingInputs(List<Input> inputs, long leadingTimeMs) {
  static final LaggingInputs NONE = new LaggingInputs(List.of(), 0);

  /**
   * One old partition, until it has caught up or is idle.
   *
   * @param isAwaited whether this new partition holds the watermark for it
   */
  record Input(long timeMs, boolean isAwaited, IdleTimer idleTimer) {}
}

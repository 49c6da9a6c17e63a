package dev.ebb.runtime.operator;

import dev.ebb.runtime.watermark.Watermark;
import dev.ebb.runtime.watermark.WatermarkRange;

/** Decides one stage's watermark in one task, from the task's state and blocks alone. */
interface WatermarkSource {
  /** Returns the watermark that the previous block has left. */
  Watermark loadWatermark();

  /** Returns the watermark after the batch so far. Call it when no record is in the chain. */
  Watermark updateWatermark();

  /** Notes that the stage has got records since the last update. */
  default void offerRecords() {}

  /** Returns what the stage's readers learn of {@code current}. */
  default Watermark createReport(Watermark current) {
    return current;
  }

  /** See {@link WatermarkRange#skippedSinceMs}. */
  default long getSkippedSinceMs() {
    return 0;
  }

  /** See {@link WatermarkRange#resumedMs}. */
  default long getResumedMs() {
    return 0;
  }

  /** See {@link WatermarkRange#followedMs}. The stage must have fired its timers. */
  default long getFollowedMs() {
    return 0;
  }

  /** See {@link WatermarkRange#lagMs}. */
  default long getLagMs() {
    return WatermarkRange.UNKNOWN_LAG_MS;
  }

  /** See {@link WatermarkRange#hasStarted}. */
  default boolean hasStarted() {
    return true;
  }

  /** Returns a time before which only an input can change the watermark. */
  long getUpdateTimeMs();
}

package dev.ebb.worker.operator;

/** Decides one stage's watermark in one task, from the task's state and blocks alone. */
interface WatermarkSource {
  /** Returns the watermark after the batch so far. Call it when no record is in the chain. */
  Watermark updateWatermark();

  /** Returns a time before which only an input can change the watermark. */
  long getUpdateTimeMs();
}

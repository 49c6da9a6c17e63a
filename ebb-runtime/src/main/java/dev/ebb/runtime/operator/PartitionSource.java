package dev.ebb.runtime.operator;

import dev.ebb.runtime.eventtime.IngressStall;

/** Derives a watermark from an input partition. Each of its batches must have one sender. */
interface PartitionSource extends WatermarkSource {
  /** Call it after {@link #loadWatermark}, and before the block's first update. */
  void applyStall(IngressStall stall);

  /** Stores the progress, which can be too large to store after each batch. */
  void finishBlock();
}

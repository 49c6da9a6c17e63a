package dev.ebb.worker.memory;

import dev.ebb.api.codec.Bytes;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.Input;
import org.jspecify.annotations.Nullable;

/** Bounds the blocks that a worker's tasks keep for a {@code BlockSample}. */
public final class SampleBudget {
  private static final long MAX_BYTES = 16 << 20;

  /** A payload may be a part of a message for many tasks, and keeps all of that on the heap. */
  private static final int MAX_UNCOUNTED_ARRAY_BYTES = 512 << 10;

  private long shareBytes = MAX_BYTES;
  private long totalBytes;

  /** One task's sample. */
  public final class Slot {
    private @Nullable Block block;
    private long sizeBytes;

    public @Nullable Block getBlock() {
      return block;
    }

    /** Keeps the previous block unless {@code newBlock} fits in the task's share or the budget. */
    public void offerBlock(Block newBlock) {
      long newBytes = measureBlock(newBlock);
      if (newBytes <= shareBytes || totalBytes - sizeBytes + newBytes <= MAX_BYTES) {
        replaceBlock(newBlock, newBytes);
      }
    }

    public void clear() {
      replaceBlock(null, 0);
    }

    private void replaceBlock(@Nullable Block newBlock, long newBytes) {
      totalBytes += newBytes - sizeBytes;
      sizeBytes = newBytes;
      block = newBlock;
    }
  }

  void setTaskCount(int taskCount) {
    shareBytes = MAX_BYTES / taskCount;
  }

  public Slot createSlot() {
    return new Slot();
  }

  private static long measureBlock(Block block) {
    long byteCount = 0;
    int maxArrayBytes = 0;
    for (Input input : block.inputs()) {
      Bytes payload = input.payload();
      byteCount += payload.length();
      maxArrayBytes = Math.max(maxArrayBytes, payload.array().length);
    }
    return Math.max(byteCount, maxArrayBytes > MAX_UNCOUNTED_ARRAY_BYTES ? maxArrayBytes : 0);
  }
}

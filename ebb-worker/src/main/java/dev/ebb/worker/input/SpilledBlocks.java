package dev.ebb.worker.input;

import dev.ebb.api.codec.Codec;
import dev.ebb.cluster.io.VersionedCodec;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.state.TaskStore;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.BlockCodec;
import dev.ebb.worker.format.SpillRange;
import java.util.Map;

/**
 * A queue of unprocessed blocks in a task's store. Whether a block is here or on the heap changes
 * no result, so nothing about it is logged, and a replay decides anew.
 */
final class SpilledBlocks {
  private static final String TABLE_NAME = "spilled-blocks";
  private static final int MAX_BLOCK_BYTES = TaskStore.MAX_VALUE_BYTES * 3 / 4;
  private static final int PRELOADED_BLOCK_COUNT = 64;

  private static final Codec<Block> CODEC =
      new VersionedCodec<>("a spilled block", 1, BlockCodec::new, Map.of());

  private final TaskState state;
  private SpillRange range;

  SpilledBlocks(TaskState state, SpillRange range) {
    this.state = state;
    this.range = range;
  }

  SpillRange getRange() {
    return range;
  }

  boolean isEmpty() {
    return range.isEmpty();
  }

  /**
   * Removes the oldest block.
   *
   * @throws StateUnavailableException if it must be fetched first, with no effect on the queue
   */
  Block removeFirst() {
    Block block;
    try {
      block = selectBlock(range.firstNumber()).getExisting(CODEC);
    } catch (StateUnavailableException e) {
      for (int index = 1; index < Math.min(PRELOADED_BLOCK_COUNT, range.blockCount()); index++) {
        selectBlock(range.firstNumber() + index).preload();
      }
      throw e;
    }
    state.remove();
    state.getStore().commit();
    state.trimBuffers();
    range = range.removeFirst(block);
    return block;
  }

  /** Returns false if {@code block} is too large, as only a replay of dead letters can be. */
  boolean tryAddLast(Block block) {
    if (block.getSizeBytes() > MAX_BLOCK_BYTES) {
      return false;
    }
    selectBlock(block.number()).put(CODEC, block);
    state.getStore().commit();
    state.trimBuffers();
    range = range.addLast(block);
    return true;
  }

  /** Big-endian numbers keep consecutive blocks adjacent in the store's files. */
  private TaskState selectBlock(long number) {
    state.beginKey(state.openTable(TABLE_NAME)).writeLong(Long.reverseBytes(number));
    return state;
  }
}

package dev.ebb.worker.output;

import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.handoff.HandoffBuffer;
import dev.ebb.runtime.handoff.SliceWriter;
import java.util.Deque;
import java.util.concurrent.LinkedBlockingDeque;
import org.jspecify.annotations.Nullable;

/**
 * The records that the current block has sent to other tasks, in one sequence. Appending each to
 * its channel would miss the CPU's cache, since other tasks run between a block's batches.
 */
final class OpenHandoffs {
  /**
   * Few of a worker's tasks are in a large block at once, and the others need no buffer. The one
   * that was returned last is the most likely to be in the CPU's cache.
   */
  private static final Deque<HandoffBuffer> SPARE_BUFFERS = new LinkedBlockingDeque<>(16);

  private @Nullable HandoffBuffer records;

  void addRecord(int targetChain, int targetShard, Encoder record) {
    HandoffBuffer buffer = getBuffer();
    buffer.beginGroup(targetChain, null);
    buffer.beginRecord().writeRaw(record.getArray(), 0, record.getSize());
    buffer.finishRecord(targetShard);
  }

  void addAll(HandoffBuffer handoffs) {
    getBuffer().addAll(handoffs);
  }

  /** Turns the records into slices, and forgets them. */
  void writeSlices(boolean packsTexts, SliceWriter.SliceConsumer consumer) {
    HandoffBuffer buffer = records;
    if (buffer == null) {
      return;
    }
    SliceWriter.writeSlices(buffer, packsTexts, consumer);
    records = null;
    buffer.clear();
    SPARE_BUFFERS.offerFirst(buffer);
  }

  private HandoffBuffer getBuffer() {
    if (records == null) {
      HandoffBuffer spare = SPARE_BUFFERS.pollFirst();
      records = spare == null ? new HandoffBuffer() : spare;
    }
    return records;
  }
}

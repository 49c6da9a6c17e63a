package dev.ebb.connectors.source;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.gateway.batch.ConcatenatedList;
import dev.ebb.gateway.batch.DecodedBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Collects Kafka batches, and their decoded records, for one input of a task. */
final class ChunkBuilder {
  /** A task admits whole inputs, so this bounds how far a slow one exceeds its backlog limit. */
  static final int TARGET_HEAP_BYTES = 256 << 10;

  private final List<DecodedBatch> batches = new ArrayList<>();
  private long heapBytes;
  private long maxTimestampMs;

  void addBatch(DecodedBatch batch, long batchMaxTimestampMs) {
    batches.add(batch);
    heapBytes += batch.heapBytes();
    maxTimestampMs = Math.max(maxTimestampMs, batchMaxTimestampMs);
  }

  boolean isEmpty() {
    return batches.isEmpty();
  }

  boolean isFull() {
    return heapBytes >= TARGET_HEAP_BYTES;
  }

  long getHeapBytes() {
    return heapBytes;
  }

  long getMaxTimestampMs() {
    return maxTimestampMs;
  }

  List<Message> getMessages() {
    return ConcatenatedList.concatenate(batches.stream().map(DecodedBatch::messages).toList());
  }

  Bytes concatenateBatches() {
    ByteBuffer content =
        ByteBuffer.allocate(batches.stream().mapToInt(batch -> batch.payload().length()).sum());
    batches.forEach(batch -> content.put(batch.payload().toByteBuffer()));
    return Bytes.wrap(content.array());
  }
}

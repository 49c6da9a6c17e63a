package dev.ebb.worker.output;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.worker.format.TaskSnapshot;

/** Fills a new partition of an output topic with the records of other partitions. */
public final class OutputImporter {
  private static final int CHUNK_BYTES = 16 << 10;

  /** A chunk expires with its latest record, so this bounds the delay of a deletion. */
  private static final long MAX_CHUNK_SPAN_MS = 1000;

  private final OutputPartition partition;
  private final Encoder encoded = new Encoder();
  private int openBytes;
  private long chunkStartTimeMs;

  /** A partition's times never fall, so a record may be retained for longer than in its old one. */
  private long maxBlockTimeMs;

  /** {@code baseOffset}, the first record's, must exceed all offsets of the other partitions. */
  public OutputImporter(TaskState state, String topic, long baseOffset) {
    partition = new OutputPartition(state, TaskSnapshot.OutputPosition.createEmpty(topic));
    partition.numberFrom(baseOffset);
  }

  public void appendRecord(OutputPartition.StoredRecord record) {
    if (openBytes > 0 && record.blockTimeMs() - chunkStartTimeMs > MAX_CHUNK_SPAN_MS) {
      flushRecords();
    }
    Bytes content = record.content();
    encoded.clear();
    encoded.writeRaw(content.array(), content.offset(), content.length());
    partition.append(Message.CODEC.decode(new Decoder(content)).timestampMs(), encoded);
    maxBlockTimeMs = Math.max(maxBlockTimeMs, record.blockTimeMs());
    if (openBytes == 0) {
      chunkStartTimeMs = maxBlockTimeMs;
    }
    openBytes += content.length();
    if (openBytes >= CHUNK_BYTES) {
      flushRecords();
    }
  }

  /** Stores the appended records, and returns the partition's bounds. */
  public TaskSnapshot.OutputPosition flushRecords() {
    partition.finishBlock(maxBlockTimeMs).run();
    openBytes = 0;
    return partition.takeSnapshot();
  }
}

package dev.ebb.gateway.batch;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** Prepares the batches of producers without idempotence, for a topic that allows duplicates. */
public final class AnonymousBatches {
  private static final int CHECKSUM_POSITION = 17;
  private static final int ATTRIBUTES_POSITION = 21;
  private static final int PRODUCER_ID_POSITION = 43;
  private static final int BASE_SEQUENCE_POSITION = 53;

  private AnonymousBatches() {}

  public static boolean isAnonymous(MemoryRecords records) {
    return records.sizeInBytes() >= BatchHeader.SIZE_BYTES
        && records.buffer().slice().getLong(PRODUCER_ID_POSITION) < 0;
  }

  /** Returns whether an anonymous batch has a sequence number nonetheless. */
  public static boolean hasSequence(MemoryRecords records) {
    return records.buffer().slice().getInt(BASE_SEQUENCE_POSITION) >= 0;
  }

  /**
   * Sets the producer id, epoch and sequence to 0, so that the batch is validated like any other.
   */
  public static void clearProducerFields(MemoryRecords records) {
    ByteBuffer batch = records.buffer().slice();
    // A corrupt batch keeps its mismatch.
    int mismatch = batch.getInt(CHECKSUM_POSITION) ^ computeChecksum(batch);
    batch.duplicate().position(PRODUCER_ID_POSITION).putLong(0).putShort((short) 0).putInt(0);
    batch.putInt(CHECKSUM_POSITION, computeChecksum(batch) ^ mismatch);
  }

  private static int computeChecksum(ByteBuffer batch) {
    var crc = new CRC32C();
    crc.update(batch.duplicate().position(ATTRIBUTES_POSITION));
    return (int) crc.getValue();
  }
}

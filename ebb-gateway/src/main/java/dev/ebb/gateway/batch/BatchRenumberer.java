package dev.ebb.gateway.batch;

import dev.ebb.api.codec.Bytes;
import java.nio.ByteBuffer;

/** Turns record batches of any producers into consecutive batches of a single one. */
public final class BatchRenumberer {
  private static final int CHECKSUM_OFFSET = 17;

  /** The producer's epoch and the base sequence follow its id. */
  private static final int PRODUCER_ID_OFFSET = 43;

  private static final long PRODUCER_ID = 1;

  private int nextSequence;

  public BatchRenumberer(int firstSequence) {
    nextSequence = firstSequence;
  }

  public int getNextSequence() {
    return nextSequence;
  }

  public ByteBuffer copyBatch(Bytes batch) {
    var copy = ByteBuffer.wrap(batch.toByteArray());
    copy.position(PRODUCER_ID_OFFSET).putLong(PRODUCER_ID).putShort((short) 0).putInt(nextSequence);
    BatchHeader.clearTransactionalFlags(copy);
    copy.putInt(CHECKSUM_OFFSET, BatchHeader.computeChecksum(Bytes.wrap(copy.array())));
    nextSequence += BatchHeader.parse(batch).recordCount();
    return copy.rewind();
  }
}

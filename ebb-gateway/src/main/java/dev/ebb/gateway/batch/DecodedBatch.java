package dev.ebb.gateway.batch;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import java.util.List;

/**
 * The records of one batch.
 *
 * @param heapBytes an estimate of the memory that they take
 */
public record DecodedBatch(Bytes payload, List<Message> messages, long heapBytes) {
  /** Decoding ordinary data, compressed or not, multiplies its size by less than this. */
  private static final int ORDINARY_EXPANSION_FACTOR = 16;

  private static final int MAX_SMALL_BYTES = 1 << 20;

  /** Returns a copy with the same {@link #heapBytes} and no {@link #messages}. */
  public DecodedBatch removeMessages() {
    return new DecodedBatch(payload, List.of(), heapBytes);
  }

  /** Returns the part of the decoded size that is out of proportion to the size as sent. */
  long getExcessBytes() {
    return Math.max(0, heapBytes - (long) ORDINARY_EXPANSION_FACTOR * payload.length());
  }

  /**
   * Returns {@link #heapBytes} if the worker's limits on sent bytes are too weak for it, else 0.
   */
  public long getLargeBytes() {
    return heapBytes > MAX_SMALL_BYTES || getExcessBytes() > 0 ? heapBytes : 0;
  }
}

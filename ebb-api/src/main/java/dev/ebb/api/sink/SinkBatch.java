package dev.ebb.api.sink;

import dev.ebb.api.Message;
import java.util.List;

/**
 * Moves a partition from {@code storedOffset} to {@code endOffset}. Offsets have gaps, so these may
 * differ by more than the number of messages.
 *
 * @param messages the consecutive records before {@code endOffset}. Only a {@link
 *     TransactionalSink} gets none, when a record is skipped.
 */
public record SinkBatch(int partition, long storedOffset, long endOffset, List<Message> messages) {
  /** Returns the offset of the message at {@code index}. */
  public long getOffset(int index) {
    return endOffset - messages.size() + index;
  }
}

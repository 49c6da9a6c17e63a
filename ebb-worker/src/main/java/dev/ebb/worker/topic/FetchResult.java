package dev.ebb.worker.topic;

import dev.ebb.api.Message;
import java.util.List;

/** The answer to a read of an output partition. */
public sealed interface FetchResult {
  /** Consecutive records from {@code baseOffset}, and the bounds of the partition. */
  record Records(long baseOffset, List<Message> messages, long startOffset, long endOffset)
      implements FetchResult {}

  /** This worker does not serve the partition now. */
  record NotLeader() implements FetchResult {}

  /** The offset is from before a restore that has renumbered the records. */
  record ForeignOffset() implements FetchResult {}

  /** The offset is beyond the end, which the partition's current owner has confirmed. */
  record BeyondEnd() implements FetchResult {}
}

package dev.ebb.worker.format;

import dev.ebb.worker.topic.ProducerBatch;

/** The queue of a task's archived producers, and what is known of those that have left it. */
public record TrimProgress(long headIndex, long endIndex, Bound bound) {
  public static final TrimProgress EMPTY =
      new TrimProgress(0, 0, new Bound(ProducerBatch.NO_PRODUCER_ID, Long.MIN_VALUE));

  /** No deleted position had a higher producer id, or a batch that ended with a later record. */
  public record Bound(long producerId, long timestampMs) {
    public Bound extendTo(Bound other) {
      return new Bound(
          Math.max(producerId, other.producerId), Math.max(timestampMs, other.timestampMs));
    }
  }
}

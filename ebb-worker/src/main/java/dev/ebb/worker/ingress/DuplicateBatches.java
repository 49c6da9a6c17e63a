package dev.ebb.worker.ingress;

import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProduceResult.Acknowledged;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * Acknowledges a retried batch together with its original, or at once after it. A redirected Kafka
 * producer retries one batch at a time, and holds back new records until the last retry.
 */
final class DuplicateBatches {
  private record Duplicate(long baseOffset, Consumer<ProduceResult> callback) {}

  private final PriorityQueue<Duplicate> duplicates =
      new PriorityQueue<>(Comparator.comparingLong(Duplicate::baseOffset));
  private long maxQueuedOffset = -1;
  private long maxAcknowledgedOffset = -1;

  /** Returns false if no queued answer covers the original, so that the caller must queue one. */
  boolean tryAddDuplicate(ProduceResult result, Consumer<ProduceResult> callback) {
    long offset = getBaseOffset(result);
    if (offset < 0 || offset > maxQueuedOffset) {
      return false;
    }
    duplicates.add(new Duplicate(offset, callback));
    acknowledgeDuplicates();
    return true;
  }

  void onAnswerQueued(ProduceResult result) {
    maxQueuedOffset = Math.max(maxQueuedOffset, getBaseOffset(result));
  }

  /** An acknowledgement covers all lower offsets, since a task stores its batches in order. */
  void onAnswerSent(ProduceResult result) {
    maxAcknowledgedOffset = Math.max(maxAcknowledgedOffset, getBaseOffset(result));
    acknowledgeDuplicates();
  }

  void redirectAll() {
    while (!duplicates.isEmpty()) {
      duplicates.remove().callback.accept(new ProduceResult.NotLeader());
    }
  }

  private void acknowledgeDuplicates() {
    while (!duplicates.isEmpty() && duplicates.element().baseOffset <= maxAcknowledgedOffset) {
      Duplicate duplicate = duplicates.remove();
      duplicate.callback.accept(new Acknowledged(duplicate.baseOffset));
    }
  }

  private static long getBaseOffset(ProduceResult result) {
    return result instanceof Acknowledged(long baseOffset) ? baseOffset : -1;
  }
}

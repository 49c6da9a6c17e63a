package dev.ebb.gateway.handler;

import dev.ebb.gateway.handler.PersistenceMarks.BatchRange;
import dev.ebb.worker.topic.ProduceResult;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Notices that a producer has given up a refused batch. The Java client does so after its {@code
 * retries}, and keeps numbering past the gap until an error makes it raise its epoch.
 */
final class SequenceGaps {
  /** A client retries the missing batch before it sends more than this many after it. */
  private static final int MAX_BATCHES_IN_FLIGHT = 5;

  private static final int MAX_SENDER_COUNT = 10_000;

  /** A producer's batches for one partition, on one connection. */
  record Sender(long connectionId, String topic, int partition) {}

  /** {@code firstBatch} is the first of the {@code batchCount} that came after the gap. */
  private record Gap(
      ProduceResult.AfterGap position,
      @Nullable BatchRange firstBatch,
      int batchCount,
      boolean isRenumberingRequested) {}

  private final LinkedHashMap<Sender, Gap> gaps = new LinkedHashMap<>();

  /**
   * Returns true once per gap, when {@code batch} shows that the missing one will not come: a
   * client retries in order. If so, omit {@link #translateResult}, which later fails a client that
   * has ignored the request.
   */
  boolean tryRequestRenumbering(Sender sender, ProduceResult.AfterGap position, BatchRange batch) {
    Gap gap = gaps.get(sender);
    if (gap == null || !gap.position.equals(position) || gap.isRenumberingRequested) {
      return false;
    }
    boolean isPermanent = batch.equals(gap.firstBatch) || gap.batchCount >= MAX_BATCHES_IN_FLIGHT;
    if (isPermanent) {
      gaps.put(sender, new Gap(position, null, 0, true));
    }
    return isPermanent;
  }

  /** Takes the result of every batch, and makes it retriable while its gap may still be filled. */
  ProduceResult translateResult(Sender sender, ProduceResult result, @Nullable BatchRange batch) {
    Gap gap = gaps.isEmpty() ? null : gaps.remove(sender);
    if (!(result instanceof ProduceResult.AfterGap position)) {
      return result;
    }
    // An earlier gap may have been filled while the partition was on another worker.
    if (gap == null || !gap.position.equals(position)) {
      gap = new Gap(position, batch, 0, false);
    }
    gaps.put(
        sender, new Gap(position, gap.firstBatch, gap.batchCount + 1, gap.isRenumberingRequested));
    if (gaps.size() > MAX_SENDER_COUNT) {
      gaps.pollFirstEntry();
    }
    return gap.batchCount >= MAX_BATCHES_IN_FLIGHT ? result : new ProduceResult.Refused();
  }
}

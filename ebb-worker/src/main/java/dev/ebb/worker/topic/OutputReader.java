package dev.ebb.worker.topic;

import dev.ebb.cluster.io.Cancellable;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Reads the partitions of output topics. Calls and callbacks are on the worker's loop. */
public interface OutputReader {
  /** A fetch of this size reads one record as a sample, and does not count as a consumer's. */
  int SAMPLE_BYTES = 1;

  /**
   * Reads a partition of an output topic from {@code offset}: about {@code maxBytes}, but at least
   * one record if there is any. If {@code offset} is in a gap, the records are those after it. It
   * calls {@code callback} once, possibly before returning, and does not wait for new records.
   */
  void fetch(
      TopicDescriptor topic,
      int partition,
      long offset,
      int maxBytes,
      Consumer<FetchResult> callback);

  /**
   * Like {@link #fetch}, but returns no records, and the offset of the first record whose timestamp
   * is at least {@code timestampMs}, or else the end offset. The read is linearizable.
   */
  void findOffset(
      TopicDescriptor topic, int partition, long timestampMs, Consumer<FetchResult> callback);

  /**
   * Passes the number of records from {@code offset} on to {@code callback}, unless the partition
   * cannot be read. Only the partition's owner can leave out the gaps in their offsets.
   */
  default void countRecordsFrom(
      TopicDescriptor topic, int partition, long offset, LongConsumer callback) {
    fetch(
        topic,
        partition,
        offset,
        SAMPLE_BYTES,
        result -> {
          if (result instanceof FetchResult.Records fetched) {
            callback.accept(Math.max(0, fetched.endOffset() - fetched.baseOffset()));
          }
        });
  }

  /** Calls {@code callback} once, when the partition gains records or leaves this worker. */
  Cancellable watchPartition(TopicDescriptor topic, int partition, Runnable callback);
}

package dev.ebb.cli.connect;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Divides a sink's polled records into transactions that finish well within Kafka's transaction
 * timeout. A quota or a slow link shows only in their durations, so their size starts small.
 */
final class SinkBacklog {
  /** One batch of the default producer. */
  private static final long MIN_TRANSACTION_BYTES = 16 << 10;

  private static final Duration TARGET_DURATION = Duration.ofSeconds(5);

  /** The most that Kafka's record format adds to a record's key, value and headers. */
  private static final int RECORD_OVERHEAD_BYTES = 36;

  private final Queue<ConsumerRecord<byte[], byte[]>> records = new ArrayDeque<>();
  private long maxTransactionBytes = MIN_TRANSACTION_BYTES;
  private long transactionBytes;

  boolean isEmpty() {
    return records.isEmpty();
  }

  void addRecords(Iterable<ConsumerRecord<byte[], byte[]>> polled) {
    polled.forEach(records::add);
  }

  /** Removes the records of the next transaction, whose last one may exceed the size limit. */
  List<ConsumerRecord<byte[], byte[]>> takeTransaction() {
    var taken = new ArrayList<ConsumerRecord<byte[], byte[]>>();
    transactionBytes = 0;
    while (!records.isEmpty() && transactionBytes < maxTransactionBytes) {
      taken.add(records.remove());
      transactionBytes += RECORD_OVERHEAD_BYTES + KafkaClients.estimateSize(taken.getLast());
    }
    return taken;
  }

  /** Adapts the size limit to the {@code duration} of the last transaction. */
  void recordDuration(Duration duration) {
    double factor = Math.min(2, (double) TARGET_DURATION.toNanos() / duration.toNanos());
    maxTransactionBytes =
        Math.max(
            factor < 1 ? MIN_TRANSACTION_BYTES : maxTransactionBytes,
            (long) (factor * transactionBytes));
  }
}

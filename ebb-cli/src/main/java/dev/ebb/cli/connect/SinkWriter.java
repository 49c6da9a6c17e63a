package dev.ebb.cli.connect;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes records to Kafka. Each transaction has records and their offsets in Ebb. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed send makes the commit fail.
final class SinkWriter {
  private static final Logger LOG = LoggerFactory.getLogger(SinkWriter.class);
  private static final String TIMESTAMP_HEADER = "ebb-timestamp";

  private final Producer<byte[], byte[]> producer;
  private final Admin kafkaAdmin;
  private final SinkProgress progress;
  private final SinkGroup group;
  private final int targetPartitionCount;
  private final Predicate<String> skipPolicy;

  /** Loaded only once Kafka has refused a timestamp, since that needs a further right. */
  private TimestampLimits timestampLimits = TimestampLimits.NONE;

  /** {@code skipPolicy} gets the id of each record that Kafka rejects, such as "3:17". */
  SinkWriter(
      Producer<byte[], byte[]> producer,
      Admin kafkaAdmin,
      SinkProgress progress,
      SinkGroup group,
      int targetPartitionCount,
      Predicate<String> skipPolicy) {
    this.producer = producer;
    this.kafkaAdmin = kafkaAdmin;
    this.progress = progress;
    this.group = group;
    this.targetPartitionCount = targetPartitionCount;
    this.skipPolicy = skipPolicy;
  }

  void commitStartOffsets(Map<Integer, Long> offsets, Map<Integer, Long> storedOffsets) {
    producer.beginTransaction();
    offsets.forEach(
        (partition, offset) -> {
          if (storedOffsets.isEmpty()
              || !offset.equals(storedOffsets.getOrDefault(partition, 0L))) {
            producer.send(progress.createRecord(partition, offset, storedOffsets.isEmpty()));
          }
        });
    producer.commitTransaction();
    group.advanceOffsets(offsets);
  }

  /**
   * Copies {@code records} in order. A broker rejects whole batches, so it finds a rejected record
   * by bisection.
   *
   * @throws IOException at a rejected record that must not be skipped, after copying those before
   */
  void copyRecords(List<ConsumerRecord<byte[], byte[]>> records)
      throws IOException, InterruptedException {
    try {
      producer.beginTransaction();
      sendRecords(records);
    } catch (KafkaException failure) {
      Throwable rejection = findRejection(failure).orElseThrow(() -> failure);
      producer.abortTransaction();
      if (records.size() == 1) {
        handleRejection(records.getFirst(), rejection);
      } else {
        copyRecords(records.subList(0, records.size() / 2));
        copyRecords(records.subList(records.size() / 2, records.size()));
      }
    }
  }

  private void sendRecords(List<ConsumerRecord<byte[], byte[]>> records) {
    long nowMs = System.currentTimeMillis();
    var failures = new ConcurrentLinkedQueue<Exception>();
    for (ConsumerRecord<byte[], byte[]> record : records) {
      producer.send(
          createCopy(record, nowMs),
          (_, failure) -> Optional.ofNullable(failure).ifPresent(failures::add));
    }
    commitOffsets(records, failures);
  }

  /** Ends the transaction after {@code records}, unless a send adds to {@code failures}. */
  private void commitOffsets(
      List<ConsumerRecord<byte[], byte[]>> records, Queue<Exception> failures) {
    var endOffsets = new HashMap<Integer, Long>();
    records.forEach(record -> endOffsets.put(record.partition(), record.offset() + 1));
    endOffsets.forEach(
        (partition, end) ->
            producer.send(progress.createRecord(partition, end, /* isFirstStart= */ false)));
    group.announceTransaction(endOffsets);
    producer.flush();
    if (!failures.isEmpty()) {
      // The valid records of a rejected batch fail with an unspecific exception.
      Exception cause =
          failures.stream()
              .filter(failure -> findRejection(failure).isPresent())
              .findFirst()
              .orElse(failures.element());
      throw new KafkaException("cannot write to '" + progress.kafkaTopic() + "'", cause);
    }
    producer.commitTransaction();
    group.advanceOffsets(endOffsets);
  }

  private void handleRejection(ConsumerRecord<byte[], byte[]> record, Throwable rejection)
      throws IOException, InterruptedException {
    if (rejection instanceof InvalidTimestampException && tryLimitTimestamps(record.timestamp())) {
      copyRecords(List.of(record));
      return;
    }
    String recordId = record.partition() + ":" + record.offset();
    String description =
        "the Kafka topic '%s' rejects record %s of '%s' (%s)"
            .formatted(progress.kafkaTopic(), recordId, progress.topic(), rejection.getMessage());
    if (!skipPolicy.test(recordId)) {
      group.reportRejection(record.partition(), record.offset());
      throw new IOException(
          description + "; make Kafka accept it, or skip it with --skip " + recordId, rejection);
    }
    LOG.warn("Skipping a record: {}", description);
    producer.beginTransaction();
    commitOffsets(List.of(record), new ArrayDeque<>());
  }

  /** Returns whether the topic's limits exclude {@code timestampMs}, unlike the known ones. */
  private boolean tryLimitTimestamps(long timestampMs) throws IOException, InterruptedException {
    long nowMs = System.currentTimeMillis();
    TimestampLimits limits = TimestampLimits.fetchLimits(kafkaAdmin, progress.kafkaTopic());
    if (limits.acceptsTimestamp(timestampMs, nowMs) || limits.equals(timestampLimits)) {
      return false;
    }
    LOG.warn(
        "Topic '{}' refuses timestamps that are far from the present. Such records get the"
            + " present time, and their own in the header '{}'",
        progress.kafkaTopic(),
        TIMESTAMP_HEADER);
    timestampLimits = limits;
    return true;
  }

  private static Optional<Throwable> findRejection(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .filter(
            cause ->
                cause instanceof InvalidTimestampException
                    || cause instanceof InvalidRecordException
                    || cause instanceof RecordTooLargeException
                    || cause instanceof RecordBatchTooLargeException)
        .findFirst();
  }

  private ProducerRecord<byte[], byte[]> createCopy(
      ConsumerRecord<byte[], byte[]> record, long nowMs) {
    // Records without a key stay in order only within one partition.
    Integer partition = record.key() == null ? record.partition() % targetPartitionCount : null;
    boolean isAccepted = timestampLimits.acceptsTimestamp(record.timestamp(), nowMs);
    Long timestampMs = record.timestamp() < 0 || !isAccepted ? null : record.timestamp();
    var copy =
        new ProducerRecord<>(
            progress.kafkaTopic(),
            partition,
            timestampMs,
            record.key(),
            record.value(),
            record.headers());
    if (!isAccepted) {
      copy.headers()
          .add(
              TIMESTAMP_HEADER, Long.toString(record.timestamp()).getBytes(StandardCharsets.UTF_8));
    }
    return copy;
  }
}

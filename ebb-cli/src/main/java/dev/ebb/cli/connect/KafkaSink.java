package dev.ebb.cli.connect;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies records to Kafka. Each transaction has records and their offsets in Ebb. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed send makes the commit fail.
final class KafkaSink {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaSink.class);
  private static final Duration GROUP_COMMIT_INTERVAL = Duration.ofSeconds(1);
  private static final String TIMESTAMP_HEADER = "ebb-timestamp";

  private final KafkaConsumer<byte[], byte[]> consumer;
  private final ClusterCheck clusterCheck;
  private final KafkaProducer<byte[], byte[]> producer;
  private final Admin kafkaAdmin;
  private final SinkProgress progress;
  private final int targetPartitionCount;
  private final Map<TopicPartition, Long> offsets = new HashMap<>();
  private final SinkBacklog backlog = new SinkBacklog();

  /** Loaded only once Kafka has refused a transaction, since that needs a further right. */
  private TimestampLimits timestampLimits = TimestampLimits.NONE;

  /** {@code consumer} must be at the offsets to start from. */
  KafkaSink(
      KafkaConsumer<byte[], byte[]> consumer,
      ClusterCheck clusterCheck,
      KafkaProducer<byte[], byte[]> producer,
      Admin kafkaAdmin,
      SinkProgress progress,
      int targetPartitionCount) {
    this.consumer = consumer;
    this.clusterCheck = clusterCheck;
    this.producer = producer;
    this.kafkaAdmin = kafkaAdmin;
    this.progress = progress;
    this.targetPartitionCount = targetPartitionCount;
  }

  /**
   * Identifies a sink's progress also where a restore has renumbered the offsets, which only rise.
   */
  static String createMetadata(Collection<Long> offsets) {
    return Long.toString(offsets.stream().mapToLong(Long::longValue).sum());
  }

  void copyUntilFailure(SinkProgress.Position stored) throws IOException, InterruptedException {
    commitStartOffsets(stored.offsets());
    while (true) {
      assignAddedPartitions();
      commitToGroup();
      long deadlineNanos = System.nanoTime() + GROUP_COMMIT_INTERVAL.toNanos();
      while (System.nanoTime() - deadlineNanos < 0) {
        if (backlog.isEmpty()) {
          backlog.addRecords(pollRecords());
        }
        if (!backlog.isEmpty()) {
          long startNanos = System.nanoTime();
          copyRecords(backlog.takeTransaction());
          backlog.recordDuration(Duration.ofNanos(System.nanoTime() - startNanos));
        }
      }
    }
  }

  private void commitStartOffsets(Map<Integer, Long> storedOffsets) throws IOException {
    consumer.assignment().forEach(each -> offsets.put(each, consumer.position(each)));
    clusterCheck.requireSameCluster();
    producer.beginTransaction();
    offsets.forEach(
        (partition, offset) -> {
          if (storedOffsets.isEmpty()
              || !offset.equals(storedOffsets.getOrDefault(partition.partition(), 0L))) {
            producer.send(
                progress.createRecord(partition.partition(), offset, storedOffsets.isEmpty()));
          }
        });
    producer.commitTransaction();
  }

  private ConsumerRecords<byte[], byte[]> pollRecords() throws IOException {
    ConsumerRecords<byte[], byte[]> records;
    try {
      records = KafkaClients.pollRecords(consumer);
    } catch (KafkaException e) {
      // An offset of another cluster can be out of range, although nothing was deleted.
      clusterCheck.requireSameCluster();
      throw e;
    }
    clusterCheck.requireSameCluster();
    return records;
  }

  /** A deploy can add partitions to the dead-letter topic. */
  private void assignAddedPartitions() {
    int partitionCount = consumer.partitionsFor(progress.topic()).size();
    while (offsets.size() < partitionCount) {
      var added = new TopicPartition(progress.topic(), offsets.size());
      offsets.put(added, 0L);
      consumer.assign(offsets.keySet());
      consumer.seek(added, 0);
    }
  }

  /** The group's offsets hold back retention, and get into backups. */
  private void commitToGroup() {
    String metadata = createMetadata(offsets.values());
    var committed = new HashMap<TopicPartition, OffsetAndMetadata>();
    offsets.forEach(
        (partition, offset) -> committed.put(partition, new OffsetAndMetadata(offset, metadata)));
    consumer.commitAsync(committed, null);
  }

  private void copyRecords(List<ConsumerRecord<byte[], byte[]>> records)
      throws IOException, InterruptedException {
    try {
      commitTransaction(records);
    } catch (KafkaException failure) {
      if (!isRecordRefusal(failure)) {
        throw failure;
      }
      TimestampLimits limits = TimestampLimits.fetchLimits(kafkaAdmin, progress.kafkaTopic());
      long nowMs = System.currentTimeMillis();
      if (records.stream().allMatch(each -> limits.acceptsTimestamp(each.timestamp(), nowMs))) {
        throw failure;
      }
      LOG.warn(
          "Topic '{}' refuses timestamps that are far from the present. Such records get the"
              + " present time, and their own in the header '{}'",
          progress.kafkaTopic(),
          TIMESTAMP_HEADER);
      timestampLimits = limits;
      producer.abortTransaction();
      commitTransaction(records);
    }
  }

  private static boolean isRecordRefusal(@Nullable Throwable failure) {
    return failure != null
        && (failure instanceof InvalidTimestampException
            || failure instanceof InvalidRecordException
            || isRecordRefusal(failure.getCause()));
  }

  private void commitTransaction(List<ConsumerRecord<byte[], byte[]>> records) {
    producer.beginTransaction();
    long nowMs = System.currentTimeMillis();
    var nextOffsets = new HashMap<Integer, Long>();
    for (ConsumerRecord<byte[], byte[]> record : records) {
      producer.send(createCopy(record, nowMs));
      nextOffsets.put(record.partition(), record.offset() + 1);
    }
    nextOffsets.forEach(
        (partition, next) ->
            producer.send(progress.createRecord(partition, next, /* isFirstStart= */ false)));
    producer.commitTransaction();
    nextOffsets.forEach(
        (partition, next) -> offsets.put(new TopicPartition(progress.topic(), partition), next));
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

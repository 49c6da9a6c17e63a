package dev.ebb.cli.connect;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** What the two connectors do alike with the Kafka clients. */
final class KafkaClients {
  static final Duration POLL_TIMEOUT = Duration.ofMillis(500);

  /** A poll decompresses all of its records, so only their count bounds its memory. */
  static final int MAX_POLL_RECORDS = 16;

  private static final int MAX_ROUND_BYTES = 32 << 20;
  private static final int MAX_ROUND_RECORDS = 50_000;
  private static final int HEAP_BYTES_PER_HEADER = 128;

  private KafkaClients() {}

  static KafkaConsumer<byte[], byte[]> createConsumer(Map<String, Object> baseConfig) {
    return createConsumer(baseConfig, new ByteArrayDeserializer());
  }

  /** Creates a consumer that fails, instead of skipping, where records have been deleted. */
  static KafkaConsumer<byte[], byte[]> createConsumer(
      Map<String, Object> baseConfig, ByteArrayDeserializer keyDeserializer) {
    var config = new HashMap<>(baseConfig);
    config.putIfAbsent("max.poll.records", MAX_POLL_RECORDS);
    config.putAll(
        Map.of(
            "isolation.level",
            "read_committed",
            "auto.offset.reset",
            "none",
            "enable.auto.commit",
            false,
            "allow.auto.create.topics",
            false));
    return new KafkaConsumer<>(config, keyDeserializer, new ByteArrayDeserializer());
  }

  /** Waits for records, and returns those that are available, up to a bounded number of bytes. */
  static ConsumerRecords<byte[], byte[]> pollRecords(Consumer<byte[], byte[]> consumer) {
    var records = new HashMap<TopicPartition, List<ConsumerRecord<byte[], byte[]>>>();
    var nextOffsets = new HashMap<TopicPartition, OffsetAndMetadata>();
    long sizeBytes = 0;
    int recordCount = 0;
    while (sizeBytes < MAX_ROUND_BYTES && recordCount < MAX_ROUND_RECORDS) {
      ConsumerRecords<byte[], byte[]> polled =
          consumer.poll(recordCount == 0 ? POLL_TIMEOUT : Duration.ZERO);
      if (polled.isEmpty()) {
        break;
      }
      for (TopicPartition partition : polled.partitions()) {
        records
            .computeIfAbsent(partition, _ -> new ArrayList<>())
            .addAll(polled.records(partition));
      }
      nextOffsets.putAll(polled.nextOffsets());
      recordCount += polled.count();
      for (ConsumerRecord<byte[], byte[]> record : polled) {
        sizeBytes += estimateSize(record);
      }
    }
    return new ConsumerRecords<>(records, nextOffsets);
  }

  static long estimateSize(ConsumerRecord<byte[], byte[]> record) {
    long sizeBytes = (long) record.serializedKeySize() + record.serializedValueSize();
    for (Header header : record.headers()) {
      byte[] value = header.value();
      sizeBytes +=
          HEAP_BYTES_PER_HEADER + header.key().length() + (value == null ? 0 : value.length);
    }
    return sizeBytes;
  }

  static TopicDescription describeTopic(Admin admin, String topic)
      throws IOException, InterruptedException {
    try {
      return Objects.requireNonNull(
          admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic));
    } catch (ExecutionException e) {
      throw new IOException("cannot describe topic '" + topic + "': " + e.getMessage(), e);
    }
  }

  static List<TopicPartition> listPartitions(TopicDescription topic) {
    return topic.partitions().stream()
        .map(each -> new TopicPartition(topic.name(), each.partition()))
        .toList();
  }

  /** Returns the error for the user. A client's own message is often only in the cause. */
  static IOException describeFailure(KafkaException failure) {
    if (failure instanceof OffsetOutOfRangeException deleted) {
      return new IOException(
          "the records at "
              + deleted.offsetOutOfRangePartitions()
              + " were deleted before they were copied; --allow-loss skips them",
          failure);
    }
    Throwable cause = failure.getCause();
    return new IOException(
        failure.getMessage() + (cause == null ? "" : ": " + cause.getMessage()), failure);
  }
}

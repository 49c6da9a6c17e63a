package dev.ebb.faults.client;

import dev.ebb.api.Pipeline;
import dev.ebb.faults.history.Entry;
import dev.ebb.faults.pipeline.HashChainPipeline;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Reads the output and dead-letter topics. Any exception from Kafka is an error of the cluster. */
final class OutputConsumer implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration SEEK_INTERVAL = Duration.ofMillis(500);

  private final KafkaConsumer<String, String> consumer;
  private final List<TopicPartition> partitions;

  OutputConsumer(Endpoint endpoint) {
    Map<String, Object> config = ClientConfig.createCommonConfig(endpoint);
    config.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
    config.put(ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG, 128 << 10);
    consumer = new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer());
    partitions =
        List.of(HashChainPipeline.OUTPUT_TOPIC, Pipeline.DEAD_LETTER_TOPIC).stream()
            .flatMap(topic -> consumer.partitionsFor(topic).stream())
            .map(info -> new TopicPartition(info.topic(), info.partition()))
            .toList();
    consumer.assign(partitions);
    partitions.forEach(partition -> consumer.seek(partition, 0));
  }

  boolean hasRecords() {
    return consumer.endOffsets(partitions).values().stream().anyMatch(offset -> offset > 0);
  }

  /** Passes the next records to {@code handler}. A dead letter's value is its event's id. */
  void pollRecords(BiConsumer<Entry.Position, String> handler) {
    for (ConsumerRecord<String, String> record : consumer.poll(POLL_TIMEOUT)) {
      var position = new Entry.Position(record.topic(), record.partition(), record.offset());
      if (record.topic().equals(Pipeline.DEAD_LETTER_TOPIC)
          && !readHeader(record, "stage").equals(HashChainPipeline.PARSING_STAGE)) {
        String error = readHeader(record, "error");
        handler.accept(position, error.substring(error.lastIndexOf(' ') + 1));
      } else {
        handler.accept(position, record.value());
      }
    }
  }

  /** Reads one batch from a random offset of one partition, up to the last one received there. */
  void pollRandomRecords(
      Entry.Position last, RandomGenerator random, BiConsumer<Entry.Position, String> handler)
      throws InterruptedException {
    var partition = new TopicPartition(last.topic(), last.partition());
    consumer.assign(List.of(partition));
    consumer.seek(partition, random.nextLong(last.offset() + 1));
    pollRecords(handler);
    Thread.sleep(SEEK_INTERVAL);
  }

  /** Reads to the present end offsets, unless no record arrives for {@code timeout}. */
  void readToEnd(Duration timeout, BiConsumer<Entry.Position, String> handler) {
    Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions, timeout);
    var lastReceiptNanos = new AtomicLong(System.nanoTime());
    while (endOffsets.entrySet().stream()
            .anyMatch(end -> consumer.position(end.getKey()) < end.getValue())
        && System.nanoTime() - lastReceiptNanos.get() < timeout.toNanos()) {
      pollRecords(handler.andThen((_, _) -> lastReceiptNanos.set(System.nanoTime())));
    }
  }

  @Override
  public void close() {
    consumer.close();
  }

  private static String readHeader(ConsumerRecord<String, String> record, String name) {
    return new String(record.headers().lastHeader(name).value(), StandardCharsets.UTF_8);
  }
}

package dev.ebb.cli.connect;

import dev.ebb.cluster.catalog.SinkGroups;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicExistsException;

/** One sink's offsets in Ebb, in a compacted Kafka topic that all sinks share. */
record SinkProgress(String clusterId, String topic, String kafkaTopic) {
  private static final TopicPartition PARTITION = new TopicPartition("ebb-sink-offsets", 0);
  private static final String START_HEADER = "start";

  /**
   * What a sink has committed.
   *
   * @param offsets by partition
   * @param hasAdvanced false while it is at the offsets of its first start
   */
  record Position(Map<Integer, Long> offsets, boolean hasAdvanced) {
    static final Position ABSENT = new Position(Map.of(), false);
  }

  /** Returns the sink's transactional id in Kafka, and its consumer group in Ebb. */
  String getSinkId() {
    return SinkGroups.getIdPrefix(clusterId) + topic + ":" + kafkaTopic;
  }

  ProducerRecord<byte[], byte[]> createRecord(
      int partition, long nextOffset, boolean isFirstStart) {
    var record =
        new ProducerRecord<>(
            PARTITION.topic(),
            PARTITION.partition(),
            (getSinkId() + "/" + partition).getBytes(StandardCharsets.UTF_8),
            Long.toString(nextOffset).getBytes(StandardCharsets.UTF_8));
    if (isFirstStart) {
      record.headers().add(START_HEADER, null);
    }
    return record;
  }

  /**
   * Returns the position of each cluster's sink between the two topics, with the latest writer's id
   * last. Call it once earlier producers are fenced.
   */
  SequencedMap<String, Position> readPositions(Admin admin, Map<String, Object> config)
      throws IOException, InterruptedException {
    long endOffset = prepareTopic(admin);
    var positions = new LinkedHashMap<String, Position>();
    try (var consumer = KafkaClients.createConsumer(config)) {
      consumer.assign(List.of(PARTITION));
      consumer.seekToBeginning(List.of(PARTITION));
      while (consumer.position(PARTITION) < endOffset) {
        for (ConsumerRecord<byte[], byte[]> record : KafkaClients.pollRecords(consumer)) {
          String[] key = new String(record.key(), StandardCharsets.UTF_8).split("/", 2);
          if (key[0].endsWith(getIdSuffix())) {
            Position previous =
                positions.getOrDefault(key[0], new Position(new HashMap<>(), false));
            long offset =
                record.value() == null
                    ? 0
                    : Long.parseLong(new String(record.value(), StandardCharsets.UTF_8));
            previous.offsets.put(Integer.parseInt(key[1]), offset);
            boolean hasAdvanced =
                previous.hasAdvanced || record.headers().lastHeader(START_HEADER) == null;
            positions.putLast(key[0], new Position(previous.offsets, hasAdvanced));
          }
        }
      }
    }
    return positions;
  }

  /**
   * Returns the end of the log. The end of its committed part would not do: another sink's open
   * transaction can hold that below this sink's last commit.
   */
  private static long prepareTopic(Admin admin) throws IOException, InterruptedException {
    try {
      if (!admin.listTopics().names().get().contains(PARTITION.topic())) {
        var topic =
            new NewTopic(PARTITION.topic(), Optional.of(1), Optional.empty())
                .configs(Map.of("cleanup.policy", "compact"));
        admin.createTopics(List.of(topic)).all().get();
        return 0;
      }
      return admin
          .listOffsets(Map.of(PARTITION, OffsetSpec.latest()))
          .partitionResult(PARTITION)
          .get()
          .offset();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof TopicExistsException) {
        return prepareTopic(admin);
      }
      throw new IOException(
          "cannot use the Kafka topic " + PARTITION.topic() + ": " + e.getMessage(), e);
    }
  }

  private String getIdSuffix() {
    return ":" + topic + ":" + kafkaTopic;
  }
}

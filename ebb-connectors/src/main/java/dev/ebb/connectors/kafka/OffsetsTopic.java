package dev.ebb.connectors.kafka;

import dev.ebb.api.sink.SinkContext;
import dev.ebb.api.sink.TransactionalSink.Position;
import dev.ebb.cluster.catalog.SinkGroups;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicExistsException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One sink's offsets in Ebb and its writers, in a compacted Kafka topic that all sinks share. */
record OffsetsTopic(SinkContext context) {
  static final TopicPartition PARTITION = new TopicPartition("ebb-sink-offsets", 0);

  private static final Logger LOG = LoggerFactory.getLogger(OffsetsTopic.class);
  private static final String START_HEADER = "start";
  private static final String WRITER_PREFIX = "writer/";
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(20);
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(2);

  /** Kafka's default for its own offsets. Later sinks may have targets with that many. */
  private static final int DEFAULT_REPLICA_COUNT = 3;

  /** A failover reads the whole topic, and Kafka does not compact its last segment. */
  private static final int SEGMENT_BYTES = 4 << 20;

  /** Returns the start of the sink's transactional ids in Kafka, and its consumer group in Ebb. */
  String getSinkId() {
    return SinkGroups.getGroupId(context.clusterId(), context.topic(), context.target());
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
   * Returns the record that lists a writer's transactional id, or that removes it once it is
   * fenced.
   */
  ProducerRecord<byte[], byte[]> createWriterRecord(String transactionalId, boolean isFenced) {
    return new ProducerRecord<>(
        PARTITION.topic(),
        PARTITION.partition(),
        (WRITER_PREFIX + transactionalId).getBytes(StandardCharsets.UTF_8),
        isFenced ? null : new byte[0]);
  }

  /** Gives the topic at least as many replicas as {@code target} has. */
  static void prepareTopic(Admin admin, TopicDescription target)
      throws IOException, InterruptedException {
    List<Integer> targetReplicas = listReplicas(target);
    Set<String> names =
        KafkaClients.awaitResult(admin.listTopics().names(), "cannot list Kafka's topics");
    if (names.contains(PARTITION.topic())) {
      addReplicas(admin, targetReplicas);
      return;
    }
    int brokerCount =
        KafkaClients.awaitResult(admin.describeCluster().nodes(), "cannot list Kafka's brokers")
            .size();
    int replicaCount =
        Math.max(targetReplicas.size(), Math.min(DEFAULT_REPLICA_COUNT, brokerCount));
    var topic =
        new NewTopic(PARTITION.topic(), 1, (short) replicaCount)
            .configs(
                Map.of(
                    "cleanup.policy", "compact", "segment.bytes", Integer.toString(SEGMENT_BYTES)));
    try {
      admin.createTopics(List.of(topic)).all().get();
    } catch (ExecutionException e) {
      if (!(e.getCause() instanceof TopicExistsException)) {
        throw new IOException("cannot create the Kafka topic " + topic.name(), e);
      }
    }
  }

  /** A sink that has run so far must start also without the right to reassign partitions. */
  private static void addReplicas(Admin admin, List<Integer> targetReplicas)
      throws IOException, InterruptedException {
    List<Integer> replicas = listReplicas(KafkaClients.describeTopic(admin, PARTITION.topic()));
    if (replicas.size() >= targetReplicas.size()) {
      return;
    }
    var reassignment =
        new NewPartitionReassignment(
            Stream.concat(replicas.stream(), targetReplicas.stream())
                .distinct()
                .limit(targetReplicas.size())
                .toList());
    try {
      admin.alterPartitionReassignments(Map.of(PARTITION, Optional.of(reassignment))).all().get();
    } catch (ExecutionException e) {
      LOG.warn(
          "The Kafka topic {} has {} replicas, and needs {} like the sink's target. Adding them"
              + " has failed: {}",
          PARTITION.topic(),
          replicas.size(),
          targetReplicas.size(),
          e.getMessage());
    }
  }

  private static List<Integer> listReplicas(TopicDescription topic) {
    return topic.partitions().getFirst().replicas().stream().map(Node::id).toList();
  }

  SequencedMap<String, Position> readPositions(Admin admin)
      throws IOException, InterruptedException {
    var positions = new LinkedHashMap<String, Position>();
    readRecords(admin, IsolationLevel.READ_COMMITTED, record -> applyRecord(record, positions));
    return positions;
  }

  /** Returns the transactional ids of the unfenced writers, without waiting for their commits. */
  Set<String> readWriters(Admin admin) throws IOException, InterruptedException {
    var transactionalIds = new HashSet<String>();
    readRecords(
        admin,
        IsolationLevel.READ_UNCOMMITTED,
        record -> {
          String key = new String(record.key(), StandardCharsets.UTF_8);
          if (key.startsWith(WRITER_PREFIX + getSinkId() + ":")) {
            String transactionalId = key.substring(WRITER_PREFIX.length());
            if (record.value() == null) {
              transactionalIds.remove(transactionalId);
            } else {
              transactionalIds.add(transactionalId);
            }
          }
        });
    return transactionalIds;
  }

  private void readRecords(
      Admin admin, IsolationLevel isolation, Consumer<ConsumerRecord<byte[], byte[]>> action)
      throws IOException, InterruptedException {
    Map<String, Object> config = KafkaClients.createConsumerConfig(context.properties());
    config.put("isolation.level", isolation.toString());
    config.put("fetch.max.wait.ms", (int) POLL_TIMEOUT.toMillis());
    try (var consumer = new KafkaConsumer<byte[], byte[]>(config)) {
      consumer.assign(List.of(PARTITION));
      consumer.seekToBeginning(List.of(PARTITION));
      consumer.position(PARTITION); // Unlike an admin client, it waits for a new topic.
      // Another writer's open transaction can hold the committed end below this sink's last commit.
      long endOffset =
          KafkaClients.awaitResult(
                  admin
                      .listOffsets(Map.of(PARTITION, OffsetSpec.latest()))
                      .partitionResult(PARTITION),
                  "cannot read " + PARTITION.topic())
              .offset();
      long deadlineNanos = System.nanoTime() + READ_TIMEOUT.toNanos();
      while (consumer.position(PARTITION) < endOffset) {
        consumer.poll(POLL_TIMEOUT).forEach(action);
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IOException(
              "cannot read %s to its end; it may have an open transaction"
                  .formatted(PARTITION.topic()));
        }
      }
    }
  }

  private void applyRecord(
      ConsumerRecord<byte[], byte[]> record, SequencedMap<String, Position> positions) {
    String[] key = new String(record.key(), StandardCharsets.UTF_8).split("/", 2);
    String clusterId =
        SinkGroups.findClusterId(key[0], context.topic(), context.target()).orElse(null);
    if (clusterId != null) {
      Position previous = positions.getOrDefault(clusterId, new Position(new HashMap<>(), false));
      long offset =
          record.value() == null
              ? 0
              : Long.parseLong(new String(record.value(), StandardCharsets.UTF_8));
      previous.offsets().put(Integer.parseInt(key[1]), offset);
      boolean hasAdvanced =
          previous.hasAdvanced() || record.headers().lastHeader(START_HEADER) == null;
      positions.putLast(clusterId, new Position(previous.offsets(), hasAdvanced));
    }
  }
}

package dev.ebb.connectors.source;

import dev.ebb.cluster.catalog.TopicIdentity;
import dev.ebb.connectors.kafka.KafkaClients;
import dev.ebb.connectors.source.SourcePosition.CopiedRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** Asks the brokers through Kafka's own clients. */
final class AdminTopic implements UpstreamTopic {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_EMPTY_POLL_COUNT = 30;

  private final Admin admin;
  private final Map<String, String> properties;
  private final String groupId;
  private final TopicIdentity identity;
  private final List<TopicPartition> partitions;

  AdminTopic(Admin admin, Map<String, String> properties, String topic, String groupId)
      throws IOException, InterruptedException {
    this.admin = admin;
    this.properties = properties;
    this.groupId = groupId;
    TopicDescription description = KafkaClients.describeTopic(admin, topic);
    identity =
        new TopicIdentity(
            KafkaClients.awaitResult(
                admin.describeCluster().clusterId(), "cannot describe the Kafka cluster"),
            description.topicId().toString());
    partitions =
        description.partitions().stream()
            .map(each -> new TopicPartition(topic, each.partition()))
            .toList();
  }

  @Override
  public TopicIdentity getIdentity() {
    return identity;
  }

  @Override
  public int getPartitionCount() {
    return partitions.size();
  }

  @Override
  public List<Long> listOffsets(long timestamp) throws IOException, InterruptedException {
    OffsetSpec spec = OffsetSpec.forTimestamp(timestamp);
    Map<TopicPartition, ListOffsetsResultInfo> results =
        KafkaClients.awaitResult(
            admin
                .listOffsets(
                    partitions.stream()
                        .collect(Collectors.toMap(partition -> partition, _ -> spec)),
                    new ListOffsetsOptions(IsolationLevel.READ_COMMITTED))
                .all(),
            "cannot list Kafka's offsets");
    return partitions.stream()
        .map(each -> Objects.requireNonNull(results.get(each)).offset())
        .toList();
  }

  @Override
  public boolean hasRecords(Map<Integer, CopiedRecord> recordsByPartition)
      throws IOException, InterruptedException {
    List<Long> starts = listOffsets(ListOffsetsRequest.EARLIEST_TIMESTAMP);
    List<Long> ends = listOffsets(ListOffsetsRequest.LATEST_TIMESTAMP);
    var pending = new HashMap<TopicPartition, CopiedRecord>();
    for (var entry : recordsByPartition.entrySet()) {
      int index = entry.getKey();
      long offset = entry.getValue().offset();
      if (index >= partitions.size() || offset < starts.get(index) || offset >= ends.get(index)) {
        return false;
      }
      pending.put(partitions.get(index), entry.getValue());
    }
    return fetchAndCompare(pending);
  }

  @Override
  public Map<Integer, Long> readGroupOffsets() throws IOException, InterruptedException {
    try {
      var committed =
          KafkaClients.awaitResult(
              admin.listConsumerGroupOffsets(groupId).partitionsToOffsetAndMetadata(),
              "cannot read the offsets of the group '" + groupId + "'");
      return partitions.stream()
          .filter(each -> committed.get(each) != null)
          .collect(
              Collectors.toMap(
                  TopicPartition::partition,
                  each -> Objects.requireNonNull(committed.get(each)).offset()));
    } catch (IOException failure) {
      // A source needs no right to its group.
      if (failure.getCause() instanceof AuthorizationException) {
        return Map.of();
      }
      throw failure;
    }
  }

  private boolean fetchAndCompare(Map<TopicPartition, CopiedRecord> pending) {
    try (var consumer =
        new KafkaConsumer<byte[], byte[]>(KafkaClients.createConsumerConfig(properties))) {
      consumer.assign(Set.copyOf(pending.keySet()));
      pending.forEach((partition, expected) -> consumer.seek(partition, expected.offset()));
      for (int emptyPollCount = 0; !pending.isEmpty(); ) {
        ConsumerRecords<byte[], byte[]> fetched = consumer.poll(POLL_TIMEOUT);
        for (TopicPartition partition : fetched.partitions()) {
          if (!identifyRecord(fetched.records(partition).getFirst())
              .equals(pending.remove(partition))) {
            return false;
          }
        }
        consumer.pause(fetched.partitions());
        // An offset that has only a transaction's marker or an aborted record yields nothing.
        if (pending.entrySet().stream()
            .anyMatch(each -> consumer.position(each.getKey()) > each.getValue().offset())) {
          return false;
        }
        if (fetched.isEmpty() && ++emptyPollCount == MAX_EMPTY_POLL_COUNT) {
          throw new TimeoutException("cannot read the last copied records of " + pending.keySet());
        }
      }
      return true;
    }
  }

  private static CopiedRecord identifyRecord(ConsumerRecord<byte[], byte[]> record) {
    return CopiedRecord.of(
        record.offset(),
        record.leaderEpoch().orElse(SourcePosition.NO_LEADER_EPOCH),
        PartitionReader.toMessage(
            record.key(), record.value(), record.headers().toArray(), record.timestamp()));
  }
}

package dev.ebb.cli.connect;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** Reads an output topic, and passes its records to a {@link SinkWriter}. */
final class KafkaSink {
  private static final Duration GROUP_COMMIT_INTERVAL = Duration.ofSeconds(1);

  private final String topic;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final ClusterCheck clusterCheck;
  private final SinkGroup group;
  private final SinkWriter writer;
  private final SinkBacklog backlog = new SinkBacklog();

  /** {@code consumer} must be at the offsets to start from. */
  KafkaSink(
      String topic,
      KafkaConsumer<byte[], byte[]> consumer,
      ClusterCheck clusterCheck,
      SinkGroup group,
      SinkWriter writer) {
    this.topic = topic;
    this.consumer = consumer;
    this.clusterCheck = clusterCheck;
    this.group = group;
    this.writer = writer;
  }

  void copyUntilFailure(SinkProgress.Position stored) throws IOException, InterruptedException {
    var offsets = new HashMap<Integer, Long>();
    consumer.assignment().forEach(each -> offsets.put(each.partition(), consumer.position(each)));
    clusterCheck.requireSameCluster();
    writer.commitStartOffsets(offsets, stored.offsets());
    while (true) {
      assignAddedPartitions();
      group.commitAllOffsets();
      long deadlineNanos = System.nanoTime() + GROUP_COMMIT_INTERVAL.toNanos();
      while (System.nanoTime() - deadlineNanos < 0) {
        if (backlog.isEmpty()) {
          backlog.addRecords(pollRecords());
        }
        if (!backlog.isEmpty()) {
          long startNanos = System.nanoTime();
          writer.copyRecords(backlog.takeTransaction());
          backlog.recordDuration(Duration.ofNanos(System.nanoTime() - startNanos));
        }
      }
    }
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
    int partitionCount = consumer.partitionsFor(topic).size();
    var partitions = new HashSet<>(consumer.assignment());
    while (partitions.size() < partitionCount) {
      var added = new TopicPartition(topic, partitions.size());
      partitions.add(added);
      consumer.assign(partitions);
      consumer.seek(added, 0);
      group.advanceOffsets(Map.of(added.partition(), 0L));
    }
  }
}

package dev.ebb.gateway.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(60)
class SinkGroupTest {
  private static final TopicPartition PARTITION = new TopicPartition(FakeCluster.OUTPUT, 0);
  private static final Map<TopicPartition, OffsetAndMetadata> OFFSETS =
      Map.of(PARTITION, new OffsetAndMetadata(7));

  @RegisterExtension final FakeCluster cluster = new FakeCluster();

  @Test
  void storesTheOffsetsOfItsOwnSink() {
    try (var consumer = cluster.createConsumer(Map.of("group.id", "ebb-sink:test-cluster:a:b"))) {
      consumer.commitSync(OFFSETS);

      assertThat(consumer.committed(Set.of(PARTITION))).isEqualTo(OFFSETS);
    }
  }

  @Test
  void refusesTheOffsetsOfAnotherClustersSink() {
    try (var consumer = cluster.createConsumer(Map.of("group.id", "ebb-sink:earlier:a:b"))) {
      assertThatThrownBy(() -> consumer.commitSync(OFFSETS)).isInstanceOf(KafkaException.class);

      assertThat(consumer.committed(Set.of(PARTITION)).get(PARTITION)).isNull();
    }
  }
}

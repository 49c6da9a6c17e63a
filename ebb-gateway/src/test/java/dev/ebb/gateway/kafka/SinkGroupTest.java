package dev.ebb.gateway.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class SinkGroupTest {
  private static final TopicPartition PARTITION = new TopicPartition(FakeCluster.OUTPUT, 0);
  private static final Map<TopicPartition, OffsetAndMetadata> OFFSETS =
      Map.of(PARTITION, new OffsetAndMetadata(7));

  @RegisterExtension final FakeCluster cluster = new FakeCluster();

  @ParameterizedTest
  @ValueSource(strings = {"ebb-sink:test-cluster:a:b", "ebb-sink:earlier:a:b"})
  void refusesAClientsCommitToTheGroupOfASink(String groupId) {
    try (var consumer = cluster.createConsumer(Map.of("group.id", groupId))) {
      assertThatThrownBy(() -> consumer.commitSync(OFFSETS)).isInstanceOf(KafkaException.class);

      assertThat(consumer.committed(Set.of(PARTITION)).get(PARTITION)).isNull();
    }
  }
}

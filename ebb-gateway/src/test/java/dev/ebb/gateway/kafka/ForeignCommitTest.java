package dev.ebb.gateway.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.cluster.catalog.CatalogChange;
import dev.ebb.cluster.catalog.Renumbering;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits to a group whose offsets a change of the shard count has renumbered. */
@Timeout(60)
class ForeignCommitTest {
  private static final TopicPartition PARTITION = new TopicPartition(FakeCluster.OUTPUT, 0);
  private static final long BASE_OFFSET = 1L << 50;
  private static final long RESTORED_OFFSET = BASE_OFFSET + 10;

  @RegisterExtension final FakeCluster cluster = new FakeCluster();

  @ParameterizedTest
  @ValueSource(longs = {0, RESTORED_OFFSET})
  void keepsTheRestoredOffsetAtACommitOfTheOldNumbering(long restoredOffset) {
    restoreGroup(restoredOffset);

    assertThatThrownBy(() -> commitOffset(7))
        .hasMessageContaining(Errors.POLICY_VIOLATION.message());

    assertThat(readOffset()).isEqualTo(restoredOffset);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, BASE_OFFSET, RESTORED_OFFSET - 1, RESTORED_OFFSET + 1})
  void storesAnOffsetOfTheNewNumberingAtTheFirstAttempt(long offset) {
    restoreGroup(RESTORED_OFFSET);

    var errors = new ArrayList<Exception>();
    try (var consumer = createConsumer()) {
      consumer.committed(Set.of(PARTITION)); // Finds the coordinator.
      consumer.commitAsync(
          Map.of(PARTITION, new OffsetAndMetadata(offset)), (_, error) -> errors.add(error));
      consumer.commitSync(Map.of()); // Waits for the callback.
    }

    assertThat(errors).singleElement().isNull();
    assertThat(readOffset()).isEqualTo(offset);
  }

  private void restoreGroup(long offset) {
    var renumbering =
        new Renumbering(List.of(new Renumbering.Topic(FakeCluster.OUTPUT, 1, BASE_OFFSET)));
    cluster.updateCatalog(
        catalog -> catalog.changeCatalog(new CatalogChange.SetRenumbering(renumbering)).join());
    commitOffset(offset);
    cluster.restartWorker(0);
    cluster.restartWorker(1);
  }

  private void commitOffset(long offset) {
    try (var consumer = createConsumer()) {
      consumer.commitSync(Map.of(PARTITION, new OffsetAndMetadata(offset)));
    }
  }

  private long readOffset() {
    try (var consumer = createConsumer()) {
      return consumer.committed(Set.of(PARTITION)).get(PARTITION).offset();
    }
  }

  private KafkaConsumer<String, String> createConsumer() {
    return cluster.createConsumer(Map.of("group.id", "group", "enable.auto.commit", false));
  }
}

package dev.ebb.cli.connect;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SinkGroupTest {
  private final List<Map<TopicPartition, OffsetAndMetadata>> awaitedCommits = new ArrayList<>();
  private boolean isLeaderAbsent;
  private final SinkGroup group =
      new SinkGroup(
          new MockConsumer<byte[], byte[]>("none") {
            @Override
            public void commitSync(
                Map<TopicPartition, OffsetAndMetadata> offsets, Duration timeout) {
              awaitedCommits.add(offsets);
              if (isLeaderAbsent) {
                throw new TimeoutException();
              }
            }
          },
          "out");

  @BeforeEach
  void startSink() {
    group.advanceOffsets(Map.of(0, 10L, 1, 20L));
    group.commitAllOffsets();
  }

  @Test
  void announcesOnlyThePartitionsOfATransaction() {
    group.announceTransaction(Map.of(1, 25L));

    assertThat(awaitedCommits)
        .containsExactly(
            Map.of(new TopicPartition("out", 1), new OffsetAndMetadata(20, "pending=25")));
  }

  @Test
  void waitsOnlyOnceForAnUnavailableGroup() {
    isLeaderAbsent = true;
    group.announceTransaction(Map.of(1, 25L));
    group.announceTransaction(Map.of(1, 30L));
    assertThat(awaitedCommits).hasSize(1);

    group.commitAllOffsets();
    group.announceTransaction(Map.of(1, 35L));
    assertThat(awaitedCommits).hasSize(2);
  }
}

package dev.ebb.cli.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ebb.cli.connect.SinkProgress.Position;
import dev.ebb.cluster.catalog.SinkGroups;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The backup has the group of the sink "original", at offset 100. */
class SinkStartTest {
  private final SequencedMap<String, Position> positions =
      new LinkedHashMap<>(Map.of("original", new Position(Map.of(0, 100L), true)));
  private String metadata = "100";

  @Test
  void resumesAfterASinkOfAnotherRestoreThatCopiedNothing() throws Exception {
    positions.put("discarded", new Position(Map.of(0, 60L, 1, 40L), false));

    assertThat(findOffsets(false, false)).isEqualTo(Map.of(0, 100L));
  }

  @Test
  void repeatsOnlyWhatASinkOfAnotherRestoreHasCopied() throws Exception {
    positions.put("discarded", new Position(Map.of(0, 110L), true));

    assertThatThrownBy(() -> findOffsets(false, false)).hasMessageContaining("--allow-duplicates");
    assertThat(findOffsets(true, false)).isEqualTo(Map.of(0, 100L));
  }

  @Test
  void skipsDeletedRecordsOnlyIfAllowed() throws Exception {
    metadata += SinkGroups.LOSS_MARKER;

    assertThatThrownBy(() -> findOffsets(true, false)).hasMessageContaining("--allow-loss");
    assertThat(findOffsets(false, true)).isEqualTo(Map.of(0, 100L));
  }

  @ParameterizedTest
  @CsvSource({"100, 5100", "130, 5130"})
  void resumesOnEitherSideOfTheLastTransaction(long offsetInKafka, long expectedOffset)
      throws Exception {
    String sinkId = "ebb-sink:original:out:out";
    var partition = new TopicPartition("out", 0);
    var groups =
        Map.of(
            sinkId,
            Map.of(partition, new OffsetAndMetadata(5100, "100")),
            SinkGroups.getPendingGroupId(sinkId),
            Map.of(
                partition,
                new OffsetAndMetadata(5130, SinkGroups.identifyPendingOffsets(Map.of(0, 130L)))));
    positions.put(sinkId, new Position(Map.of(0, offsetInKafka, 1, 0L), true));

    assertThat(new SinkStart(groups::get, false, false).findOffsets("own", positions))
        .isEqualTo(Map.of(0, expectedOffset));
  }

  private Map<Integer, Long> findOffsets(boolean allowsDuplicates, boolean allowsLoss)
      throws Exception {
    var restored = Map.of(new TopicPartition("out", 0), new OffsetAndMetadata(100, metadata));
    return new SinkStart(
            group -> group.equals("original") ? restored : Map.of(), allowsDuplicates, allowsLoss)
        .findOffsets("own", positions);
  }
}

package dev.ebb.worker.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.keyed.TaskStates;
import dev.ebb.worker.format.TaskSnapshot;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OutputPartitionTest {
  private static final int RECORD_COUNT = 3000;

  private final OutputPartition partition =
      new OutputPartition(
          TaskStates.openEmptyState(), TaskSnapshot.OutputPosition.createEmpty("topic"));

  /** Writes blocks of up to several chunks. The timestamp of a record is ten times its offset. */
  @BeforeEach
  void writeRecords() {
    var random = new Random(1);
    var encoder = new Encoder();
    for (int offset = 0; offset < RECORD_COUNT; offset++) {
      encoder.clear();
      Message.CODEC.encode(
          new Message(null, Bytes.wrap(new byte[random.nextInt(4000)]), List.of(), 10L * offset),
          encoder);
      partition.append(10L * offset, encoder);
      if (random.nextInt(20) == 0) {
        partition.finishBlock(offset).run();
      }
    }
    partition.finishBlock(RECORD_COUNT).run();
  }

  @Test
  void deletesByAgeButNothingUnread() {
    partition.deleteExpired(new OutputPartition.RetentionLimits(2000, Long.MAX_VALUE, 1000));
    assertThat(partition.getStartOffset()).isBetween(950L, 1000L);

    var limits = new OutputPartition.RetentionLimits(2000, Long.MAX_VALUE, Long.MAX_VALUE);
    assertThat(partition.deleteExpired(limits)).isTrue();
    assertThat(partition.mayHaveExpiredRecords(limits)).isFalse();
    long startOffset = partition.getStartOffset();
    assertThat(startOffset).isBetween(1900L, 2000L);
    assertThat(partition.findOffset(0)).isEqualTo(startOffset);
    assertThat(partition.read(startOffset, Integer.MAX_VALUE))
        .hasSize(RECORD_COUNT - (int) startOffset);
  }

  @Test
  void deletesBySize() {
    partition.deleteExpired(new OutputPartition.RetentionLimits(0, 1_000_000, Long.MAX_VALUE));
    assertThat(
            partition.read(partition.getStartOffset(), Integer.MAX_VALUE).stream()
                .mapToInt(message -> message.value().length())
                .sum())
        .isBetween(990_000, 1_040_000);

    partition.deleteExpired(new OutputPartition.RetentionLimits(0, 0, Long.MAX_VALUE));
    assertThat(partition.getStartOffset()).isEqualTo(RECORD_COUNT);
    assertThat(partition.findOffset(0)).isEqualTo(RECORD_COUNT);
  }

  @Test
  void countsNoGapAmongTheRecordsFromAnOffset() {
    long restoredOffset = 1_800_000_000_000_000L;
    long secondOffset = restoredOffset + 60_000_000;
    partition.skipTo(restoredOffset);
    assertThat(partition.countRecordsFrom(7)).isEqualTo(RECORD_COUNT - 7);

    writeRecords();
    partition.skipTo(secondOffset);
    writeRecords();

    for (int index = 0; index <= RECORD_COUNT; index += 10) {
      assertThat(partition.countRecordsFrom(index)).isEqualTo(3L * RECORD_COUNT - index);
      assertThat(partition.countRecordsFrom(secondOffset + index)).isEqualTo(RECORD_COUNT - index);
    }
  }

  @Test
  void readsFromEveryOffset() {
    for (int offset = 0; offset < RECORD_COUNT; offset++) {
      assertThat(partition.read(offset, 1).getFirst().timestampMs()).isEqualTo(10L * offset);
    }
    assertThat(partition.read(RECORD_COUNT, 1)).isEmpty();
    assertThat(partition.read(7, Integer.MAX_VALUE))
        .hasSize(RECORD_COUNT - 7)
        .isSortedAccordingTo(Comparator.comparingLong(Message::timestampMs));
  }

  @Test
  void findsOffsetByTimestamp() {
    for (int offset = 0; offset <= RECORD_COUNT; offset += 3) {
      assertThat(partition.findOffset(10L * offset - 5)).isEqualTo(offset);
    }
  }
}

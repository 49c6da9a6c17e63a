package dev.ebb.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.worker.keyed.TaskStates;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OutputPartitionTest {
  private static final int RECORD_COUNT = 3000;

  private final OutputPartition partition =
      new OutputPartition(
          TaskStates.openEmptyState(), new TaskSnapshot.OutputPosition("topic", 0, 0, 0));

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
        partition.finishBlock().run();
      }
    }
    partition.finishBlock().run();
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

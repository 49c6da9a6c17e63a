package dev.ebb.worker.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.keyed.TaskStates;
import dev.ebb.worker.format.TaskSnapshot;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Searches 12 MB of records whose timestamps are their offsets, after a deleted future one. */
class TimestampSearchTest {
  private static final int RECORD_COUNT = 3000;

  private final TaskState state = TaskStates.openEmptyState();
  private final OutputPartition partition =
      new OutputPartition(state, TaskSnapshot.OutputPosition.createEmpty("topic"));

  @BeforeEach
  void writeRecords() {
    for (int offset = 0; offset < RECORD_COUNT; offset++) {
      long timestampMs = offset == 0 ? Long.MAX_VALUE / 2 : offset;
      var encoder = new Encoder();
      Message.CODEC.encode(
          new Message(null, Bytes.wrap(new byte[4000]), List.of(), timestampMs), encoder);
      partition.append(timestampMs, encoder);
      if (offset % 100 == 0 || offset == RECORD_COUNT - 1) {
        partition.finishBlock(offset).run();
      }
    }
    partition.deleteExpired(new OutputPartition.RetentionLimits(1, Long.MAX_VALUE, Long.MAX_VALUE));
  }

  @Test
  void findsEveryOffsetInFewSteps() {
    assertThat(partition.findOffset(RECORD_COUNT)).isEqualTo(RECORD_COUNT);
    for (int offset = RECORD_COUNT - 1; offset > 0; offset -= 37) {
      assertThat(searchOffset(partition, offset)).isEqualTo(offset);
    }
  }

  @Test
  void scansInBoundedStepsAndOnlyOnceAfterAMigration() {
    var migrated = new OutputPartition(state, partition.takeSnapshot());

    assertThat(migrated.findOffset(2900)).isNegative();
    assertThat(searchOffset(migrated, 2900)).isEqualTo(2900);
    assertThat(migrated.findOffset(2800)).isEqualTo(2800);
  }

  private static long searchOffset(OutputPartition output, long timestampMs) {
    long offset = -1;
    for (int step = 0; step < 10 && offset < 0; step++) {
      offset = output.findOffset(timestampMs);
    }
    return offset;
  }
}

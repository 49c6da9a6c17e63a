package dev.ebb.worker.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.keyed.TaskStates;
import dev.ebb.worker.format.Discontinuity;
import dev.ebb.worker.format.TaskSnapshot;
import org.junit.jupiter.api.Test;

class RecordCountTest {
  private static final long NOW_MS = 1_800_000_000_000L;

  @Test
  void countsTheRecordsBeforeEachDiscontinuity() {
    TaskState state = TaskStates.openEmptyState();
    var partition = new OutputPartition(state, TaskSnapshot.OutputPosition.createEmpty("topic"));

    writeRecords(partition, 5);
    partition.skipAhead(NOW_MS);
    assertThat(partition.countRecords()).isEqualTo(5);
    writeRecords(partition, 2);
    partition.skipAhead(NOW_MS);
    writeRecords(partition, 1);

    assertThat(partition.countRecords()).isEqualTo(8);
    assertThat(new OutputPartition(state, partition.takeSnapshot()).countRecords()).isEqualTo(8);
  }

  @Test
  void jumpsLessFarInARestoredClusterThanTheNextRestore() {
    TaskState state = TaskStates.openEmptyState();
    var partition = new OutputPartition(state, TaskSnapshot.OutputPosition.createEmpty("topic"));
    writeRecords(partition, 5);
    partition.skipTo(Discontinuity.skipToTime(5, NOW_MS));
    writeRecords(partition, 2);
    long lostEndOffset = partition.getEndOffset() + 10_000_000;

    partition.skipAhead(NOW_MS + 60_000);
    writeRecords(partition, 1);

    assertThat(partition.getEndOffset())
        .isStrictlyBetween(lostEndOffset, Discontinuity.skipToTime(5, NOW_MS + 61_000));
    assertThat(new OutputPartition(state, partition.takeSnapshot()).countRecords()).isEqualTo(8);
  }

  private static void writeRecords(OutputPartition partition, int count) {
    var encoder = new Encoder();
    Message.CODEC.encode(new Message(null, null), encoder);
    for (int index = 0; index < count; index++) {
      partition.append(0, encoder);
    }
    partition.finishBlock(0).run();
  }
}

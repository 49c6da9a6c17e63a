package dev.ebb.worker.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Encoder;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.keyed.TaskStates;
import dev.ebb.worker.format.TaskSnapshot;
import org.junit.jupiter.api.Test;

class RecordCountTest {
  @Test
  void countsTheRecordsBeforeEachDiscontinuity() {
    TaskState state = TaskStates.openEmptyState();
    var partition = new OutputPartition(state, TaskSnapshot.OutputPosition.createEmpty("topic"));

    writeRecords(partition, 5);
    partition.skipAhead();
    assertThat(partition.countRecords()).isEqualTo(5);
    writeRecords(partition, 2);
    partition.skipAhead();
    writeRecords(partition, 1);

    assertThat(partition.countRecords()).isEqualTo(8);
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

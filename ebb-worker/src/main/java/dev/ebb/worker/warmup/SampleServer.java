package dev.ebb.worker.warmup;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.Receiver;
import dev.ebb.worker.execution.BlockSample;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.ownership.TaskTable;
import dev.ebb.worker.task.Task;
import dev.ebb.worker.topic.SourcePayload;
import java.util.ArrayList;

/** Answers a new worker's requests for recent inputs. */
record SampleServer(TaskTable table) implements Receiver<SampleMessage> {
  private static final int MAX_RECORD_COUNT = 1000;

  @Override
  public void onMessage(Connection<SampleMessage> connection, SampleMessage message) {
    Task task = message instanceof SampleMessage.Request(TaskId id) ? table.getTask(id) : null;
    BlockSample sample = task == null ? null : task.getExecutor().getSample();
    if (sample == null) {
      connection.close();
      return;
    }
    var batches = new ArrayList<Bytes>();
    int recordCount = 0;
    for (Input input : sample.block().inputs()) {
      if (input instanceof Input.Produced produced && recordCount < MAX_RECORD_COUNT) {
        Bytes records = SourcePayload.readRecords(produced.batch());
        if (records.length() > 0) {
          batches.add(records);
          recordCount += input.recordCount();
        }
      }
    }
    connection.send(new SampleMessage.Response(sample.block().number(), recordCount, batches));
  }
}

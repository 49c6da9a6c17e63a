package dev.ebb.worker.warmup;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.Protocol;
import java.util.List;

/** The messages by which a new worker gets an {@link InputSample} from a running one. */
sealed interface SampleMessage {
  Protocol<SampleMessage> PROTOCOL = new Protocol<>("sample", 2, SampleMessage.class);

  record Request(TaskId task) implements SampleMessage {}

  /** The producers' batches in the task's latest block. */
  record Response(long blockNumber, int recordCount, List<Bytes> batches)
      implements SampleMessage {}
}

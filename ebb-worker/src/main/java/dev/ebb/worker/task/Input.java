package dev.ebb.worker.task;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.TaskId;
import dev.ebb.worker.topic.ProducerBatch;

/** What a task admits and logs as a unit. */
public sealed interface Input {
  int recordCount();

  Bytes payload();

  /**
   * Returns when the oldest record behind this input entered the cluster. It serves metrics only.
   */
  long originTimeMs();

  /** A batch from a producer. */
  record Produced(ProducerBatch batch, long originTimeMs) implements Input {
    @Override
    public int recordCount() {
      return batch.recordCount();
    }

    @Override
    public Bytes payload() {
      return batch.payload();
    }
  }

  /**
   * Records from another task, each after its length. A replay of the source produces the same
   * slices, so {@code sequence} counts the channel's slices and not its records.
   */
  record Slice(
      TaskId source,
      TaskId target,
      long sequence,
      int recordCount,
      long originTimeMs,
      Bytes payload)
      implements Input {}

  /**
   * One batch of what the chain's first stages made of a block. It is never admitted: see {@link
   * BlockCompactor}. The block's other inputs count its records and give their origin.
   */
  record Parsed(Bytes payload) implements Input {
    @Override
    public int recordCount() {
      return 0;
    }

    @Override
    public long originTimeMs() {
      return Long.MAX_VALUE;
    }
  }
}

package dev.ebb.api.sink;

import java.io.IOException;
import java.util.List;

/** Writes to the target of a {@link Sink}. One thread at a time calls it. */
public interface SinkWriter extends AutoCloseable {
  /**
   * Returns once the target has durably stored {@code batches}, which are of distinct partitions.
   *
   * @throws RejectedRecordException if the target refuses the content of any record, and has stored
   *     nothing. Ebb finds that record by smaller writes.
   * @throws IOException if the write may or may not have taken effect
   */
  void writeBatches(List<SinkBatch> batches)
      throws RejectedRecordException, IOException, InterruptedException;

  @Override
  default void close() throws IOException {}
}

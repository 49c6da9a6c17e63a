package dev.ebb.connectors.common;

import dev.ebb.api.sink.RejectedRecordException;
import dev.ebb.api.sink.SinkBatch;
import dev.ebb.api.sink.SinkWriter;
import java.io.IOException;

/**
 * A writer that infers rejections from error codes, which a faulty target returns for all records.
 * {@code --allow-loss} skips its rejected record only once the target has accepted a later one.
 */
public interface TrialWriter extends SinkWriter {
  /**
   * Returns if the target accepts the one record of {@code batch}. A transactional sink stores
   * nothing, and any other has then delivered the record.
   */
  void tryBatch(SinkBatch batch) throws RejectedRecordException, IOException, InterruptedException;
}

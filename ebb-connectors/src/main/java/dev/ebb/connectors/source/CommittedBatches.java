package dev.ebb.connectors.source;

import dev.ebb.api.codec.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;

/** Finds the batches of a fetched partition that a {@code read_committed} consumer would return. */
final class CommittedBatches {
  /** {@code isVisible} is false for a transaction's marker and for an aborted batch. */
  record Batch(RecordBatch header, Bytes content, boolean isVisible) {}

  private CommittedBatches() {}

  /**
   * Returns the complete batches, which refer to a copy of the response.
   *
   * @throws org.apache.kafka.common.errors.CorruptRecordException if a checksum is wrong
   */
  static List<Batch> listBatches(FetchResponseData.PartitionData partition) {
    var records = (MemoryRecords) FetchResponse.recordsOrFail(partition);
    byte[] content = new byte[records.sizeInBytes()];
    records.buffer().get(content);
    var aborted =
        new PriorityQueue<AbortedTransaction>(
            Comparator.comparingLong(AbortedTransaction::firstOffset));
    aborted.addAll(Objects.requireNonNullElse(partition.abortedTransactions(), List.of()));
    var abortedProducerIds = new HashSet<Long>();
    var batches = new ArrayList<Batch>();
    int position = 0;
    for (RecordBatch batch : MemoryRecords.readableRecords(ByteBuffer.wrap(content)).batches()) {
      batch.ensureValid();
      while (!aborted.isEmpty() && aborted.element().firstOffset() <= batch.lastOffset()) {
        abortedProducerIds.add(aborted.remove().producerId());
      }
      if (isAbortMarker(batch)) {
        abortedProducerIds.remove(batch.producerId());
      }
      boolean isAborted =
          batch.isTransactional() && abortedProducerIds.contains(batch.producerId());
      batches.add(
          new Batch(
              batch,
              new Bytes(content, position, batch.sizeInBytes()),
              !isAborted && !batch.isControlBatch()));
      position += batch.sizeInBytes();
    }
    return batches;
  }

  private static boolean isAbortMarker(RecordBatch batch) {
    return batch.isControlBatch()
        && batch.iterator().hasNext()
        && ControlRecordType.parse(batch.iterator().next().key()) == ControlRecordType.ABORT;
  }
}

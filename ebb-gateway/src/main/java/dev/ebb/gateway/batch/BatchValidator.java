package dev.ebb.gateway.batch;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.gateway.Limits;
import dev.ebb.worker.topic.ProducerBatch;
import java.util.LinkedHashSet;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/** Checks and decodes a produced batch, so that the log holds only batches that can be decoded. */
public final class BatchValidator {
  private static final int MAX_REMEMBERED_REJECTIONS = 4096;

  private final KafkaBatchDecoder decoder;
  private final LinkedHashSet<BatchHeader> rejectedOnce = new LinkedHashSet<>();
  private long excessBytes;

  public BatchValidator(KafkaBatchDecoder decoder) {
    this.decoder = decoder;
  }

  /** A batch in the form that is logged, and its records. */
  public record ValidBatch(ProducerBatch logged, DecodedBatch decoded) {}

  /**
   * Returns the total of {@link DecodedBatch#getExcessBytes}, in which a failure counts as the
   * largest batch.
   */
  public long getExcessBytes() {
    return excessBytes;
  }

  /**
   * Returns the batch in {@code records}, copied out of the request's frame.
   *
   * @param mayRenumber whether the producer raises its epoch after a permanent error
   * @throws ApiException with the error for the client
   */
  public ValidBatch validateBatch(@Nullable BaseRecords records, boolean mayRenumber) {
    if (!(records instanceof MemoryRecords memoryRecords)) {
      throw new InvalidRecordException("the partition has no record batch");
    }
    byte[] array = new byte[memoryRecords.sizeInBytes()];
    memoryRecords.buffer().get(array);
    var payload = Bytes.wrap(array);
    BatchHeader header = parseHeader(payload);
    if (header.producerId() < 0) {
      throw new PolicyViolationException(
          "Ebb accepts only idempotent producers: set enable.idempotence=true and acks=all");
    }
    try {
      checkHeader(header, payload.length());
      // KafkaJS can retry with any negative sequence.
      if (mayRenumber && header.baseSequence() == RecordBatch.NO_SEQUENCE) {
        throw new InvalidRecordException("the batch has a producer id, but no sequence");
      }
      var logged =
          new ProducerBatch(
              header.producerId(),
              header.producerEpoch(),
              // aiokafka wraps to negative numbers, and so does a retry of KafkaJS.
              header.baseSequence() & Integer.MAX_VALUE,
              header.recordCount(),
              header.computeFingerprint(payload),
              payload);
      return new ValidBatch(logged, decodeRecords(header, payload));
    } catch (ApiException e) {
      throw mayRenumber ? deferFirstRejection(header, e) : e;
    }
  }

  private DecodedBatch decodeRecords(BatchHeader header, Bytes payload) {
    try {
      DecodedBatch decoded = decoder.decode(header, payload);
      excessBytes += decoded.getExcessBytes();
      return decoded;
    } catch (DecodingException e) {
      excessBytes += Limits.MAX_EXPANDED_BATCH_BYTES;
      throw e instanceof ExpansionLimitException
          ? new RecordBatchTooLargeException(e.getMessage(), e)
          : new InvalidRecordException(e.getMessage(), e);
    }
  }

  private static BatchHeader parseHeader(Bytes payload) {
    try {
      var header = BatchHeader.parse(payload);
      if (header.checksum() != BatchHeader.computeChecksum(payload)) {
        // Retriable: the client's own copy is probably intact.
        throw new CorruptRecordException("the batch does not match its CRC");
      }
      var _ = header.getCompression();
      return header;
    } catch (DecodingException e) {
      throw new InvalidRecordException(e.getMessage(), e);
    }
  }

  private static void checkHeader(BatchHeader header, int size) {
    if (header.isTransactional()) {
      throw new InvalidRecordException("Ebb does not support transactional or control batches");
    }
    if (header.producerEpoch() < 0
        || header.recordCount() <= 0
        || header.lastOffsetDelta() != header.recordCount() - 1) {
      throw new InvalidRecordException("the batch header is inconsistent: " + header);
    }
    if (size > Limits.MAX_BATCH_BYTES) {
      // Not MESSAGE_TOO_LARGE: the Java client would split the batch, and it never succeeds in
      // separating an oversized record from a tiny one, so the partition would stall.
      throw new RecordBatchTooLargeException(
          "the batch has " + size + " bytes, but the limit is " + Limits.MAX_BATCH_BYTES);
    }
    if (header.recordCount() > Limits.MAX_RECORDS_PER_BATCH) {
      throw new RecordTooLargeException(
          "the batch has %d records, but the limit is %d"
              .formatted(header.recordCount(), Limits.MAX_RECORDS_PER_BATCH));
    }
  }

  /**
   * Makes the first rejection of a batch retriable. After a permanent error, a producer renumbers
   * the partition's unacknowledged batches under a new epoch, which would duplicate an earlier
   * batch that is logged but awaits a retry. The Java client retries a batch only after all earlier
   * ones have completed, so the permanent error is safe on the second attempt.
   */
  private ApiException deferFirstRejection(BatchHeader header, ApiException rejection) {
    if (rejectedOnce.remove(header)) {
      return rejection;
    }
    rejectedOnce.add(header);
    if (rejectedOnce.size() > MAX_REMEMBERED_REJECTIONS) {
      rejectedOnce.removeFirst();
    }
    return new NotEnoughReplicasException(rejection.getMessage());
  }
}

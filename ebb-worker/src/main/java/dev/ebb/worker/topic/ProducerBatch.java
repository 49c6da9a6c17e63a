package dev.ebb.worker.topic;

import dev.ebb.api.codec.Bytes;

/**
 * One batch of an idempotent producer, logged as it arrived.
 *
 * @param baseSequence the first record's number, which wraps to 0 after {@link Integer#MAX_VALUE}
 * @param fingerprint a hash of the records, which does not depend on the epoch or the sequence
 * @param payload the records, in the form that the {@link BatchDecoder} reads; empty if an earlier
 *     batch has delivered them
 */
public record ProducerBatch(
    long producerId,
    short producerEpoch,
    int baseSequence,
    int recordCount,
    long fingerprint,
    Bytes payload) {
  /** Returns a batch that takes up the same sequence numbers, and delivers no records. */
  public ProducerBatch removePayload() {
    return new ProducerBatch(
        producerId, producerEpoch, baseSequence, recordCount, fingerprint, Bytes.EMPTY);
  }
}

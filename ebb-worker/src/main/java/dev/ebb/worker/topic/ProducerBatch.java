package dev.ebb.worker.topic;

import dev.ebb.api.codec.Bytes;

/**
 * One batch of an idempotent producer, logged as it arrived.
 *
 * @param baseSequence the first record's number, which wraps to 0 after {@link Integer#MAX_VALUE}
 * @param payload the records, in the form that the {@link BatchDecoder} reads
 */
public record ProducerBatch(
    long producerId, short producerEpoch, int baseSequence, int recordCount, Bytes payload) {}

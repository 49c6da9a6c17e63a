package dev.ebb.worker.topic;

import dev.ebb.api.codec.Bytes;

/**
 * One batch of a producer, logged as it arrived.
 *
 * @param producerId {@link #NO_PRODUCER_ID} if retries cannot be recognized; a lower one belongs to
 *     a source connector, and is never evicted
 * @param baseSequence the first record's number, which wraps to 0 after {@link Integer#MAX_VALUE}
 * @param fingerprint a hash of the records, which is the same in every retry
 * @param payload the records, in the form that the {@link BatchDecoder} reads
 * @param sessionId the same for batches whose answers reach the client in order and unchanged
 */
public record ProducerBatch(
    long producerId,
    int producerEpoch,
    int baseSequence,
    int recordCount,
    long fingerprint,
    Bytes payload,
    long sessionId,
    RecordFingerprint lastRecord) {
  public static final long NO_PRODUCER_ID = -1;

  /** Creates a batch without the fields that only matter once its producer changes the epoch. */
  public ProducerBatch(
      long producerId,
      int producerEpoch,
      int baseSequence,
      int recordCount,
      long fingerprint,
      Bytes payload) {
    this(
        producerId,
        producerEpoch,
        baseSequence,
        recordCount,
        fingerprint,
        payload,
        0,
        RecordFingerprint.NONE);
  }

  /** Returns a batch that uses the same sequence numbers, and delivers no records. */
  public ProducerBatch removePayload() {
    return new ProducerBatch(
        producerId,
        producerEpoch,
        baseSequence,
        recordCount,
        fingerprint,
        Bytes.EMPTY,
        sessionId,
        lastRecord);
  }

  /** Returns a batch whose retries cannot be recognized. Its session still names its sender. */
  public ProducerBatch removeProducer() {
    return withProducer(NO_PRODUCER_ID, 0).withSession(sessionId, RecordFingerprint.NONE);
  }

  public ProducerBatch withProducer(long producerId, int baseSequence) {
    return new ProducerBatch(producerId, 0, baseSequence, recordCount, fingerprint, payload);
  }

  public ProducerBatch withFingerprint(long fingerprint) {
    return new ProducerBatch(
        producerId,
        producerEpoch,
        baseSequence,
        recordCount,
        fingerprint,
        payload,
        sessionId,
        lastRecord);
  }

  /** Returns the producer id, or without one a number for the session. */
  public long getSenderId() {
    return toSenderId(producerId, sessionId);
  }

  public static long toSenderId(long producerId, long sessionId) {
    return producerId == NO_PRODUCER_ID
        ? Long.MAX_VALUE - Integer.toUnsignedLong(Long.hashCode(sessionId))
        : producerId;
  }

  /** Returns whether the batch is part of a KafkaJS request. */
  public boolean isFromKafkaJs() {
    return lastRecord.isKafkaJsRequest();
  }

  /**
   * Returns whether KafkaJS continues at 0 after it has numbered this batch from {@code sequence}.
   */
  public boolean resetsSequenceFrom(int sequence) {
    return isFromKafkaJs() && (long) sequence + recordCount >= Integer.MAX_VALUE;
  }

  /**
   * Numbers the last batch before KafkaJS continues at 0 as its retry is numbered: so that it ends
   * there.
   */
  public ProducerBatch alignWithSequenceReset() {
    return resetsSequenceFrom(baseSequence)
        ? new ProducerBatch(
            producerId,
            producerEpoch,
            -recordCount & Integer.MAX_VALUE,
            recordCount,
            fingerprint,
            payload,
            sessionId,
            lastRecord)
        : this;
  }

  /** Returns the number after the last record's. */
  public int getEndSequence() {
    return (baseSequence + recordCount) & Integer.MAX_VALUE;
  }

  public ProducerBatch withSession(long sessionId, RecordFingerprint lastRecord) {
    return new ProducerBatch(
        producerId,
        producerEpoch,
        baseSequence,
        recordCount,
        fingerprint,
        payload,
        sessionId,
        lastRecord);
  }
}

package dev.ebb.worker.format;

import dev.ebb.api.Message;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.RecordFingerprint;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * What one producer has written to a task.
 *
 * @param unconfirmed the batches of {@code epoch} whose acknowledgements the client may not have
 *     received, oldest first
 * @param evictedTimestampMs the highest timestamp among the last records of such batches that are
 *     neither listed nor archived, or {@link #UNREAD_ARCHIVE}
 */
public record ProducerPosition(
    long producerId,
    int epoch,
    int nextSequence,
    List<AdmittedBatch> unconfirmed,
    long evictedTimestampMs) {
  /** Stands for the producer's archived position, which a replay could not wait for. */
  public static final long UNREAD_ARCHIVE = Long.MAX_VALUE;

  /** Idempotent Kafka clients send a sixth request only after the response to the first. */
  private static final int MAX_REQUESTS_IN_FLIGHT = 5;

  private static final int MAX_UNCONFIRMED_COUNT = 32;

  /**
   * The identity of a {@link ProducerBatch}, and the offset that it received. A <i>foreign</i> one
   * stands for a request that another partition admitted before the partition count changed. It has
   * no records, and its {@code baseSequence} is the request's epoch.
   */
  public record AdmittedBatch(
      int baseSequence,
      int recordCount,
      long fingerprint,
      long sessionId,
      RecordFingerprint lastRecord,
      long baseOffset) {
    public boolean isForeign() {
      return recordCount == 0;
    }

    public AdmittedBatch toForeign(int epoch) {
      RecordFingerprint request = lastRecord.isRequest() ? lastRecord : RecordFingerprint.NONE;
      return new AdmittedBatch(epoch, 0, 0, 0, request, -1);
    }

    public boolean overlaps(ProducerBatch batch) {
      return !isForeign()
          && (subtractSequences(batch.baseSequence(), baseSequence) < recordCount
              || subtractSequences(baseSequence, batch.baseSequence()) < batch.recordCount());
    }

    public boolean matches(ProducerBatch batch) {
      return baseSequence == batch.baseSequence()
          && recordCount == batch.recordCount()
          && fingerprint == batch.fingerprint()
          // The fingerprint omits the base timestamp, and kafka-python reuses a failed batch's
          // numbers.
          && (lastRecord.isRequest()
              || batch.lastRecord().isRequest()
              || lastRecord.equals(batch.lastRecord()));
    }
  }

  /**
   * Returns the position after {@code batch}. {@code archiver} takes last records beyond the limit.
   */
  public ProducerPosition advance(
      ProducerBatch batch, long baseOffset, Consumer<RecordFingerprint> archiver) {
    var added =
        new AdmittedBatch(
            batch.baseSequence(),
            batch.recordCount(),
            batch.fingerprint(),
            batch.sessionId(),
            batch.lastRecord(),
            baseOffset);
    if (batch.producerEpoch() == epoch
        && unconfirmed instanceof SessionBatches session
        && session.canAppend(added)) {
      return new ProducerPosition(
          producerId,
          epoch,
          batch.getEndSequence(),
          session.append(added, MAX_REQUESTS_IN_FLIGHT),
          evictedTimestampMs);
    }
    // The first batch of an epoch is admitted only if it is new, and then so are all later records.
    var batches = new ArrayList<>(batch.producerEpoch() == epoch ? unconfirmed : List.of());
    batches.removeIf(AdmittedBatch::isForeign);
    int sessionBatchCount = 0;
    for (int index = batches.size() - 1; index >= 0; index--) {
      if (batches.get(index).sessionId() == batch.sessionId()
          && ++sessionBatchCount >= MAX_REQUESTS_IN_FLIGHT) {
        batches.remove(index);
      }
    }
    long timestampMs = batch.producerEpoch() == epoch ? evictedTimestampMs : Long.MIN_VALUE;
    while (batches.size() >= MAX_UNCONFIRMED_COUNT) {
      RecordFingerprint lastRecord = batches.removeFirst().lastRecord();
      if (lastRecord.isRequest()) {
        timestampMs = Math.max(timestampMs, lastRecord.getRecordTimestampMs());
      } else {
        archiver.accept(lastRecord);
      }
    }
    batches.add(added);
    return new ProducerPosition(
        producerId,
        batch.producerEpoch(),
        batch.getEndSequence(),
        SessionBatches.tryWrap(batches),
        timestampMs);
  }

  /**
   * Returns whether a batch of a later epoch may start with admitted records. librdkafka drops the
   * records that timed out and forms new batches, so only the end of an earlier batch is certain to
   * recur.
   */
  public boolean mayHaveAdmitted(List<Message> messages) {
    Set<RecordFingerprint> lastRecords =
        unconfirmed.stream().map(AdmittedBatch::lastRecord).collect(Collectors.toSet());
    long maxTimestampMs =
        lastRecords.stream()
            .filter(RecordFingerprint::isRequest)
            .mapToLong(RecordFingerprint::getRecordTimestampMs)
            .reduce(evictedTimestampMs, Math::max);
    return messages.stream()
        .anyMatch(
            message ->
                message.timestampMs() <= maxTimestampMs
                    || lastRecords.contains(RecordFingerprint.of(message)));
  }

  /** Returns whether {@code batch} may be part of a foreign request that was partitioned anew. */
  public boolean mayBeStoredElsewhere(ProducerBatch batch) {
    return batch.lastRecord().isRequest()
        && unconfirmed.stream()
            .anyMatch(
                admitted ->
                    admitted.isForeign()
                        && batch.producerEpoch() <= admitted.baseSequence()
                        && admitted.lastRecord().mayBeSameRequest(batch.lastRecord()));
  }

  /** Replaces {@link #UNREAD_ARCHIVE} by the position from which this one continues. */
  public ProducerPosition prependArchived(ProducerPosition archived) {
    var batches = new ArrayList<>(archived.unconfirmed);
    batches.removeIf(AdmittedBatch::isForeign);
    batches.addAll(unconfirmed);
    return new ProducerPosition(
        producerId, epoch, nextSequence, batches, archived.evictedTimestampMs);
  }

  public ProducerPosition withEvictedTimestamp(long timestampMs) {
    return new ProducerPosition(producerId, epoch, nextSequence, unconfirmed, timestampMs);
  }

  /** Returns a timestamp that no unconfirmed batch's last record exceeds. */
  public long getMaxTimestampMs() {
    return unconfirmed.stream()
        .mapToLong(batch -> batch.lastRecord().getRecordTimestampMs())
        .reduce(evictedTimestampMs, Math::max);
  }

  /** Returns how far {@code later} is ahead of {@code earlier}, where sequences wrap. */
  public static int subtractSequences(int later, int earlier) {
    return (later - earlier) & Integer.MAX_VALUE;
  }
}

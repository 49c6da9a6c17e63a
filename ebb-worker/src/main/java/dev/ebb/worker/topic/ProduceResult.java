package dev.ebb.worker.topic;

import java.util.List;

/** The answer to a {@link ProducerBatch}. */
public sealed interface ProduceResult {
  /** The batch is durable, from this attempt or an earlier one. The offset is -1 if unknown. */
  record Acknowledged(long baseOffset) implements ProduceResult {}

  /**
   * Answers a batch without records, once the producer's earlier ones are durable. Both start at 0.
   */
  record Position(
      int nextSequence,
      long lastFingerprint,
      RecordFingerprint lastRecord,
      List<KafkaJsBatch> recentBatches)
      implements ProduceResult {
    public Position(int nextSequence, long lastFingerprint) {
      this(nextSequence, lastFingerprint, RecordFingerprint.NONE, List.of());
    }
  }

  /** An admitted batch of KafkaJS, with the fingerprint of its whole {@code request}. */
  record KafkaJsBatch(
      int baseSequence, long fingerprint, long sessionId, RecordFingerprint request) {}

  /** This worker does not serve the partition now. A retry at the leader is safe. */
  record NotLeader() implements ProduceResult {}

  /** The batch was not admitted, because there is no capacity. */
  record Refused() implements ProduceResult {}

  /** The batch was not admitted, because one after the last admitted batch is missing. */
  record AfterGap(int admittedEndSequence) implements ProduceResult {}

  /** The producer has since written with a higher epoch. */
  record StaleEpoch() implements ProduceResult {}

  /** The batch was not admitted, because other records have its sequence numbers. */
  record ReusedSequence() implements ProduceResult {}

  /** The batch was not admitted, because an earlier attempt may have been. Retries cannot tell. */
  record OutcomeUnknown() implements ProduceResult {}

  /**
   * Describes the last request of an HTTP producer, whose epochs number its requests.
   *
   * @param isTotal whether {@code recordCount} is that of all partitions, and not only of this one
   */
  record LastRequest(int epoch, long fingerprint, int recordCount, boolean isTotal)
      implements ProduceResult {
    /** Makes a batch without records ask for this instead of a {@link Position}. */
    public static final long QUERY_FINGERPRINT = 1;

    public static final LastRequest NONE = new LastRequest(-1, 0, 0, true);

    /** Returns the last request, given the answers of all partitions. */
    public static LastRequest combineParts(List<LastRequest> parts) {
      return parts.stream().reduce(NONE, LastRequest::addPart);
    }

    private LastRequest addPart(LastRequest other) {
      if (epoch != other.epoch) {
        return epoch > other.epoch ? this : other;
      }
      if (isTotal || other.isTotal) {
        return isTotal ? this : other;
      }
      return new LastRequest(epoch, fingerprint, recordCount + other.recordCount, false);
    }
  }
}

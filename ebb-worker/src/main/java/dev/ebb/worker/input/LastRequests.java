package dev.ebb.worker.input;

import dev.ebb.worker.format.ProducerPosition;
import dev.ebb.worker.format.ProducerPosition.AdmittedBatch;
import dev.ebb.worker.topic.ProduceResult.LastRequest;
import dev.ebb.worker.topic.RecordFingerprint;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Tells how much of an HTTP producer's last request is stored. A request is one epoch, so a
 * partition's next sequence counts its records of it. A change of the partition count leaves the
 * total in every partition, as the {@code sessionId} of a foreign batch.
 */
final class LastRequests {
  private LastRequests() {}

  static LastRequest describeLastRequest(ProducerPosition position) {
    return position.unconfirmed().stream()
        .filter(batch -> batch.isForeign() && batch.sessionId() > 0)
        .max(Comparator.comparingInt(AdmittedBatch::baseSequence))
        .map(
            total ->
                new LastRequest(
                    total.baseSequence(),
                    total.fingerprint(),
                    (int) total.sessionId(),
                    /* isTotal= */ true))
        .or(() -> findOwnPart(position))
        .orElse(LastRequest.NONE);
  }

  /**
   * Returns the foreign batch with the total of a producer's {@code positions} in all partitions.
   */
  static Optional<AdmittedBatch> createTotal(Collection<ProducerPosition> positions) {
    List<LastRequest> parts =
        positions.stream().flatMap(each -> findOwnPart(each).stream()).toList();
    LastRequest total = LastRequest.combineParts(parts);
    return parts.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new AdmittedBatch(
                total.epoch(),
                0,
                total.fingerprint(),
                total.recordCount(),
                RecordFingerprint.NONE,
                -1));
  }

  private static Optional<LastRequest> findOwnPart(ProducerPosition position) {
    return position.unconfirmed().reversed().stream()
        .filter(batch -> !batch.isForeign() && batch.lastRecord().equals(RecordFingerprint.NONE))
        .findFirst()
        .map(
            batch ->
                new LastRequest(
                    position.epoch(),
                    batch.fingerprint(),
                    position.nextSequence(),
                    /* isTotal= */ false));
  }
}

package dev.ebb.worker.input;

import dev.ebb.worker.format.ProducerPosition;
import dev.ebb.worker.topic.RecordFingerprint;
import org.jspecify.annotations.Nullable;

/**
 * Identifies what a {@link ProducerArchive} has stored, in its {@link TrimQueue}.
 *
 * @param lastRecord null for the position that ends at {@code nextSequence}
 * @param timestampMs no batch that the entry identifies ends with a later record
 */
public record ArchiveEntry(
    long producerId,
    int epoch,
    int nextSequence,
    @Nullable RecordFingerprint lastRecord,
    long timestampMs) {
  /** An entry and the cluster's time at which it entered the queue. */
  public record Queued(ArchiveEntry entry, long timeMs) {}

  static ArchiveEntry ofPosition(ProducerPosition position) {
    return new ArchiveEntry(
        position.producerId(),
        position.epoch(),
        position.nextSequence(),
        null,
        position.getMaxTimestampMs());
  }

  static ArchiveEntry ofLastRecord(long producerId, int epoch, RecordFingerprint lastRecord) {
    return new ArchiveEntry(producerId, epoch, 0, lastRecord, lastRecord.timestampMs());
  }
}

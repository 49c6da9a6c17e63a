package dev.ebb.gateway.kafka;

import dev.ebb.worker.format.ProducerPosition;
import dev.ebb.worker.input.ArchiveEntry;
import dev.ebb.worker.input.ProducerArchive;
import dev.ebb.worker.topic.RecordFingerprint;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** An archive in memory. */
final class FakeProducerArchive implements ProducerArchive {
  private final Map<Long, ProducerPosition> positions = new HashMap<>();
  private final Set<LastRecord> lastRecords = new HashSet<>();
  private final Map<Long, ArchiveEntry.Queued> queue = new HashMap<>();

  private record LastRecord(long producerId, int epoch, RecordFingerprint record) {}

  @Override
  public void storeLastRecord(long producerId, int epoch, RecordFingerprint lastRecord) {
    lastRecords.add(new LastRecord(producerId, epoch, lastRecord));
  }

  @Override
  public boolean containsLastRecord(long producerId, int epoch, RecordFingerprint record) {
    return lastRecords.contains(new LastRecord(producerId, epoch, record));
  }

  @Override
  public ProducerPosition findPosition(long producerId) {
    return positions.get(producerId);
  }

  @Override
  public void storePosition(ProducerPosition position) {
    positions.put(position.producerId(), position);
  }

  @Override
  public void removeEntry(ArchiveEntry entry) {
    if (entry.lastRecord() == null) {
      positions.remove(entry.producerId());
    } else {
      lastRecords.remove(new LastRecord(entry.producerId(), entry.epoch(), entry.lastRecord()));
    }
  }

  @Override
  public void storeQueued(long index, ArchiveEntry.Queued queued) {
    queue.put(index, queued);
  }

  @Override
  public ArchiveEntry.Queued getQueued(long index) {
    return queue.get(index);
  }

  @Override
  public void removeQueued(long index) {
    queue.remove(index);
  }
}

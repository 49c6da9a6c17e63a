package dev.ebb.worker.input;

import dev.ebb.worker.format.ProducerPosition;
import dev.ebb.worker.format.ProducerPosition.AdmittedBatch;
import dev.ebb.worker.format.TaskSnapshot.ProducerSnapshot;
import dev.ebb.worker.format.TrimProgress;
import dev.ebb.worker.topic.RecordFingerprint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the {@link ProducerTable}s of another partition count. Most clients retry a batch at the
 * same partition index, so each index keeps its sequence numbers. KafkaJS and HTTP partition a
 * retry anew, so each position also lists the last requests that the other partitions admitted.
 */
public final class ProducerResharder {
  private static final BinaryOperator<ProducerPosition> LATER_SOURCE =
      BinaryOperator.maxBy(
          Comparator.comparingLong(source -> source.unconfirmed().getLast().fingerprint()));

  private record ProducerEpoch(long producerId, int epoch) {}

  /** By producer id, and then by old partition. */
  private final NavigableMap<Long, Map<Integer, ProducerPosition>> producers = new TreeMap<>();

  private final Map<Long, ProducerPosition> sources = new TreeMap<>();
  private final Map<ProducerEpoch, Long> lastRecordTimestampsMs = new HashMap<>();
  private long maxEvictedId = ProducerSnapshot.EMPTY.maxEvictedId();
  private long evictedTimestampMs = ProducerSnapshot.EMPTY.evictedTimestampMs();
  private TrimProgress.Bound trimmed = TrimProgress.EMPTY.bound();

  /** Adds the snapshot of an old partition. Call it after adding that partition's archive. */
  public void addSnapshot(int partition, ProducerSnapshot snapshot) {
    maxEvictedId = Math.max(maxEvictedId, snapshot.maxEvictedId());
    evictedTimestampMs = Math.max(evictedTimestampMs, snapshot.evictedTimestampMs());
    trimmed = trimmed.extendTo(snapshot.getTrim().bound());
    for (ProducerPosition position : snapshot.positions()) {
      addPosition(partition, completePosition(partition, position));
    }
    lastRecordTimestampsMs.forEach(
        (key, timestampMs) -> {
          ProducerPosition position = findPosition(partition, key.producerId());
          if (position != null && position.epoch() == key.epoch()) {
            addPosition(
                partition,
                position.withEvictedTimestamp(
                    Math.max(position.evictedTimestampMs(), timestampMs)));
          }
        });
    lastRecordTimestampsMs.clear();
  }

  /**
   * Adds an archived last record of the partition whose snapshot is next. Only its time is kept.
   */
  public void addLastRecord(long producerId, int epoch, long timestampMs) {
    lastRecordTimestampsMs.merge(new ProducerEpoch(producerId, epoch), timestampMs, Math::max);
  }

  private ProducerPosition completePosition(int partition, ProducerPosition position) {
    if (position.evictedTimestampMs() != ProducerPosition.UNREAD_ARCHIVE) {
      return position;
    }
    ProducerPosition archived = findPosition(partition, position.producerId());
    return archived == null
        ? position.withEvictedTimestamp(evictedTimestampMs)
        : position.prependArchived(archived);
  }

  private @Nullable ProducerPosition findPosition(int partition, long producerId) {
    return producers.getOrDefault(producerId, Map.of()).get(partition);
  }

  /** Adds or replaces a producer's position in an old partition. */
  public void addPosition(int partition, ProducerPosition position) {
    if (ProducerTable.isSource(position.producerId())) {
      sources.merge(position.producerId(), position, LATER_SOURCE);
    } else {
      producers
          .computeIfAbsent(position.producerId(), _ -> new TreeMap<>())
          .put(partition, position);
      evictedTimestampMs = Math.max(evictedTimestampMs, position.getMaxTimestampMs());
    }
  }

  /**
   * Fills the {@code archive} of a new partition, and returns its snapshot.
   *
   * @throws IllegalArgumentException if one partition cannot hold all the sources
   */
  public ProducerSnapshot buildPartition(int partition, ProducerArchive archive) {
    if (sources.size() > ProducerTable.MAX_SOURCE_COUNT) {
      throw new IllegalArgumentException(
          "a topic has %d sources, but can change its shard count only with up to %d"
              .formatted(sources.size(), ProducerTable.MAX_SOURCE_COUNT));
    }
    var resident = new ArrayList<>(sources.values());
    var trimQueue = new TrimQueue(archive, TrimProgress.EMPTY);
    producers.forEach(
        (producerId, positions) -> {
          ProducerPosition position = mergePositions(producerId, positions, partition);
          if (producerId.equals(producers.lastKey())) {
            resident.add(position);
          } else {
            archive.storePosition(position);
            trimQueue.addEntry(ArchiveEntry.ofPosition(position), TrimQueue.UNKNOWN_TIME);
          }
        });
    return new ProducerSnapshot(
        resident, maxEvictedId, evictedTimestampMs, trimQueue.takeSnapshot(trimmed));
  }

  /** Visits the positions in partitions from {@code partitionCount} on, which may exist again. */
  public void forEachRemovedPosition(
      int partitionCount, BiConsumer<Integer, ProducerPosition> visitor) {
    producers.values().stream()
        .flatMap(positions -> positions.entrySet().stream())
        .filter(entry -> entry.getKey() >= partitionCount)
        .forEach(entry -> visitor.accept(entry.getKey(), entry.getValue()));
  }

  private static ProducerPosition mergePositions(
      long producerId, Map<Integer, ProducerPosition> positions, int partition) {
    ProducerPosition own =
        positions.getOrDefault(
            partition, new ProducerPosition(producerId, 0, 0, List.of(), Long.MIN_VALUE));
    var batches = new LinkedHashSet<AdmittedBatch>();
    positions.forEach(
        (index, position) -> {
          // Without a fingerprint, a batch of other records can match one of the same partition.
          if (index != partition
              || position.unconfirmed().getLast().lastRecord().equals(RecordFingerprint.NONE)) {
            listLastRequests(position).forEach(batches::add);
          }
        });
    LastRequests.createTotal(positions.values()).ifPresent(batches::add);
    batches.addAll(own.unconfirmed());
    return new ProducerPosition(
        producerId,
        own.epoch(),
        own.nextSequence(),
        List.copyOf(batches),
        own.evictedTimestampMs());
  }

  /** A client that partitions its retries anew has one request in flight. */
  private static Stream<AdmittedBatch> listLastRequests(ProducerPosition position) {
    return Stream.concat(
        position.unconfirmed().stream().filter(AdmittedBatch::isForeign),
        position.unconfirmed().reversed().stream()
            .filter(batch -> !batch.isForeign())
            .limit(1)
            .map(batch -> batch.toForeign(position.epoch())));
  }
}

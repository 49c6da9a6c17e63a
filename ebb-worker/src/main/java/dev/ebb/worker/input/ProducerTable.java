package dev.ebb.worker.input;

import dev.ebb.api.Message;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.worker.format.Discontinuity;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.format.ProducerPosition;
import dev.ebb.worker.format.TaskSnapshot;
import dev.ebb.worker.format.TaskSnapshot.ProducerSnapshot;
import dev.ebb.worker.format.TrimProgress;
import dev.ebb.worker.topic.BatchDecoder;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.RecordFingerprint;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Admits each producer batch at most once, and in order. Within an epoch, sequence numbers decide.
 * After a failed batch, a client raises its epoch and renumbers the unacknowledged records, stored
 * or not. Those are then the first of the new epoch, so it starts only with a batch that is
 * certainly new. journal/decisions/producer-epochs.md has the argument.
 *
 * <p>The producers that wrote last are in memory and in snapshots, and all others in the {@link
 * ProducerArchive}, until its {@link TrimQueue} deletes them. Release 0.1.0 deleted those up to
 * {@code maxEvictedId} at once.
 */
public final class ProducerTable {
  static final int MAX_PRODUCER_COUNT = 10_000;
  static final int MAX_SOURCE_COUNT = MAX_PRODUCER_COUNT / 2;

  /** How a batch relates to those admitted before. */
  public enum Verdict {
    NEXT,
    DUPLICATE,
    /** Has no records, and asks for the producer's position. */
    QUERY,
    AFTER_GAP,
    STALE_EPOCH,
    /** Has the sequence numbers of an admitted batch, and other records. */
    REUSED_SEQUENCE,
    /**
     * May repeat records that were admitted in an earlier epoch, in another partition, or before an
     * eviction.
     */
    POSSIBLE_DUPLICATE
  }

  private final Long2ObjectLinkedOpenHashMap<ProducerPosition> positions =
      new Long2ObjectLinkedOpenHashMap<>(0);
  private final ProducerArchive archive;
  private final TrimQueue trimQueue;
  private final long maxEvictedId;
  private TrimProgress.Bound trimmed;

  /** This producer stays in memory, so that a snapshot bounds the archived ids. */
  private long maxId;

  private long evictedTimestampMs;
  private long nextOffset;
  private int sourceCount;
  private int maxResidentCount = MAX_PRODUCER_COUNT;

  public ProducerTable(TaskSnapshot snapshot, ProducerArchive archive) {
    this(snapshot.producers(), snapshot.nextIngressOffset(), archive);
  }

  ProducerTable(ProducerSnapshot producers, long nextOffset, ProducerArchive archive) {
    this.archive = archive;
    trimQueue = new TrimQueue(archive, producers.getTrim());
    trimmed = producers.getTrim().bound();
    this.nextOffset = nextOffset;
    maxEvictedId = producers.maxEvictedId();
    evictedTimestampMs = producers.evictedTimestampMs();
    producers.positions().forEach(position -> positions.put(position.producerId(), position));
    maxId = positions.keySet().longStream().reduce(Long.MIN_VALUE, Math::max);
    sourceCount = (int) positions.keySet().longStream().filter(ProducerTable::isSource).count();
  }

  /**
   * Sets how many producers other than sources stay in memory. A verdict does not depend on where a
   * position is, so the count is not logged, and a replay may have another.
   */
  public void setMaxResidentCount(int count) {
    maxResidentCount = count;
  }

  /** Archives up to {@code maxCount} of the producers beyond {@link #setMaxResidentCount}. */
  public void archiveExcessProducers(int maxCount, long nowMs) {
    for (int count = 0; count < maxCount && hasExcessProducers(); count++) {
      ProducerPosition idlest = findIdlestProducer();
      // Its archived part would be replaced by a timestamp, which refuses more of a new epoch.
      if (idlest.evictedTimestampMs() == ProducerPosition.UNREAD_ARCHIVE
          && positions.size() <= MAX_PRODUCER_COUNT) {
        return;
      }
      archiveProducer(idlest, nowMs);
    }
  }

  /**
   * Classifies {@code batch}, and decodes it only if it starts a new epoch.
   *
   * @throws dev.ebb.state.StateUnavailableException if the archive must be fetched first
   */
  public Verdict classify(ProducerBatch batch, BatchDecoder decoder) {
    if (batch.producerId() == ProducerBatch.NO_PRODUCER_ID) {
      return Verdict.NEXT;
    }
    ProducerPosition position = findPosition(batch.producerId());
    if (position == null && isSource(batch.producerId()) && sourceCount >= MAX_SOURCE_COUNT) {
      return Verdict.POSSIBLE_DUPLICATE;
    }
    if (batch.recordCount() == 0) {
      return Verdict.QUERY;
    }
    if ((position != null && position.mayBeStoredElsewhere(batch))
        || mayRepeatTrimmedBatch(batch, position, decoder)) {
      return Verdict.POSSIBLE_DUPLICATE;
    }
    if (position != null && batch.producerEpoch() <= position.epoch()) {
      return batch.producerEpoch() < position.epoch()
          ? Verdict.STALE_EPOCH
          : classifySequence(batch, position);
    }
    boolean mayBeEvicted =
        position == null && !isSource(batch.producerId()) && batch.producerId() <= maxEvictedId;
    boolean mayBeRenumbered =
        batch.producerEpoch() > 0 && !batch.lastRecord().equals(RecordFingerprint.NONE);
    // Only clients that renumber are known to keep their timestamps in a retry.
    if (mayBeEvicted && (!mayBeRenumbered || batch.baseSequence() != 0)) {
      return Verdict.POSSIBLE_DUPLICATE;
    }
    // Kafka accepts any first sequence, which reorders records if the true first was refused.
    if (batch.baseSequence() != 0) {
      return Verdict.AFTER_GAP;
    }
    boolean hasHistory = position != null || mayBeEvicted;
    return hasHistory
            && mayBeRenumbered
            && mayHaveAdmitted(getPosition(batch), decoder.decodeBatch(batch.payload()))
        ? Verdict.POSSIBLE_DUPLICATE
        : Verdict.NEXT;
  }

  /** Only timestamps remain of a trimmed position, and KafkaJS and HTTP renew them in a retry. */
  private boolean mayRepeatTrimmedBatch(
      ProducerBatch batch, @Nullable ProducerPosition position, BatchDecoder decoder) {
    return batch.producerId() <= trimmed.producerId()
        && !isSource(batch.producerId())
        && (position == null || position.unconfirmed().getLast().isForeign())
        && (batch.lastRecord().isRequest()
            || decoder.decodeBatch(batch.payload()).stream()
                .anyMatch(message -> message.timestampMs() <= trimmed.timestampMs()));
  }

  private boolean mayHaveAdmitted(ProducerPosition position, List<Message> messages) {
    return position.mayHaveAdmitted(messages)
        || messages.stream()
            .map(RecordFingerprint::of)
            .anyMatch(
                record ->
                    archive.containsLastRecord(position.producerId(), position.epoch(), record));
  }

  /** Returns the answer to {@code batch}. Call it before {@link #advance}. */
  public ProduceResult createResult(ProducerBatch batch, Verdict verdict) {
    return switch (verdict) {
      case NEXT -> new ProduceResult.Acknowledged(getNextOffset());
      case DUPLICATE -> new ProduceResult.Acknowledged(findOffset(batch));
      case QUERY ->
          batch.fingerprint() == ProduceResult.LastRequest.QUERY_FINGERPRINT
              ? LastRequests.describeLastRequest(getPosition(batch))
              : describePosition(batch);
      case AFTER_GAP -> new ProduceResult.AfterGap(getPosition(batch).nextSequence());
      case STALE_EPOCH -> new ProduceResult.StaleEpoch();
      case REUSED_SEQUENCE -> new ProduceResult.ReusedSequence();
      case POSSIBLE_DUPLICATE -> new ProduceResult.OutcomeUnknown();
    };
  }

  /** Counts {@code input} as admitted. */
  public void advance(Input.Produced input) {
    ProducerBatch batch = input.batch();
    if (batch.producerId() != ProducerBatch.NO_PRODUCER_ID) {
      ProducerPosition position = positions.get(batch.producerId());
      if (position == null) {
        position = createPosition(batch);
        sourceCount += isSource(batch.producerId()) ? 1 : 0;
        if (batch.baseSequence() != 0) {
          position = tryReadArchive(position.withEvictedTimestamp(ProducerPosition.UNREAD_ARCHIVE));
        }
      }
      positions.putAndMoveToLast(
          batch.producerId(),
          position.advance(batch, nextOffset, record -> archiveLastRecord(input, record)));
      maxId = Math.max(maxId, batch.producerId());
    }
    nextOffset += batch.recordCount();
    archiveExcessProducers(/* maxCount= */ 2, input.originTimeMs());
    trimQueue.trimEntries(input.originTimeMs(), entry -> trimEntry(entry, input.originTimeMs()));
  }

  private void archiveLastRecord(Input.Produced input, RecordFingerprint record) {
    long producerId = input.batch().producerId();
    int epoch = input.batch().producerEpoch();
    archive.storeLastRecord(producerId, epoch, record);
    trimQueue.addEntry(ArchiveEntry.ofLastRecord(producerId, epoch, record), input.originTimeMs());
  }

  /**
   * Replaces an entry of the archive by a bound on timestamps. A position stays if it has changed
   * since, or if the task has at most {@link #MAX_PRODUCER_COUNT}.
   */
  private void trimEntry(ArchiveEntry entry, long nowMs) {
    ProducerPosition position = findPosition(entry.producerId());
    if (entry.lastRecord() != null) {
      archive.removeEntry(entry);
      if (position == null) {
        extendTrimmedBound(entry);
      } else if (position.epoch() == entry.epoch()) {
        raiseEvictedTimestamp(position, entry.timestampMs());
      }
    } else if (position != null
        && trimQueue.size() + maxResidentCount > MAX_PRODUCER_COUNT
        && !positions.containsKey(entry.producerId())
        && position.epoch() == entry.epoch()
        && position.nextSequence() == entry.nextSequence()) {
      archive.removeEntry(entry);
      extendTrimmedBound(ArchiveEntry.ofPosition(position));
    } else if (position != null) {
      trimQueue.addEntry(ArchiveEntry.ofPosition(position), nowMs);
    }
  }

  private void extendTrimmedBound(ArchiveEntry entry) {
    trimmed = trimmed.extendTo(new TrimProgress.Bound(entry.producerId(), entry.timestampMs()));
  }

  private void raiseEvictedTimestamp(ProducerPosition position, long timestampMs) {
    ProducerPosition raised =
        position.withEvictedTimestamp(Math.max(position.evictedTimestampMs(), timestampMs));
    if (positions.replace(position.producerId(), raised) == null) {
      archive.storePosition(raised);
    }
  }

  private boolean hasExcessProducers() {
    return positions.size() > MAX_PRODUCER_COUNT
        || positions.size() - sourceCount > maxResidentCount;
  }

  private ProducerPosition findIdlestProducer() {
    return positions.values().stream()
        .filter(each -> !isSource(each.producerId()) && each.producerId() != maxId)
        .findFirst()
        .map(this::tryReadArchive)
        .orElseThrow();
  }

  private void archiveProducer(ProducerPosition position, long nowMs) {
    ProducerPosition archived =
        position.evictedTimestampMs() == ProducerPosition.UNREAD_ARCHIVE
            ? position.withEvictedTimestamp(evictedTimestampMs)
            : position;
    // Producers that take turns in memory would otherwise add an entry with each batch.
    if (!isKnownToBeArchived(archived.producerId())) {
      trimQueue.addEntry(ArchiveEntry.ofPosition(archived), nowMs);
    }
    positions.remove(archived.producerId());
    archive.storePosition(archived);
    evictedTimestampMs = Math.max(evictedTimestampMs, archived.getMaxTimestampMs());
  }

  private boolean isKnownToBeArchived(long producerId) {
    try {
      return archive.findPosition(producerId) != null;
    } catch (StateUnavailableException _) {
      return false;
    }
  }

  /** Returns the offset of a duplicate's original, or -1 if that is no longer listed. */
  long findOffset(ProducerBatch batch) {
    return getPosition(batch).unconfirmed().stream()
        .filter(admitted -> admitted.matches(batch))
        .mapToLong(ProducerPosition.AdmittedBatch::baseOffset)
        .findAny()
        .orElse(-1);
  }

  ProduceResult.Position describePosition(ProducerBatch query) {
    ProducerPosition position = findPosition(query.producerId());
    if (position == null) {
      return new ProduceResult.Position(0, 0);
    }
    List<ProduceResult.KafkaJsBatch> recentBatches =
        position.unconfirmed().stream()
            .filter(batch -> !batch.isForeign() && batch.lastRecord().isKafkaJsRequest())
            .map(
                batch ->
                    new ProduceResult.KafkaJsBatch(
                        batch.baseSequence(),
                        batch.fingerprint(),
                        batch.sessionId(),
                        batch.lastRecord()))
            .toList();
    ProducerPosition.AdmittedBatch last = position.unconfirmed().getLast();
    return new ProduceResult.Position(
        position.nextSequence(), last.fingerprint(), last.lastRecord(), recentBatches);
  }

  /** Starts a {@link Discontinuity}. */
  void skipAhead() {
    nextOffset = Discontinuity.skipAhead(nextOffset);
  }

  long getNextOffset() {
    return nextOffset;
  }

  public ProducerSnapshot takeSnapshot() {
    return new ProducerSnapshot(
        List.copyOf(positions.values()),
        maxEvictedId,
        evictedTimestampMs,
        trimQueue.takeSnapshot(trimmed));
  }

  static boolean isSource(long producerId) {
    return producerId < ProducerBatch.NO_PRODUCER_ID;
  }

  private static Verdict classifySequence(ProducerBatch batch, ProducerPosition position) {
    int distanceBack =
        ProducerPosition.subtractSequences(position.nextSequence(), batch.baseSequence());
    if (distanceBack == 0
        || (batch.getEndSequence() == 0 && batch.resetsSequenceFrom(position.nextSequence()))) {
      return Verdict.NEXT;
    }
    if (distanceBack >= Integer.MAX_VALUE / 2) {
      return Verdict.AFTER_GAP;
    }
    List<ProducerPosition.AdmittedBatch> overlapping =
        position.unconfirmed().stream().filter(admitted -> admitted.overlaps(batch)).toList();
    if (overlapping.isEmpty()) {
      // KafkaJS reuses sequence numbers, so they alone do not identify its records.
      return batch.isFromKafkaJs() ? Verdict.POSSIBLE_DUPLICATE : Verdict.DUPLICATE;
    }
    return overlapping.stream().anyMatch(admitted -> admitted.matches(batch))
        ? Verdict.DUPLICATE
        : Verdict.REUSED_SEQUENCE;
  }

  private @Nullable ProducerPosition findPosition(long producerId) {
    ProducerPosition position = positions.get(producerId);
    if (position != null) {
      return readArchive(position);
    }
    return isSource(producerId) || producerId > maxId ? null : archive.findPosition(producerId);
  }

  /** Completes a position that continues an archived one. */
  private ProducerPosition readArchive(ProducerPosition position) {
    if (position.evictedTimestampMs() != ProducerPosition.UNREAD_ARCHIVE) {
      return position;
    }
    ProducerPosition archived = archive.findPosition(position.producerId());
    ProducerPosition complete =
        archived == null
            ? position.withEvictedTimestamp(evictedTimestampMs)
            : position.prependArchived(archived);
    positions.replace(position.producerId(), complete);
    return complete;
  }

  private ProducerPosition tryReadArchive(ProducerPosition position) {
    try {
      return readArchive(position);
    } catch (StateUnavailableException _) {
      return position; // A replay cannot wait.
    }
  }

  private ProducerPosition getPosition(ProducerBatch batch) {
    ProducerPosition position = findPosition(batch.producerId());
    return position != null ? position : createPosition(batch);
  }

  private ProducerPosition createPosition(ProducerBatch batch) {
    long timestampMs = batch.producerId() <= maxEvictedId ? evictedTimestampMs : Long.MIN_VALUE;
    return new ProducerPosition(
        batch.producerId(), batch.producerEpoch(), 0, List.of(), timestampMs);
  }
}

package dev.ebb.worker.input;

import dev.ebb.state.StateUnavailableException;
import dev.ebb.worker.format.TrimProgress;
import dev.ebb.worker.topic.ProducerIds;
import java.time.Duration;
import java.util.function.Consumer;

/** Lists the entries of a {@link ProducerArchive} by age, so that trimming it needs no scan. */
final class TrimQueue {
  /** Exceeds the longest finite delivery timeout of the Java client and librdkafka, 24.9 days. */
  static final Duration RETENTION = Duration.ofDays(30);

  /** Starts an entry's retention when it reaches the head, for a caller that has no clock. */
  static final long UNKNOWN_TIME = Long.MAX_VALUE;

  /** A batch adds up to two entries, so the queue must shrink faster. */
  private static final int MAX_ENTRIES_PER_TRIM = 4;

  private final ProducerArchive archive;
  private long headIndex;
  private long endIndex;

  /** Saves a read per batch while the head has not expired. */
  private long nextTrimTimeMs = Long.MIN_VALUE;

  TrimQueue(ProducerArchive archive, TrimProgress progress) {
    this.archive = archive;
    headIndex = progress.headIndex();
    endIndex = progress.endIndex();
  }

  void addEntry(ArchiveEntry entry, long nowMs) {
    archive.storeQueued(endIndex++, new ArchiveEntry.Queued(entry, nowMs));
  }

  /** Passes a few expired entries to {@code remover}, which must read before it writes. */
  void trimEntries(long nowMs, Consumer<ArchiveEntry> remover) {
    long stopIndex = Math.min(endIndex, headIndex + MAX_ENTRIES_PER_TRIM);
    try {
      while (headIndex < stopIndex && nowMs >= nextTrimTimeMs) {
        trimHead(nowMs, remover);
      }
    } catch (StateUnavailableException _) {
      // The read has started a fetch, so a later batch continues here.
    }
  }

  long size() {
    return endIndex - headIndex;
  }

  TrimProgress takeSnapshot(TrimProgress.Bound bound) {
    return new TrimProgress(headIndex, endIndex, bound);
  }

  private void trimHead(long nowMs, Consumer<ArchiveEntry> remover) {
    ArchiveEntry.Queued head = archive.getQueued(headIndex);
    long cutoffMs = nowMs - RETENTION.toMillis();
    if (head.timeMs() != UNKNOWN_TIME && head.timeMs() > cutoffMs) {
      nextTrimTimeMs = head.timeMs() + RETENTION.toMillis();
      return;
    }
    // A bound from a fast clock would make the current records of others possible duplicates.
    if (head.timeMs() == UNKNOWN_TIME
        || head.entry().timestampMs() > cutoffMs
        || ProducerIds.getAllocationTimeMs(head.entry().producerId()) > cutoffMs) {
      addEntry(head.entry(), nowMs);
    } else {
      remover.accept(head.entry());
    }
    archive.removeQueued(headIndex++);
  }
}

package dev.ebb.log.recovery;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.control.MetadataClient;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.LogMetadata;
import dev.ebb.cluster.metadata.LogRange;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.Segment;
import dev.ebb.log.Entry;
import dev.ebb.log.RecoveryMessage;
import dev.ebb.log.SegmentId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the parts with one tag from a range of a log, in order. It retries until it is closed. */
public final class LogReader implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LogReader.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private final EventLoop loop;
  private final Address localAddress;
  private final MetadataClient metadata;
  private final RecoveryClient client;
  private final LogRange range;
  private final long tag;

  /** Null between reads, since a completed future would keep its payloads on the heap. */
  private @Nullable CompletableFuture<List<Bytes>> result;

  private @Nullable LogMetadata knownLog;
  private @Nullable Cancellable retryTimer;
  private long nextIndex;
  private String waitReason = "";
  private boolean isLossAccepted;
  private boolean isClosed;

  /**
   * Creates a reader of {@code range}, without the entries that are truncated when it starts and
   * those past the log's end. In an open range, it reads what is known to be durable, and then
   * waits until the log is sealed.
   */
  public LogReader(
      EventLoop loop,
      RecoveryConnections connections,
      MetadataClient metadata,
      LogRange range,
      long tag) {
    this.loop = loop;
    this.localAddress = connections.getLocalAddress();
    this.metadata = metadata;
    this.client = new RecoveryClient(loop, connections);
    this.range = range;
    this.tag = tag;
    nextIndex = range.startIndex();
  }

  /** Gives the next payloads, about 512 KiB of them at most, or none at the end. It never fails. */
  public CompletableFuture<List<Bytes>> readNext() {
    if (result != null) {
      throw new IllegalStateException("readNext was called before its previous result completed");
    }
    var next = new CompletableFuture<List<Bytes>>();
    result = next;
    if (nextIndex >= range.endIndex()) {
      complete(List.of());
    } else if (knownLog == null) {
      waitReason = "waiting for the coordinators to describe the log of " + range.writer();
      refreshLog();
    } else {
      readEntries(knownLog);
    }
    return next;
  }

  /** Makes the reader skip the rest of a segment when no replica can serve its next entry. */
  public void acceptLoss() {
    isLossAccepted = true;
  }

  /** Ends a wait for the next attempt, as after the log has been sealed. */
  public void retryNow() {
    if (retryTimer != null) {
      retryTimer.cancel();
      retryTimer = null;
      refreshLog();
    }
  }

  /** Returns why {@link #readNext} is delayed, or an empty string. */
  public String describeWait() {
    return waitReason;
  }

  @Override
  public void close() {
    isClosed = true;
    client.close();
  }

  private void refreshLog() {
    if (!isClosed) {
      loop.whenSucceeded(metadata.describeLog(range.writer()), this::onLogDescribed);
    }
  }

  private void onLogDescribed(Optional<LogMetadata> log) {
    if (log.isEmpty()) {
      // No ownership record refers to the log, so the caller's record is out of date.
      retryLater("it is deleted");
      return;
    }
    if (knownLog == null) {
      nextIndex = Math.max(nextIndex, log.get().startIndex());
    }
    knownLog = log.get();
    readEntries(knownLog);
  }

  private void readEntries(LogMetadata log) {
    if (isClosed) {
      return;
    }
    boolean isOpen = range.endIndex() == LogRange.OPEN && !log.isSealed();
    long endIndex = isOpen ? log.durableEndIndex() : Math.min(range.endIndex(), log.endIndex());
    if (isOpen && nextIndex >= endIndex) {
      retryLater("it is not sealed");
    } else if (nextIndex >= endIndex) {
      complete(List.of());
    } else if (nextIndex < log.startIndex()) {
      retryLater("it was truncated at " + log.startIndex() + " during the read");
    } else {
      client.readFromAny(
          listSources(log, new Segment.Extent(nextIndex, endIndex)),
          entries -> onEntries(log, entries),
          reason -> onReadFailed(log, reason));
    }
  }

  /** An index has the same entry in every segment, so any replica that has it will do. */
  private List<RecoveryClient.Source> listSources(LogMetadata log, Segment.Extent remaining) {
    record Candidate(Segment segment, Incarnation replica, Member member) {}
    var candidates = new ArrayList<Candidate>();
    for (Segment segment : log.segments()) {
      Segment.Extent extent = segment.extent();
      if (extent == null || extent.contains(nextIndex)) {
        for (Incarnation replica : segment.replicas()) {
          Member member = metadata.getMember(replica.node());
          if (member != null) {
            candidates.add(new Candidate(segment, replica, member));
          }
        }
      }
    }
    // The sort is stable, so readers of different tags start at different replicas.
    Collections.rotate(candidates, Long.hashCode(tag));
    candidates.sort(
        Comparator.<Candidate, Boolean>comparing(
                candidate -> candidate.member().status() == Member.Status.FENCED)
            // The writer of an open range is suspected, if it is not fenced.
            .thenComparing(
                candidate ->
                    range.endIndex() == LogRange.OPEN && candidate.replica().equals(range.writer()))
            .thenComparing(candidate -> candidate.segment().isOpen())
            .thenComparing(
                candidate -> !candidate.member().getIncarnation().equals(candidate.replica()))
            .thenComparing(
                candidate -> !candidate.member().descriptor().address().equals(localAddress)));
    return candidates.stream()
        .map(
            candidate ->
                new RecoveryClient.Source(
                    candidate.member().descriptor().address(),
                    new RecoveryMessage.Read(
                        new SegmentId(log.writer(), candidate.segment().number()), remaining, tag)))
        .toList();
  }

  private void onEntries(LogMetadata log, List<Entry> entries) {
    nextIndex += entries.size();
    List<Bytes> payloads =
        entries.stream().flatMap(entry -> entry.parts().stream()).map(Entry.Part::payload).toList();
    if (payloads.isEmpty()) {
      readEntries(log);
    } else {
      complete(payloads);
    }
  }

  private void onReadFailed(LogMetadata log, String reason) {
    if (!isLossAccepted) {
      retryLater(reason);
      return;
    }
    long boundaryIndex =
        log.segments().stream()
            .flatMap(segment -> Stream.ofNullable(segment.extent()))
            .flatMapToLong(extent -> LongStream.of(extent.startIndex(), extent.endIndex()))
            .filter(index -> index > nextIndex)
            .reduce(range.endIndex(), Math::min);
    LOG.warn(
        "Skipping the entries from {} until {} of the log of {}: {}",
        nextIndex,
        boundaryIndex,
        range.writer(),
        reason);
    nextIndex = boundaryIndex;
    readEntries(log);
  }

  private void complete(List<Bytes> payloads) {
    waitReason = "";
    CompletableFuture<List<Bytes>> completed = Objects.requireNonNull(result);
    result = null;
    completed.complete(payloads);
  }

  private void retryLater(String reason) {
    waitReason =
        "cannot read entry " + nextIndex + " of the log of " + range.writer() + ": " + reason;
    retryTimer = loop.schedule(RETRY_DELAY, this::retryNow);
  }
}

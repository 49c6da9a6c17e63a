package dev.ebb.gateway.handler;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Delivers batches to one partition in order, wherever it is, and retries in place of their
 * clients. It numbers the batches that have no producer id, so that its own retries are idempotent.
 * Each connection gets an id of its own, since the watermark follows each producer's event times.
 */
final class ForwardingQueue {
  /** Longer than a failover, and shorter than the clients' default request timeout. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(20);

  private static final Duration RETRY_DELAY = Duration.ofMillis(20);
  private static final int MAX_SESSION_COUNT = 512;

  /** Makes one attempt at the partition's present leader. */
  @FunctionalInterface
  interface Sender {
    void sendBatch(ProducerBatch batch, Consumer<ProduceResult> callback);
  }

  private record Entry(
      ProducerBatch batch,
      Sender sender,
      BooleanSupplier mayTimeOut,
      Consumer<ProduceResult> callback) {}

  private static final class Numbering {
    final long producerId;
    int nextSequence;

    Numbering(long producerId) {
      this.producerId = producerId;
    }
  }

  private final EventLoop loop;
  private final LongSupplier producerIds;
  private final Deque<Entry> entries = new ArrayDeque<>();

  /** The least recently used comes first. */
  private final SequencedMap<Long, Numbering> numberingsBySession = new LinkedHashMap<>();

  private int inFlightCount;
  private boolean isRetryPending;
  private long progressNanos;

  ForwardingQueue(EventLoop loop, LongSupplier producerIds) {
    this.loop = loop;
    this.producerIds = producerIds;
  }

  /**
   * {@code callback} gets a retriable result only after {@link #PROGRESS_TIMEOUT}, if {@code
   * mayTimeOut}.
   */
  void addBatch(
      ProducerBatch batch,
      Sender sender,
      BooleanSupplier mayTimeOut,
      Consumer<ProduceResult> callback) {
    if (entries.isEmpty()) {
      progressNanos = loop.getNanoTime();
    }
    var entry = new Entry(numberIfAnonymous(batch), sender, mayTimeOut, callback);
    entries.add(entry);
    if (!isRetryPending) {
      sendEntry(entry);
    }
  }

  private ProducerBatch numberIfAnonymous(ProducerBatch batch) {
    if (batch.producerId() != ProducerBatch.NO_PRODUCER_ID) {
      return batch;
    }
    Numbering numbering =
        numberingsBySession.computeIfAbsent(
            batch.sessionId(), _ -> new Numbering(producerIds.getAsLong()));
    numberingsBySession.putLast(batch.sessionId(), numbering);
    // A queued batch keeps its numbering, since a later one with a new id could overtake it.
    while (numberingsBySession.size() > MAX_SESSION_COUNT
        && !hasBatchOf(numberingsBySession.firstEntry().getValue())) {
      numberingsBySession.pollFirstEntry();
    }
    ProducerBatch numbered = batch.withProducer(numbering.producerId, numbering.nextSequence);
    numbering.nextSequence = numbered.getEndSequence();
    return numbered;
  }

  private boolean hasBatchOf(Numbering numbering) {
    return entries.stream().anyMatch(entry -> entry.batch.producerId() == numbering.producerId);
  }

  private void sendEntry(Entry entry) {
    boolean hasPredecessor = inFlightCount > 0;
    inFlightCount++;
    entry.sender.sendBatch(entry.batch, result -> handleResult(entry, hasPredecessor, result));
  }

  private void handleResult(Entry entry, boolean hasPredecessor, ProduceResult result) {
    inFlightCount--;
    if (result instanceof ProduceResult.NotLeader
        || result instanceof ProduceResult.Refused
        || (result instanceof ProduceResult.AfterGap && hasPredecessor)) {
      isRetryPending = true;
    } else {
      progressNanos = loop.getNanoTime();
      completeEntry(entry, result);
    }
    if (isRetryPending && inFlightCount == 0) {
      loop.schedule(RETRY_DELAY, this::retryEntries);
    }
  }

  private void retryEntries() {
    boolean hasTimedOut = loop.getNanoTime() - progressNanos > PROGRESS_TIMEOUT.toNanos();
    isRetryPending = false;
    // All are chosen first, since the entries after a discarded one could never fill its gap.
    List<Entry> expired =
        hasTimedOut
            ? entries.stream().filter(entry -> entry.mayTimeOut.getAsBoolean()).toList()
            : List.of();
    expired.forEach(entry -> completeEntry(entry, new ProduceResult.Refused()));
    for (Entry entry : List.copyOf(entries)) {
      if (!isRetryPending) {
        sendEntry(entry);
      }
    }
  }

  private void completeEntry(Entry entry, ProduceResult result) {
    entries.remove(entry);
    if (!(result instanceof ProduceResult.Acknowledged)) {
      // The partition may wait for this batch's sequence numbers, which will never arrive.
      numberingsBySession.values().removeIf(each -> each.producerId == entry.batch.producerId());
    }
    entry.callback.accept(result);
  }
}

package dev.ebb.gateway.handler;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.gateway.handler.KafkaJsWriter.Write;
import dev.ebb.gateway.handler.SequenceGaps.Sender;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProduceResult.KafkaJsBatch;
import dev.ebb.worker.topic.ProducerBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;

/**
 * Notices a {@code sendBatch()} that KafkaJS may have sent twice under different sequence numbers.
 * It does so if it replaces the leader's broker object between its lookups for two topics, so both
 * requests arrive on new connections. An equal call has the same bytes, so neither storing nor
 * acknowledging the copy is safe. journal/bugs/clients/kafkajs-send-batch.md has the argument.
 *
 * <p>A request is compared with those that this worker has acknowledged, and with those that its
 * partitions list, which may have come through another worker.
 */
final class KafkaJsRepeats {
  /** How long a connection counts as new, and how much later than its original a copy is dated. */
  static final Duration WINDOW = Duration.ofMinutes(1);

  private record Connection(long startNanos, boolean isReconnect) {}

  /** Identifies a request by any one of its batches, without the timestamps. */
  private record Content(
      long producerId, String topic, int partition, long batchHash, int requestChecksum) {}

  private record ReportedCopy(long connectionId, Content content) {}

  private final EventLoop loop;
  private final LinkedHashMap<Long, Connection> connections = new LinkedHashMap<>();
  private final LinkedHashMap<Content, KafkaJsBatch> storedBatches = new LinkedHashMap<>();
  private final LinkedHashMap<Sender, Boolean> queriedSenders = new LinkedHashMap<>();
  private final LinkedHashMap<Sender, Long> batchCounts = new LinkedHashMap<>();

  /** By connection, since the error may be lost with it. */
  private final LinkedHashMap<ReportedCopy, Boolean> reportedCopies = new LinkedHashMap<>();

  KafkaJsRepeats(EventLoop loop) {
    this.loop = loop;
  }

  /** Takes every request, and returns its writes with callbacks that record their results. */
  List<Write> trackRequest(List<Write> writes) {
    if (writes.isEmpty()) {
      return writes;
    }
    Write first = writes.getFirst();
    if (!connections.containsKey(first.sender().connectionId())) {
      boolean isReconnect = writes.stream().anyMatch(write -> write.getBaseSequence() > 0);
      KafkaJsWriter.putBounded(
          connections,
          first.sender().connectionId(),
          new Connection(loop.getNanoTime(), isReconnect));
    }
    for (Write write : writes) {
      KafkaJsWriter.putBounded(batchCounts, write.sender(), getBatchCount(write) + 1);
    }
    if (!mayBeSentTwice(writes)) {
      return writes;
    }
    Write keyed = findKeyedWrite(writes);
    Consumer<ProduceResult> recordResult =
        result -> {
          if (result instanceof ProduceResult.Acknowledged) {
            addStoredBatch(keyed, describeBatch(keyed));
          }
        };
    var tracked = new ArrayList<>(writes);
    tracked.set(writes.indexOf(keyed), keyed.withCallback(recordResult.andThen(keyed.callback())));
    return tracked;
  }

  boolean mayBeSentTwice(List<Write> writes) {
    return writes.stream().anyMatch(write -> !write.topic().equals(writes.getFirst().topic()))
        && writes.getFirst().batch().logged().producerId() != ProducerBatch.NO_PRODUCER_ID
        && !writes.stream().allMatch(Write::allowsDuplicates)
        && loop.getNanoTime() - getConnection(writes.getFirst()).startNanos() < WINDOW.toNanos();
  }

  /** Returns whether {@link #addPosition} must precede {@link #reportCopy} for {@code write}. */
  boolean needsPosition(Write write) {
    return !write.allowsDuplicates() && !queriedSenders.containsKey(write.sender());
  }

  /** Takes the producer's {@code position} in the partition of {@code write}. */
  void addPosition(Write write, ProduceResult.Position position) {
    long connectionId = write.sender().connectionId();
    KafkaJsWriter.putBounded(queriedSenders, write.sender(), true);
    // A listed session id is not a connection id, so only the count reveals another connection.
    if (position.recentBatches().size() >= getBatchCount(write)) {
      connections.computeIfPresent(
          connectionId, (_, connection) -> new Connection(connection.startNanos(), true));
    }
    if (getConnection(write).isReconnect()) {
      position.recentBatches().forEach(batch -> addStoredBatch(write, batch));
    }
  }

  /** Returns how many batches its connection has sent to the partition, including {@code write}. */
  private long getBatchCount(Write write) {
    return batchCounts.getOrDefault(write.sender(), 0L);
  }

  /**
   * Returns whether the request must fail as a possible copy. Later equal requests on its
   * connection are new calls.
   */
  boolean reportCopy(List<Write> writes) {
    if (!mayBeSentTwice(writes) || writes.stream().noneMatch(this::repeatsStoredBatch)) {
      return false;
    }
    Write keyed = findKeyedWrite(writes);
    var copy =
        new ReportedCopy(
            keyed.sender().connectionId(), describeContent(keyed, describeBatch(keyed)));
    boolean isFirstReport = !reportedCopies.containsKey(copy);
    KafkaJsWriter.putBounded(reportedCopies, copy, true);
    return isFirstReport;
  }

  private boolean repeatsStoredBatch(Write write) {
    KafkaJsBatch batch = describeBatch(write);
    KafkaJsBatch stored = storedBatches.get(describeContent(write, batch));
    if (stored == null || stored.baseSequence() == batch.baseSequence()) {
      return false;
    }
    long delayMs = batch.request().getRecordTimestampMs() - stored.request().getRecordTimestampMs();
    return Math.abs(delayMs) <= WINDOW.toMillis()
        && (stored.sessionId() != batch.sessionId() || getConnection(write).isReconnect());
  }

  private void addStoredBatch(Write write, KafkaJsBatch batch) {
    KafkaJsWriter.putBounded(storedBatches, describeContent(write, batch), batch);
  }

  private Connection getConnection(Write write) {
    return connections.getOrDefault(
        write.sender().connectionId(), new Connection(loop.getNanoTime(), true));
  }

  /** Returns a write whose records keep their partition in a retry. */
  private static Write findKeyedWrite(List<Write> writes) {
    return writes.stream().filter(write -> !write.allowsDuplicates()).findFirst().orElseThrow();
  }

  private static KafkaJsBatch describeBatch(Write write) {
    ProducerBatch batch = write.batch().logged();
    return new KafkaJsBatch(
        batch.baseSequence(), batch.fingerprint(), batch.sessionId(), batch.lastRecord());
  }

  /** Describes a {@code batch} with the producer and the partition of {@code write}. */
  private static Content describeContent(Write write, KafkaJsBatch batch) {
    return new Content(
        write.batch().logged().producerId(),
        write.sender().topic(),
        write.sender().partition(),
        KafkaJsIdentity.getContentHash(batch.fingerprint()),
        batch.request().checksum());
  }
}

package dev.ebb.gateway.handler;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.gateway.handler.KafkaJsWriter.Write;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;

/**
 * Notices a {@code sendBatch()} that KafkaJS may have sent twice under different sequence numbers.
 * It does so if it replaces the leader's broker object between its lookups for two topics, so the
 * copy arrives on a new connection. An equal call has the same bytes, so neither storing nor
 * acknowledging the copy is safe. journal/kafkajs-send-batch.md has the argument.
 */
final class KafkaJsRepeats {
  /** How long a connection counts as new, and how much later than its original a copy is dated. */
  static final Duration WINDOW = Duration.ofMinutes(1);

  /** Replaces a sequence number once a copy has failed, as later equal requests are new calls. */
  private static final int REPORTED = -1;

  private record Connection(long startNanos, boolean isReconnect, long requestCount) {
    Connection countRequest() {
      return new Connection(startNanos, isReconnect, requestCount + 1);
    }
  }

  private record Call(long producerId, long hash) {}

  private record Content(long connectionId, Call call) {}

  /** The error for a copy, which answered request number {@code requestCount} of a connection. */
  private record Report(long connectionId, long requestCount, long timeNanos) {}

  private final EventLoop loop;
  private final LinkedHashMap<Long, Connection> connections = new LinkedHashMap<>();

  /** The base sequence under which a request's first batch was acknowledged. */
  private final LinkedHashMap<Content, Integer> sequences = new LinkedHashMap<>();

  private final LinkedHashMap<Call, Report> reports = new LinkedHashMap<>();

  KafkaJsRepeats(EventLoop loop) {
    this.loop = loop;
  }

  /** Takes every request, and returns its writes with callbacks that record their results. */
  List<Write> trackRequest(List<Write> writes) {
    if (writes.isEmpty()) {
      return writes;
    }
    Write first = writes.getFirst();
    long connectionId = first.sender().connectionId();
    if (connections.computeIfPresent(connectionId, (_, known) -> known.countRequest()) == null) {
      boolean isReconnect = writes.stream().anyMatch(write -> write.getBaseSequence() > 0);
      KafkaJsWriter.putBounded(
          connections, connectionId, new Connection(loop.getNanoTime(), isReconnect, 1));
    }
    if (!mayBeSentTwice(writes)) {
      return writes;
    }
    Content content = describeContent(writes);
    Consumer<ProduceResult> recordResult =
        result -> {
          if (result instanceof ProduceResult.Acknowledged && !sequences.containsKey(content)) {
            KafkaJsWriter.putBounded(sequences, content, first.getBaseSequence());
          }
        };
    var tracked = new ArrayList<>(writes);
    tracked.set(0, first.withCallback(recordResult.andThen(first.callback())));
    return tracked;
  }

  /**
   * Returns whether the request must fail as a possible copy.
   *
   * @param followsEqualBatches whether each of its batches would be stored next to an equal one
   */
  boolean reportCopy(List<Write> writes, boolean followsEqualBatches) {
    if (!mayBeSentTwice(writes)) {
      return false;
    }
    Content content = describeContent(writes);
    Integer sequence = sequences.get(content);
    boolean isReportUnconfirmed = hasUnconfirmedReport(content.call());
    boolean isCopy =
        sequence == null
            ? followsEqualBatches || isReportUnconfirmed
            : sequence != REPORTED
                && sequence != writes.getFirst().getBaseSequence()
                && getConnection(writes).isReconnect();
    if (!isCopy) {
      reports.remove(content.call());
      return false;
    }
    KafkaJsWriter.putBounded(sequences, content, REPORTED);
    // KafkaJS ignores the error of a further copy if one of the same attempt has already failed.
    if (!(isReportUnconfirmed && followsEqualBatches)) {
      long requestCount = getConnection(writes).requestCount();
      var report = new Report(content.connectionId(), requestCount, loop.getNanoTime());
      KafkaJsWriter.putBounded(reports, content.call(), report);
    }
    return true;
  }

  /** KafkaJS has one request in flight, so a connection's next request confirms a response. */
  private boolean hasUnconfirmedReport(Call call) {
    Report report = reports.get(call);
    if (report == null || loop.getNanoTime() - report.timeNanos() >= WINDOW.toNanos()) {
      return false;
    }
    Connection connection = connections.get(report.connectionId());
    return connection == null || connection.requestCount() == report.requestCount();
  }

  /** Returns whether {@code write} is next, and equals the batch before it. */
  static boolean followsEqualBatch(Write write, ProduceResult.Position position) {
    long delayMs =
        write.batch().logged().lastRecord().timestampMs() - position.lastRecord().timestampMs();
    return position.nextSequence() == write.getBaseSequence()
        && write.identity().hasSameContent(position.lastFingerprint())
        && Math.abs(delayMs) <= WINDOW.toMillis();
  }

  private boolean mayBeSentTwice(List<Write> writes) {
    return writes.stream().anyMatch(write -> !write.topic().equals(writes.getFirst().topic()))
        && writes.getFirst().batch().logged().producerId() != ProducerBatch.NO_PRODUCER_ID
        && !writes.stream().allMatch(Write::allowsDuplicates)
        && loop.getNanoTime() - getConnection(writes).startNanos() < WINDOW.toNanos();
  }

  private Connection getConnection(List<Write> writes) {
    return connections.getOrDefault(
        writes.getFirst().sender().connectionId(), new Connection(loop.getNanoTime(), true, 0));
  }

  private static Content describeContent(List<Write> writes) {
    long hash = 0;
    for (Write write : writes) {
      hash = 31 * (31 * hash + write.sender().topic().hashCode()) + write.sender().partition();
      hash = 31 * hash + write.identity().getContentHash();
    }
    Write first = writes.getFirst();
    return new Content(
        first.sender().connectionId(), new Call(first.batch().logged().producerId(), hash));
  }
}

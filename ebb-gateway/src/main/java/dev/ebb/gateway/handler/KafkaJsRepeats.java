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

  private record Connection(long startNanos, boolean isReconnect) {}

  private record Content(long connectionId, long hash) {}

  private final EventLoop loop;
  private final LinkedHashMap<Long, Connection> connections = new LinkedHashMap<>();

  /** The base sequence under which a request's first batch was acknowledged. */
  private final LinkedHashMap<Content, Integer> sequences = new LinkedHashMap<>();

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
    boolean isCopy =
        sequence == null
            ? followsEqualBatches
            : sequence != REPORTED
                && sequence != writes.getFirst().getBaseSequence()
                && getConnection(writes).isReconnect();
    if (isCopy) {
      KafkaJsWriter.putBounded(sequences, content, REPORTED);
    }
    return isCopy;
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
        writes.getFirst().sender().connectionId(), new Connection(loop.getNanoTime(), true));
  }

  private static Content describeContent(List<Write> writes) {
    long hash = 0;
    for (Write write : writes) {
      hash = 31 * (31 * hash + write.sender().hashCode()) + write.identity().getContentHash();
    }
    return new Content(writes.getFirst().sender().connectionId(), hash);
  }
}

package dev.ebb.gateway.handler;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.gateway.batch.BatchValidator.ValidBatch;
import dev.ebb.gateway.batch.DecodedBatch;
import dev.ebb.gateway.handler.SequenceGaps.Sender;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import dev.ebb.worker.topic.TopicService.TopicDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Writes the requests of KafkaJS, which gives the sequence numbers of a failed attempt to whichever
 * send is next. If that attempt is stored, the other sends wait for its retry. They store nothing
 * meanwhile, or two sends could each occupy a sequence number that the other needs.
 */
final class KafkaJsWriter {
  /** After this long, the client has given up the stored send. */
  static final Duration RETRY_TIMEOUT = Duration.ofSeconds(15);

  /** How much the time from a request's encoding to its arrival may vary. */
  private static final long AGE_TOLERANCE_MS = 250;

  private static final Duration AGE_SAMPLE_INTERVAL = Duration.ofSeconds(1);

  private static final int MAX_SENDER_COUNT = 100_000;
  private static final DecodedBatch NO_RECORDS = new DecodedBatch(Bytes.EMPTY, List.of(), 0);

  /**
   * One batch of a request.
   *
   * @param allowsDuplicates whether the send has keyless records for this at-least-once topic
   */
  record Write(
      TopicDescriptor topic,
      Sender sender,
      ValidBatch batch,
      KafkaJsIdentity identity,
      boolean allowsDuplicates,
      Consumer<ProduceResult> callback) {
    int getBaseSequence() {
      return batch.logged().baseSequence();
    }

    Write withCallback(Consumer<ProduceResult> newCallback) {
      return new Write(topic, sender, batch, identity, allowsDuplicates, newCallback);
    }
  }

  private record Conflict(int baseSequence, long startNanos) {}

  private record AgeSample(int baseSequence, long ageMs, long timeNanos) {}

  private final EventLoop loop;
  private final KafkaJsRepeats repeats;

  /** The end of each sender's last batch, if that was acknowledged. */
  private final LinkedHashMap<Sender, Integer> nextSequences = new LinkedHashMap<>();

  private final LinkedHashMap<Sender, Conflict> conflicts = new LinkedHashMap<>();
  private final LinkedHashMap<Sender, AgeSample> ageSamples = new LinkedHashMap<>();

  KafkaJsWriter(EventLoop loop) {
    this.loop = loop;
    repeats = new KafkaJsRepeats(loop);
  }

  void writeRequest(List<Write> request, BatchSink sink) {
    List<Write> writes = repeats.trackRequest(request);
    boolean mayBeSentTwice = repeats.mayBeSentTwice(writes);
    var unverified = new ArrayList<Write>();
    var next = new ArrayList<Write>();
    for (Write write : writes) {
      Integer nextSequence = nextSequences.remove(write.sender());
      boolean isNext =
          write.batch().logged().producerId() == ProducerBatch.NO_PRODUCER_ID
              || (nextSequence != null && nextSequence == write.getBaseSequence());
      boolean needsQuery =
          !(isNext || write.allowsDuplicates() || writes.size() == 1)
              || (mayBeSentTwice && repeats.needsPosition(write));
      (needsQuery ? unverified : next).add(write);
    }
    collectResults(
        unverified,
        (write, callback) -> queryPosition(write, sink, callback),
        positions -> {
          var conflicting = new ArrayList<Write>();
          for (int index = 0; index < positions.size(); index++) {
            ProduceResult result = positions.get(index);
            if (!(result instanceof ProduceResult.Position position)) {
              writes.forEach(each -> each.callback().accept(result));
              return;
            }
            Write write = unverified.get(index);
            (position.nextSequence() == write.getBaseSequence() ? next : conflicting).add(write);
            repeats.addPosition(write, position);
          }
          if (conflicting.isEmpty() && repeats.reportCopy(writes)) {
            writes.forEach(each -> each.callback().accept(new ProduceResult.OutcomeUnknown()));
          } else {
            writeConflictingFirst(conflicting, next, sink);
          }
        });
  }

  /** Writes the {@code others} only if all {@code conflicting} batches are retries. */
  private void writeConflictingFirst(List<Write> conflicting, List<Write> others, BatchSink sink) {
    collectResults(
        conflicting,
        (write, callback) -> writeBatch(write, sink, callback.andThen(write.callback())),
        results ->
            results.stream()
                .filter(result -> !(result instanceof ProduceResult.Acknowledged))
                .findFirst()
                .ifPresentOrElse(
                    failure -> others.forEach(write -> write.callback().accept(failure)),
                    () -> others.forEach(write -> writeBatch(write, sink, write.callback()))));
  }

  private static void queryPosition(Write write, BatchSink sink, Consumer<ProduceResult> callback) {
    ProducerBatch batch = write.batch().logged();
    var query = new ProducerBatch(batch.producerId(), batch.producerEpoch(), 0, 0, 0, Bytes.EMPTY);
    sink.writeBatch(
        write.topic(), write.sender().partition(), new ValidBatch(query, NO_RECORDS), callback);
  }

  private void writeBatch(Write write, BatchSink sink, Consumer<ProduceResult> callback) {
    ProducerBatch batch = write.batch().logged();
    Consumer<ProduceResult> finish = result -> finishWrite(write, sink, result, callback);
    sendBatch(
        write,
        batch,
        sink,
        result -> {
          if (result instanceof ProduceResult.ReusedSequence) {
            queryPosition(write, sink, position -> resolveConflict(write, position, sink, finish));
          } else {
            finish.accept(result);
          }
        });
  }

  /** Repeats the write under the stored batch's fingerprint, if it is a retry of that. */
  private void resolveConflict(
      Write write, ProduceResult queryResult, BatchSink sink, Consumer<ProduceResult> callback) {
    if (!(queryResult instanceof ProduceResult.Position(_, long storedFingerprint, _, _))) {
      callback.accept(queryResult);
    } else if (write.identity().hasSameContent(storedFingerprint) && hasRenewedTimestamp(write)) {
      sendBatch(write, write.batch().logged().withFingerprint(storedFingerprint), sink, callback);
    } else {
      callback.accept(new ProduceResult.ReusedSequence());
    }
  }

  /**
   * A timestamp that the application has set ages from one attempt to the next. A renewed one has
   * no age, or always the same if the client's clock is wrong.
   */
  private boolean hasRenewedTimestamp(Write write) {
    long ageMs = write.identity().minAgeMs();
    if (Math.abs(ageMs) <= AGE_TOLERANCE_MS) {
      return true;
    }
    AgeSample sample = ageSamples.get(write.sender());
    if (sample != null && sample.baseSequence() == write.getBaseSequence()) {
      if (loop.getNanoTime() - sample.timeNanos() < AGE_SAMPLE_INTERVAL.toNanos()) {
        return false;
      }
      if (Math.abs(ageMs - sample.ageMs()) <= AGE_TOLERANCE_MS) {
        return true;
      }
    }
    putBounded(
        ageSamples,
        write.sender(),
        new AgeSample(write.getBaseSequence(), ageMs, loop.getNanoTime()));
    return false;
  }

  private void finishWrite(
      Write write, BatchSink sink, ProduceResult result, Consumer<ProduceResult> callback) {
    ProducerBatch batch = write.batch().logged();
    switch (result) {
      case ProduceResult.Acknowledged _ -> {
        conflicts.remove(write.sender());
        putBounded(nextSequences, write.sender(), batch.getEndSequence());
        callback.accept(result);
      }
      // The retry of a keyless record goes elsewhere, so the numbers here never agree again.
      case ProduceResult.ReusedSequence _, ProduceResult.AfterGap _, ProduceResult.OutcomeUnknown _
          when write.allowsDuplicates() ->
          sendBatch(write, batch.removeProducer(), sink, callback);
      case ProduceResult.ReusedSequence _ when !hasConflictTimedOut(write) ->
          callback.accept(new ProduceResult.Refused());
      default -> callback.accept(result);
    }
  }

  /** Starts the timeout if the conflict is new. */
  private boolean hasConflictTimedOut(Write write) {
    Conflict conflict = conflicts.get(write.sender());
    if (conflict == null || conflict.baseSequence() != write.getBaseSequence()) {
      conflict = new Conflict(write.getBaseSequence(), loop.getNanoTime());
      putBounded(conflicts, write.sender(), conflict);
    }
    return loop.getNanoTime() - conflict.startNanos() > RETRY_TIMEOUT.toNanos();
  }

  private static void sendBatch(
      Write write, ProducerBatch batch, BatchSink sink, Consumer<ProduceResult> callback) {
    var valid = new ValidBatch(batch, write.batch().decoded());
    sink.writeBatch(write.topic(), write.sender().partition(), valid, callback);
  }

  /** Starts {@code action} for all writes, and passes their results on in the same order. */
  private static void collectResults(
      List<Write> writes,
      BiConsumer<Write, Consumer<ProduceResult>> action,
      Consumer<List<ProduceResult>> onComplete) {
    var results = new TreeMap<Integer, ProduceResult>();
    for (int index = 0; index < writes.size(); index++) {
      int resultIndex = index;
      action.accept(
          writes.get(index),
          result -> {
            results.put(resultIndex, result);
            if (results.size() == writes.size()) {
              onComplete.accept(List.copyOf(results.values()));
            }
          });
    }
    if (writes.isEmpty()) {
      onComplete.accept(List.of());
    }
  }

  static <K, V> void putBounded(SequencedMap<K, V> map, K key, V value) {
    map.put(key, value);
    if (map.size() > MAX_SENDER_COUNT) {
      map.pollFirstEntry();
    }
  }
}

package dev.ebb.gateway.kafka;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.format.TaskSnapshot;
import dev.ebb.worker.input.ProducerTable;
import dev.ebb.worker.topic.BatchDecoder;
import dev.ebb.worker.topic.FetchResult;
import dev.ebb.worker.topic.ProduceResult;
import dev.ebb.worker.topic.ProducerBatch;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** An in-memory partition with the sequence rules of a worker. It belongs to one loop. */
final class FakePartition {
  final List<Message> messages = new ArrayList<>();
  final List<Runnable> watchers = new ArrayList<>();
  final List<Runnable> leadershipListeners = new ArrayList<>();
  final List<Runnable> withheldAcknowledgements = new ArrayList<>();
  final Queue<ProduceResult> replacementResults = new ArrayDeque<>();
  int leaderNode;
  int leaderEpoch;
  int startOffset;
  int gapEndOffset;
  int remainingRefusalCount;
  int readCount;
  boolean withholdsAcknowledgements;
  boolean isRecovering;
  boolean isRestored;
  int leaderLookupCount;
  Consumer<EventLoop> onRead = _ -> {};

  private final List<Long> senderIds = new CopyOnWriteArrayList<>();
  private final EventLoop loop;
  private final IntFunction<BatchDecoder> decoders;
  private final ProducerTable producers =
      new ProducerTable(TaskSnapshot.EMPTY, new FakeProducerArchive());
  private boolean isPaused;

  FakePartition(EventLoop loop, IntFunction<BatchDecoder> decoders) {
    this.decoders = decoders;
    this.loop = loop;
  }

  void pause() {
    isPaused = true;
    notifyWatchers();
  }

  void resumeOn(int node) {
    isPaused = false;
    leaderNode = node;
    leaderEpoch++;
    leadershipListeners.forEach(Runnable::run);
  }

  void append(List<Message> newMessages) {
    messages.addAll(newMessages);
    notifyWatchers();
  }

  void releaseAcknowledgements() {
    withholdsAcknowledgements = false;
    withheldAcknowledgements.forEach(Runnable::run);
    withheldAcknowledgements.clear();
  }

  List<Long> getSenderIds() {
    return senderIds;
  }

  void produce(int node, ProducerBatch batch, Consumer<ProduceResult> callback) {
    senderIds.add(batch.getSenderId());
    ProduceResult result = isServedBy(node) ? admitBatch(batch) : new ProduceResult.NotLeader();
    if (!(result instanceof ProduceResult.Acknowledged)) {
      callback.accept(result);
    } else if (withholdsAcknowledgements) {
      withheldAcknowledgements.add(
          () -> callback.accept(Objects.requireNonNullElse(replacementResults.poll(), result)));
    } else { // A batch that is logged just before a migration must be deduplicated after it.
      loop.schedule(
          Duration.ofMillis(2),
          () -> callback.accept(isServedBy(node) ? result : new ProduceResult.NotLeader()));
    }
  }

  FetchResult fetch(int node, long offset, int maxBytes) {
    readCount++;
    onRead.accept(loop);
    if (!isServedBy(node)) {
      return new FetchResult.NotLeader();
    }
    if (offset > messages.size()) {
      return new FetchResult.BeyondEnd();
    }
    int start = Math.max((int) offset, Math.max(startOffset, gapEndOffset));
    int end = start;
    for (int size = 0; end < messages.size() && size < maxBytes; end++) {
      Bytes value = messages.get(end).value();
      size += value == null ? 0 : value.length();
    }
    return new FetchResult.Records(
        start, List.copyOf(messages.subList(start, end)), startOffset, messages.size());
  }

  FetchResult findOffset(int node, long timestampMs) {
    int offset = startOffset;
    while (offset < messages.size() && messages.get(offset).timestampMs() < timestampMs) {
      offset++;
    }
    return isServedBy(node)
        ? new FetchResult.Records(offset, List.of(), startOffset, messages.size())
        : new FetchResult.NotLeader();
  }

  private ProduceResult admitBatch(ProducerBatch batch) {
    BatchDecoder decoder = decoders.apply(leaderNode);
    ProducerTable.Verdict verdict = producers.classify(batch, decoder);
    ProduceResult result = producers.createResult(batch, verdict);
    if (verdict == ProducerTable.Verdict.NEXT) {
      if (remainingRefusalCount-- > 0) {
        return new ProduceResult.Refused();
      }
      producers.advance(new Input.Produced(batch, 0));
      append(decoder.decodeBatch(batch.payload()));
    }
    return result;
  }

  private boolean isServedBy(int node) {
    return !isPaused && leaderNode == node;
  }

  private void notifyWatchers() {
    List<Runnable> notified = List.copyOf(watchers);
    watchers.clear();
    notified.forEach(Runnable::run);
  }
}

package dev.ebb.worker.task;

import dev.ebb.cluster.TaskId;
import dev.ebb.worker.topic.ProducerBatch;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The sequence numbers by which a task admits each input exactly once, and in order. */
final class InputPositions {
  /** Kafka clients keep at most this many batches of a partition in flight. */
  private static final int RECENT_BATCH_COUNT = 5;

  /** How an input relates to those admitted before. */
  enum Verdict {
    NEXT,
    DUPLICATE,
    AFTER_GAP,
    STALE_EPOCH
  }

  private final Map<Long, TaskSnapshot.ProducerPosition> producers = new LinkedHashMap<>();
  private final Object2LongLinkedOpenHashMap<TaskId> nextSequences =
      new Object2LongLinkedOpenHashMap<>();
  private long nextIngressOffset;

  InputPositions(TaskSnapshot snapshot) {
    nextIngressOffset = snapshot.nextIngressOffset();
    snapshot.producers().forEach(producer -> producers.put(producer.producerId(), producer));
    snapshot.sources().forEach(source -> nextSequences.put(source.source(), source.nextSequence()));
  }

  Verdict classify(Input.Slice slice) {
    long nextSequence = nextSequences.getLong(slice.source());
    if (slice.sequence() == nextSequence) {
      return Verdict.NEXT;
    }
    return slice.sequence() < nextSequence ? Verdict.DUPLICATE : Verdict.AFTER_GAP;
  }

  Verdict classify(ProducerBatch batch) {
    TaskSnapshot.ProducerPosition producer = producers.get(batch.producerId());
    if (producer == null || batch.producerEpoch() > producer.epoch()) {
      // Kafka accepts any first sequence, which reorders records if the true first was refused.
      return batch.baseSequence() == 0 ? Verdict.NEXT : Verdict.AFTER_GAP;
    }
    if (batch.producerEpoch() < producer.epoch()) {
      return Verdict.STALE_EPOCH;
    }
    int distanceBack = wrapSequence(producer.nextSequence() - batch.baseSequence());
    if (distanceBack == 0) {
      return Verdict.NEXT;
    }
    return distanceBack >= batch.recordCount() && distanceBack < Integer.MAX_VALUE / 2
        ? Verdict.DUPLICATE
        : Verdict.AFTER_GAP;
  }

  /** Counts {@code input} as admitted. */
  void advance(Input input) {
    switch (input) {
      case Input.Slice slice -> nextSequences.put(slice.source(), slice.sequence() + 1);
      case Input.Produced produced -> advance(produced.batch());
    }
  }

  /** Returns the offset of an admitted batch, or -1 if it is no longer among the recent ones. */
  long findOffset(ProducerBatch batch) {
    for (TaskSnapshot.BatchOffset recent : getRecentBatches(batch)) {
      if (recent.baseSequence() == batch.baseSequence()) {
        return recent.baseOffset();
      }
    }
    return -1;
  }

  long getNextIngressOffset() {
    return nextIngressOffset;
  }

  List<TaskSnapshot.ProducerPosition> listProducers() {
    return List.copyOf(producers.values());
  }

  List<TaskSnapshot.SourcePosition> listSources() {
    return nextSequences.object2LongEntrySet().stream()
        .map(entry -> new TaskSnapshot.SourcePosition(entry.getKey(), entry.getLongValue()))
        .toList();
  }

  private void advance(ProducerBatch batch) {
    var recentBatches = new ArrayList<>(getRecentBatches(batch));
    if (recentBatches.size() == RECENT_BATCH_COUNT) {
      recentBatches.removeFirst();
    }
    recentBatches.add(new TaskSnapshot.BatchOffset(batch.baseSequence(), nextIngressOffset));
    nextIngressOffset += batch.recordCount();
    producers.put(
        batch.producerId(),
        new TaskSnapshot.ProducerPosition(
            batch.producerId(),
            batch.producerEpoch(),
            wrapSequence(batch.baseSequence() + batch.recordCount()),
            recentBatches));
  }

  private List<TaskSnapshot.BatchOffset> getRecentBatches(ProducerBatch batch) {
    TaskSnapshot.ProducerPosition producer = producers.get(batch.producerId());
    return producer != null && producer.epoch() == batch.producerEpoch()
        ? producer.recentBatches()
        : List.of();
  }

  private static int wrapSequence(int sequence) {
    return sequence & Integer.MAX_VALUE;
  }
}

package dev.ebb.worker.task;

import dev.ebb.worker.topic.ProducerBatch;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The sequence numbers by which a task admits each producer batch exactly once, and in order. */
final class ProducerTable {
  /** Kafka clients keep five batches in flight on a connection, and more if the leader changes. */
  private static final int RECENT_BATCH_COUNT = 16;

  /** How an input relates to those admitted before. */
  enum Verdict {
    NEXT,
    /**
     * The next batch by its sequence, with records that were admitted before. When one batch times
     * out, the Java producer sends those behind it again under a new epoch, even if they are
     * stored.
     */
    RENUMBERED,
    DUPLICATE,
    AFTER_GAP,
    STALE_EPOCH
  }

  private final Map<Long, TaskSnapshot.ProducerPosition> producers = new LinkedHashMap<>();
  private long nextIngressOffset;

  ProducerTable(TaskSnapshot snapshot) {
    nextIngressOffset = snapshot.nextIngressOffset();
    snapshot.producers().forEach(producer -> producers.put(producer.producerId(), producer));
  }

  /** Starts a {@link Discontinuity}. */
  void skipAhead() {
    nextIngressOffset = Discontinuity.skipAhead(nextIngressOffset);
  }

  long getNextOffset() {
    return nextIngressOffset;
  }

  List<TaskSnapshot.ProducerPosition> listProducers() {
    return List.copyOf(producers.values());
  }

  Verdict classify(ProducerBatch batch) {
    TaskSnapshot.ProducerPosition producer = producers.get(batch.producerId());
    if (producer == null || batch.producerEpoch() > producer.epoch()) {
      // Kafka accepts any first sequence, which reorders records if the true first was refused.
      return batch.baseSequence() == 0 ? classifyNext(batch) : Verdict.AFTER_GAP;
    }
    if (batch.producerEpoch() < producer.epoch()) {
      return Verdict.STALE_EPOCH;
    }
    int distanceBack = wrapSequence(producer.nextSequence() - batch.baseSequence());
    if (distanceBack == 0) {
      return classifyNext(batch);
    }
    return distanceBack >= batch.recordCount() && distanceBack < Integer.MAX_VALUE / 2
        ? Verdict.DUPLICATE
        : Verdict.AFTER_GAP;
  }

  /** Returns the offset of an admitted batch, or -1 if it is no longer among the recent ones. */
  long findOffset(ProducerBatch batch) {
    for (TaskSnapshot.BatchOffset recent : getRecentBatches(batch)) {
      if (recent.epoch() == batch.producerEpoch()
          && recent.baseSequence() == batch.baseSequence()) {
        return recent.baseOffset();
      }
    }
    return -1;
  }

  private Verdict classifyNext(ProducerBatch batch) {
    return findOriginal(batch) == null ? Verdict.NEXT : Verdict.RENUMBERED;
  }

  /** Counts {@code input} as admitted. */
  void advance(Input.Produced input) {
    ProducerBatch batch = input.batch();
    var recentBatches = new ArrayList<>(getRecentBatches(batch));
    TaskSnapshot.BatchOffset original = findOriginal(batch);
    long baseOffset = nextIngressOffset;
    if (original != null) {
      recentBatches.remove(original);
      baseOffset = original.baseOffset();
    } else {
      // A producer sends its renumbered batches before any new one.
      recentBatches.removeIf(recent -> recent.epoch() < batch.producerEpoch());
      nextIngressOffset += batch.recordCount();
    }
    if (recentBatches.size() == RECENT_BATCH_COUNT) {
      recentBatches.removeFirst();
    }
    recentBatches.add(
        new TaskSnapshot.BatchOffset(
            batch.producerEpoch(), batch.baseSequence(), batch.fingerprint(), baseOffset));
    producers.put(
        batch.producerId(),
        new TaskSnapshot.ProducerPosition(
            batch.producerId(),
            batch.producerEpoch(),
            wrapSequence(batch.baseSequence() + batch.recordCount()),
            recentBatches));
  }

  /**
   * Returns the batch of an earlier epoch that has the same records. If several do, the producer
   * sends identical batches, and this one may be new, so it must not be dropped.
   */
  private TaskSnapshot.@Nullable BatchOffset findOriginal(ProducerBatch batch) {
    TaskSnapshot.BatchOffset original = null;
    for (TaskSnapshot.BatchOffset recent : getRecentBatches(batch)) {
      if (recent.epoch() < batch.producerEpoch() && recent.fingerprint() == batch.fingerprint()) {
        if (original != null) {
          return null;
        }
        original = recent;
      }
    }
    return original;
  }

  private List<TaskSnapshot.BatchOffset> getRecentBatches(ProducerBatch batch) {
    TaskSnapshot.ProducerPosition producer = producers.get(batch.producerId());
    return producer != null ? producer.recentBatches() : List.of();
  }

  private static int wrapSequence(int sequence) {
    return sequence & Integer.MAX_VALUE;
  }
}

package dev.ebb.runtime.operator;

import dev.ebb.api.Message;
import dev.ebb.api.Stage;
import dev.ebb.api.codec.Codec;
import dev.ebb.cluster.io.VersionedCodec;
import dev.ebb.runtime.eventtime.BatchSender;
import dev.ebb.runtime.eventtime.IngressStall;
import dev.ebb.runtime.eventtime.SendTime;
import dev.ebb.runtime.eventtime.SendTimeEstimator;
import dev.ebb.runtime.graph.Edge;
import dev.ebb.runtime.keyed.TaskValue;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/**
 * The {@link SendTime} of a task's current batch, for the stages that compare send times. Batches
 * end wherever it changes, so that no record needs one of its own. Handoffs pass it on.
 */
final class SendTimes {
  static final String TABLE_NAME = "timestamp-clocks";

  private static final Codec<SendTimeEstimator.State> CODEC =
      new VersionedCodec<>("a partition's timestamp clocks", 1, SendTimeEstimator.State.class);

  /** The times of a batch differ by at most the shortest compared period divided by this. */
  private static final int STEPS_PER_PERIOD = 100;

  private record Partition(
      TaskValue<SendTimeEstimator.State> stored, SendTimeEstimator estimator) {}

  private final ChainContext chain;

  // Both are 0 if no stage compares send times.
  private final long minPeriodMs;
  private final long maxPeriodMs;

  /** Null unless the task is a partition whose records can reach such a stage. */
  private @Nullable Partition partition;

  private @Nullable SendTime batchTime;
  private boolean isFiringTimers;

  SendTimes(ChainContext chain) {
    this.chain = chain;
    LongSummaryStatistics periodsMs =
        chain.topology.graph().getStages().stream()
            .mapToLong(Stage::getComparedPeriodMs)
            .filter(periodMs -> periodMs > 0)
            .summaryStatistics();
    minPeriodMs = periodsMs.getCount() == 0 ? 0 : periodsMs.getMin();
    maxPeriodMs = periodsMs.getCount() == 0 ? 0 : periodsMs.getMax();
  }

  /** Returns whether a stage of the pipeline compares send times. */
  boolean isActive() {
    return minPeriodMs > 0;
  }

  boolean isReadBy(Stage stage) {
    return isActive() && stage.getComparedPeriodMs() > 0;
  }

  boolean isCarriedBy(Edge edge) {
    return isActive() && chain.topology.graph().carriesSendTimes(edge);
  }

  void loadState() {
    partition = null;
    if (chain.topology.graph().listEdgesFrom(chain.task.chain()).stream()
        .anyMatch(edge -> isOrigin(edge.upstream()) && isCarriedBy(edge))) {
      var stored = new TaskValue<>(chain.state, TABLE_NAME, CODEC, SendTimeEstimator.State.INITIAL);
      partition =
          new Partition(stored, new SendTimeEstimator(stored.get(), minPeriodMs, maxPeriodMs));
    }
  }

  void applyStall(IngressStall stall) {
    if (partition != null) {
      partition.estimator.applyStall(stall);
    }
  }

  void finishBlock() {
    if (partition != null) {
      partition.stored.set(partition.estimator.takeSnapshot(chain.timeMs));
    }
  }

  /** Returns how many of a sender's {@code messages} can form its next batch. */
  int countSimultaneous(BatchSender sender, List<Message> messages) {
    if (partition == null || messages.isEmpty()) {
      return messages.size();
    }
    long firstMs = messages.getFirst().timestampMs();
    if (!partition.estimator.mayBeHeldBack(sender, firstMs, chain.timeMs)) {
      return messages.size();
    }
    int count = 1;
    while (count < messages.size()
        && Math.abs((double) messages.get(count).timestampMs() - firstMs) <= getStepMs()) {
      count++;
    }
    return count;
  }

  /** Returns whether a handoff with {@code time} can join those of the current batch. */
  boolean isSimultaneous(SendTime time) {
    return batchTime != null && time.isCloseTo(batchTime, getStepMs());
  }

  void addHandoff(SendTime time) {
    if (batchTime == null) {
      batchTime = time;
    }
  }

  /** Call it before each attempt to drain a batch. A replay has only the batch's sender. */
  void beginBatch() {
    if (batchTime == null && partition != null && chain.sender != null) {
      batchTime = partition.estimator.addBatch(chain.sender, chain.timeMs);
    }
  }

  SendTime getTime() {
    return isFiringTimers || batchTime == null ? SendTime.ofArrival(chain.timeMs) : batchTime;
  }

  /** The further records of the batch are the outputs of timers. */
  void finishInputs() {
    isFiringTimers = true;
  }

  void finishBatch() {
    batchTime = null;
    isFiringTimers = false;
  }

  /** The edges that carry send times start at a topic, or at its last event-time stage. */
  private static boolean isOrigin(Stage stage) {
    return stage.isTopic() || stage.operation() instanceof Stage.EventTime;
  }

  private long getStepMs() {
    return minPeriodMs / STEPS_PER_PERIOD;
  }
}

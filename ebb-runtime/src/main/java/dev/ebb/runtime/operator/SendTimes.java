package dev.ebb.runtime.operator;

import dev.ebb.api.Message;
import dev.ebb.api.Stage;
import dev.ebb.api.compat.ReplayRules;
import dev.ebb.runtime.eventtime.BatchSender;
import dev.ebb.runtime.eventtime.SendTime;
import dev.ebb.runtime.eventtime.SourceReport;
import dev.ebb.runtime.graph.Edge;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The send time of a task's current batch, for the stages that compare send times. It is the task's
 * time unless the cluster has held the records back. Their batches then end wherever the time
 * changes, so that no record needs one of its own. Handoffs pass it on.
 */
final class SendTimes {
  /** The send times of a batch differ by at most the shortest compared period divided by this. */
  private static final int STEPS_PER_PERIOD = 100;

  /** Precedes every time, and is no result of {@link #findMinTimestampMs}. */
  private static final long UNCOMPUTED = 0;

  private final ChainContext chain;

  /** 0 if no stage compares send times. */
  private final long minPeriodMs;

  private List<PartitionSource> partitionSources = List.of();
  private @Nullable SendTime batchTime;
  private boolean isFiringTimers;

  SendTimes(ChainContext chain) {
    this.chain = chain;
    minPeriodMs =
        chain.topology.graph().getStages().stream()
            .mapToLong(Stage::getComparedPeriodMs)
            .filter(periodMs -> periodMs > 0)
            .min()
            .orElse(0);
  }

  void setPartitionSources(List<PartitionSource> sources) {
    partitionSources = sources;
  }

  /** Returns whether the current block tracks send times. */
  boolean isActive() {
    return minPeriodMs > 0 && !chain.follows(ReplayRules.DEDUPLICATION_BY_TASK_TIME);
  }

  boolean isReadBy(Stage stage) {
    return isActive() && stage.getComparedPeriodMs() > 0;
  }

  boolean isCarriedBy(Edge edge) {
    return isActive() && chain.topology.graph().carriesSendTimes(edge);
  }

  /**
   * Returns how many of a sender's non-empty {@code messages} can form its next batch, whose time
   * is that of its latest timestamp. Timestamps that are out of order end a batch only from half a
   * period on, which keeps those batches large, and their duplicates within the period.
   */
  int countSimultaneous(BatchSender sender, List<Message> messages) {
    long minTimestampMs = UNCOMPUTED;
    long earliestMs = Long.MAX_VALUE;
    long firstKnownMs = Long.MAX_VALUE;
    for (int index = 0; index < messages.size(); index++) {
      long timeMs = messages.get(index).timestampMs();
      if (SendTime.isCurrent(timeMs, chain.timeMs)) {
        timeMs = chain.timeMs;
      } else if (minTimestampMs == UNCOMPUTED) {
        minTimestampMs = findMinTimestampMs(sender);
      }
      earliestMs = Math.min(earliestMs, timeMs);
      if (firstKnownMs == Long.MAX_VALUE && timeMs >= minTimestampMs) {
        firstKnownMs = timeMs;
      }
      if (firstKnownMs != Long.MAX_VALUE
          && (timeMs - firstKnownMs > minPeriodMs / STEPS_PER_PERIOD
              || earliestMs < firstKnownMs - minPeriodMs / 2)) {
        return index;
      }
    }
    return messages.size();
  }

  /** Returns whether a handoff with {@code time} can join those of the current batch. */
  boolean isSimultaneous(SendTime time) {
    return batchTime != null
        && time.isKnown() == batchTime.isKnown()
        && Math.abs(time.roundToTaskTime(chain.timeMs).timeMs() - batchTime.timeMs())
            <= minPeriodMs / STEPS_PER_PERIOD;
  }

  SendTime getTime() {
    if (isFiringTimers) {
      return new SendTime(chain.timerClockMs, /* isKnown= */ true);
    }
    if (batchTime == null) {
      batchTime = findSendTime(chain.sender);
    }
    return batchTime;
  }

  void addHandoff(SendTime time) {
    if (batchTime == null) {
      batchTime = time.roundToTaskTime(chain.timeMs);
    }
  }

  /** The further records of the batch are the outputs of timers. */
  void finishInputs() {
    isFiringTimers = true;
  }

  void finishBatch() {
    batchTime = null;
    isFiringTimers = false;
  }

  /** Returns the earliest timestamp of {@code sender} that can be a send time. */
  private long findMinTimestampMs(BatchSender sender) {
    long startMs =
        switch (sender) {
          case SourceReport source -> Math.min(chain.timeMs, source.caughtUpTimeMs());
          case BatchSender.Producer producer ->
              partitionSources.stream()
                  .mapToLong(source -> source.findBacklogStartMs(producer.id()))
                  .reduce(chain.timeMs, Math::min);
        };
    return Math.max(1, startMs - SendTime.MAX_CLOCK_ERROR_MS);
  }

  private SendTime findSendTime(@Nullable BatchSender sender) {
    boolean isKnown =
        sender != null
            && (SendTime.isCurrent(sender.getTimestampMs(), chain.timeMs)
                || sender.getTimestampMs() >= findMinTimestampMs(sender));
    return new SendTime(sender != null && isKnown ? sender.getTimestampMs() : chain.timeMs, isKnown)
        .roundToTaskTime(chain.timeMs);
  }
}

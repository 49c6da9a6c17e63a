package dev.ebb.runtime.eventtime;

import dev.ebb.api.EventTimeSettings;
import dev.ebb.cluster.control.TaskProgress;
import dev.ebb.runtime.watermark.MergedWatermark;
import dev.ebb.runtime.watermark.Watermark;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Derives one partition's watermark. For its ordinary producers, that is their latest event time,
 * unless a {@link ProducerTracker} or {@link OldShardClocks} expect earlier ones. It can thus go
 * back. The watermarks of its connectors' sources are merged with that one.
 */
public final class PartitionWatermark {
  private final EventTimeSettings settings;
  private final long idleTimeoutMs;
  private final long maxLagMs;
  private final ProducerTracker producers;
  private final OldShardClocks oldShardClocks;
  private final FastClocks fastClocks;
  private PartitionClock clock;
  private long activityMs;
  private Map<Long, EventClock> clocksBySource;
  private MergedWatermark merged;
  private long skippedSinceMs;
  private long resumedMs;
  private boolean hasStarted;
  private ArrivalLag lag;

  public PartitionWatermark(EventTimeSettings settings, PartitionProgress progress, long nowMs) {
    this.settings = settings;
    idleTimeoutMs = settings.idleTimeout().toMillis();
    maxLagMs = settings.getMaxLag().toMillis();
    producers =
        new ProducerTracker(
            settings, /* expectsUnknownProducers= */ false, progress.producers(), nowMs);
    oldShardClocks = new OldShardClocks(settings, progress.oldShardClocks());
    fastClocks = new FastClocks(settings, progress.leadsBySender());
    clock = progress.clock();
    activityMs = progress.activityMs();
    clocksBySource = progress.clocksBySource();
    merged = progress.merged();
    skippedSinceMs = progress.skippedSinceMs();
    resumedMs = progress.resumedMs();
    hasStarted = progress.hasStarted();
    lag = progress.lag();
  }

  /** Call it at the end of each block. */
  public PartitionProgress takeSnapshot() {
    ProducerTracker.State producerState = producers.takeSnapshot();
    return new PartitionProgress(
        clock,
        producerState,
        activityMs,
        oldShardClocks.takeSnapshot(),
        clocksBySource,
        merged,
        skippedSinceMs,
        resumedMs,
        hasStarted,
        fastClocks.takeSnapshot(
            id -> producerState.clocksById().containsKey(id) || clocksBySource.containsKey(id)),
        lag);
  }

  /** Returns 0 for a partition with only connectors, which no other partition can block. */
  public long getSkippedSinceMs() {
    return hasProducers() ? skippedSinceMs : 0;
  }

  public long getResumedMs() {
    return resumedMs;
  }

  public long getLagMs() {
    return lag.lagMs();
  }

  public boolean hasStarted() {
    return hasStarted || settings.isInputOptional();
  }

  /** Returns null unless the partition waits for producers after a stall. */
  public TaskProgress.@Nullable Recovery describeRecovery(long nowMs) {
    return hasProducers() ? producers.describeRecovery(nowMs) : null;
  }

  /** Call it first in a block with the time {@code nowMs}. */
  public void applyStall(IngressStall stall, long nowMs) {
    producers.advanceTime(nowMs);
    producers.applyStall(stall, getEventTimeMs());
    clock =
        clock.applyStall(stall.durationMs(), /* hasBlockedProducer= */ true, idleTimeoutMs, nowMs);
  }

  public Watermark applyUpdate(PartitionUpdate update) {
    long nowMs = update.nowMs();
    producers.advanceTime(nowMs);
    hasStarted |= update.sender() != null || !update.times().isEmpty();
    if (!update.times().isEmpty()) {
      limitTimes(update);
      measureLag(update.times(), nowMs);
    }
    if (!update.times().isEmpty() && !(update.sender() instanceof SourceReport)) {
      addProducerBatch(update);
    }
    clock = clock.advanceTime(settings, nowMs);
    oldShardClocks.removeIdleClocks(producers.getAvailableMs());
    Watermark producerWatermark = createProducerWatermark();
    if (!producerWatermark.isIdle() && !producerWatermark.isSkewed()) {
      skippedSinceMs = 0;
    } else if (skippedSinceMs == 0) {
      skippedSinceMs = nowMs;
    }
    SourceClocks sources = SourceClocks.applyUpdate(clocksBySource, update, settings, maxLagMs);
    clocksBySource = sources.clocksById();
    boolean wasIdle = merged.current().isIdle();
    merged = mergeWatermarks(producerWatermark, sources.watermarks(), nowMs);
    if (wasIdle && !merged.current().isIdle()) {
      resumedMs = nowMs;
    }
    return merged.current();
  }

  /** Returns a task time before which only an input can change the watermark. */
  public long getUpdateTimeMs() {
    long deadlineMs =
        Math.min(
            isIdle() ? Long.MAX_VALUE : activityMs + idleTimeoutMs,
            oldShardClocks.findNextDeadlineMs());
    return Math.min(
        Math.min(producers.toTaskTimeMs(deadlineMs), producers.getUpdateTimeMs(getEventTimeMs())),
        Math.min(clock.getUpdateTimeMs(), merged.getUpdateTimeMs()));
  }

  private void limitTimes(PartitionUpdate update) {
    if (update.sender() instanceof BatchSender.Producer batch) {
      fastClocks.limitProducerTimes(
          batch, update.times(), producers.isAwaited(batch.id()), update.nowMs());
    }
    for (SourceTable.Entry source : update.sources()) {
      if (update.sender() instanceof SourceReport batch && batch.id() == source.report().id()) {
        fastClocks.limitSourceTimes(batch, update.times(), source.caughtUpTimeMs(), update.nowMs());
      }
    }
  }

  /** Times behind the watermark are late in any case, and say nothing about the next batches. */
  private void measureLag(BatchTimes times, long nowMs) {
    long watermarkMs = merged.current().timeMs();
    if (times.getLatestMs() >= watermarkMs) {
      long earliestMs = Math.max(times.getEarliestMs(), watermarkMs);
      lag = lag.addBatch(earliestMs, producers, settings, nowMs);
    }
  }

  private void addProducerBatch(PartitionUpdate update) {
    BatchTimes times = update.times();
    long availableMs = producers.getAvailableMs();
    boolean isActive = oldShardClocks.addBatch(times.getTimesMs(), getEventTimeMs(), availableMs);
    if (clock.clock().isPlausible(times, maxLagMs, update.nowMs())) {
      clock = clock.addBatch(times.getTimesMs(), isIdle(), settings, update.nowMs());
      isActive = true;
    }
    if (update.sender() instanceof BatchSender.Producer producer) {
      producers.recordPath(producer);
      isActive |= producers.addBatch(producer.id(), times.getLatestMs(), getEventTimeMs());
    }
    if (isActive) {
      activityMs = availableMs;
    }
  }

  private Watermark createProducerWatermark() {
    Hold hold = producers.getHold().mergeHold(producers.getForwarderHold());
    long timeMs =
        Math.min(
            getEventTimeMs(), Math.min(hold.eventTimeMs(), oldShardClocks.getEarliestTimeMs()));
    return clock
        .clock()
        .toWatermark(settings, isIdle(), hold.sendTimeMs())
        .withTime(Math.max(0, timeMs - settings.maxDisorder().toMillis()));
  }

  private MergedWatermark mergeWatermarks(
      Watermark producerWatermark, List<Watermark> sourceWatermarks, long nowMs) {
    if (sourceWatermarks.isEmpty()) {
      return new MergedWatermark(producerWatermark, /* holdEndMs= */ 0);
    }
    var inputs = new ArrayList<Watermark>();
    for (Watermark source : sourceWatermarks) {
      inputs.add(
          source.limitConfirmedTime(SourceTable.toConfirmedTimeMs(source.confirmedTimeMs())));
    }
    if (hasProducers()) {
      inputs.add(producerWatermark);
    }
    return merged.mergeInputs(inputs, new MergedWatermark.Limits(idleTimeoutMs, maxLagMs), nowMs);
  }

  private boolean hasProducers() {
    return clocksBySource.isEmpty() || clock.clock().hasRecords();
  }

  private boolean isIdle() {
    return producers.getAvailableMs() - activityMs >= idleTimeoutMs;
  }

  private long getEventTimeMs() {
    return clock.clock().maxEventTimeMs();
  }
}

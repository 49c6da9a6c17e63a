package dev.ebb.runtime.eventtime.compat;

import dev.ebb.api.EventTimeSettings;
import dev.ebb.api.compat.ReplayRules;
import dev.ebb.runtime.eventtime.ArrivalLag;
import dev.ebb.runtime.eventtime.BatchTimes;
import dev.ebb.runtime.eventtime.EventClock;
import dev.ebb.runtime.eventtime.OldShardClocks;
import dev.ebb.runtime.eventtime.PartitionClock;
import dev.ebb.runtime.eventtime.PartitionProgress;
import dev.ebb.runtime.eventtime.PartitionUpdate;
import dev.ebb.runtime.eventtime.ProducerTracker;
import dev.ebb.runtime.eventtime.SourceClocks;
import dev.ebb.runtime.watermark.EventTimeCodec;
import dev.ebb.runtime.watermark.MergedWatermark;
import dev.ebb.runtime.watermark.Watermark;
import dev.ebb.runtime.watermark.compat.LegacyMergedWatermark;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Map;
import java.util.TreeMap;

/**
 * A partition's watermark as earlier releases stored and derived it: all ordinary producers shared
 * one clock, and a timeout decided that they were idle.
 *
 * @param disconnectTimeMs 0 unless producers may still be reconnecting
 */
public record LegacyPartitionProgress(
    PartitionClock producers,
    IdleTimer idleTimer,
    Map<Long, EventClock> clocksBySource,
    LegacyMergedWatermark merged,
    InheritedTime inherited,
    long disconnectTimeMs) {
  public static final LegacyPartitionProgress INITIAL =
      Version1.create(EventClock.createEmpty(0), IdleTimer.UNSTARTED).upgrade();
  public static final EventTimeCodec<LegacyPartitionProgress> CODEC =
      EventTimeCodec.of(Version1.class, Version0.class, Version0::upgrade)
          .addVersion(LegacyPartitionProgress.class, Version1::upgrade);

  private static final long MIN_RECONNECT_TIMEOUT_MS = 12_000;
  private static final long MAX_RECONNECT_TIMEOUT_MS = 60_000;

  private record Version1(
      EventClock producers,
      IdleTimer idleTimer,
      Map<Long, EventClock> clocksBySource,
      LegacyMergedWatermark merged) {
    static Version1 create(EventClock producers, IdleTimer idleTimer) {
      return new Version1(producers, idleTimer, Map.of(), LegacyMergedWatermark.INITIAL);
    }

    LegacyPartitionProgress upgrade() {
      return new LegacyPartitionProgress(
          PartitionClock.of(producers), idleTimer, clocksBySource, merged, InheritedTime.NONE, 0);
    }
  }

  private record Version0(long maxEventTimeMs, IdleTimer idleTimer) {
    Version1 upgrade() {
      return Version1.create(
          EventClock.restore(maxEventTimeMs, idleTimer.lastStepTimeMs()), idleTimer);
    }
  }

  /** A partition that has turned idle counts as started, so its windows keep closing. */
  public PartitionProgress upgrade() {
    var oldShardClocks = new TreeMap<Long, OldShardClocks.Clock>();
    inherited
        .lagging()
        .inputs()
        .forEach(
            input ->
                oldShardClocks.put(
                    input.timeMs(),
                    new OldShardClocks.Clock(-input.idleTimer().idleMs(), input.isAwaited())));
    PartitionClock clock = producers;
    if (inherited.latestMs() > producers.getLatestTimeMs()) {
      oldShardClocks.put(
          producers.clock().maxEventTimeMs(),
          new OldShardClocks.Clock(-idleTimer.idleMs(), /* isAwaited= */ true));
      clock =
          PartitionClock.of(
              EventClock.restore(inherited.latestMs(), producers.clock().activityTimeMs()));
    }
    return new PartitionProgress(
        clock,
        ProducerTracker.State.INITIAL,
        -idleTimer.idleMs(),
        oldShardClocks,
        clocksBySource,
        merged.upgrade(),
        /* skippedSinceMs= */ merged.current().isIdle() ? idleTimer.lastStepTimeMs() : 0,
        /* resumedMs= */ 0,
        clock.clock().hasRecords() || !clocksBySource.isEmpty() || merged.current().isIdle(),
        /* leadsBySender= */ Map.of(),
        ArrivalLag.UNKNOWN);
  }

  public LegacyPartitionProgress applyStall(Stall stall, EventTimeSettings settings, long nowMs) {
    long idleTimeoutMs = settings.idleTimeout().toMillis();
    return new LegacyPartitionProgress(
        producers.applyStall(stall.durationMs(), stall.restartsIdleTime(), idleTimeoutMs, nowMs),
        idleTimer.applyStall(stall, idleTimeoutMs, nowMs),
        clocksBySource,
        merged.applyStall(stall.durationMs(), createLimits(settings), nowMs),
        inherited.withLagging(
            inherited
                .lagging()
                .updateTimers(
                    timer -> timer.applyStall(stall, idleTimeoutMs, nowMs), idleTimeoutMs)),
        stall.hasLostConnections() && !idleTimer.equals(IdleTimer.UNSTARTED)
            ? nowMs
            : disconnectTimeMs);
  }

  /** Returns whether the partition has come closer to being idle, and must repeat its watermark. */
  public boolean hasTakenIdleStepSince(
      LegacyPartitionProgress previous, EventTimeSettings settings) {
    return idleTimer.idleMs() > previous.idleTimer.idleMs()
        && !idleTimer.hasExpired(settings.idleTimeout().toMillis());
  }

  public LegacyPartitionProgress applyUpdate(PartitionUpdate update, EventTimeSettings settings) {
    return updateProducers(update, settings).updateWatermark(update, settings);
  }

  private LegacyPartitionProgress updateProducers(
      PartitionUpdate update, EventTimeSettings settings) {
    long nowMs = update.nowMs();
    long idleTimeoutMs = settings.idleTimeout().toMillis();
    long maxLagMs = getMaxLagMs(settings);
    BatchTimes times = update.times();
    PartitionClock clock = producers;
    InheritedTime newInherited = inherited;
    IdleTimer newTimer = idleTimer.advanceTime(idleTimeoutMs, nowMs);
    if (update.sender() == null && clock.clock().isPlausible(times, maxLagMs, nowMs)) {
      boolean wasIdle = idleTimer.hasExpired(idleTimeoutMs);
      clock =
          ReplayRules.UNTRACKED_PRODUCER_SKEW.isActive()
              ? PartitionClock.of(
                  clock.clock().addEventTime(times.getLatestMs(), wasIdle, maxLagMs, nowMs))
              : clock.addBatch(times.getTimesMs(), wasIdle, settings, nowMs);
      newTimer = IdleTimer.start(nowMs);
      newInherited = inherited.releaseHold();
    }
    LaggingInputs lagging =
        inherited
            .lagging()
            .addBatch(
                update.sender() == null ? times.getTimesMs() : LongList.of(),
                settings.maxDisorder().toMillis(),
                nowMs)
            .updateTimers(timer -> timer.advanceTime(idleTimeoutMs, nowMs), idleTimeoutMs);
    return new LegacyPartitionProgress(
        clock.advanceTime(settings, nowMs),
        newTimer,
        clocksBySource,
        merged,
        newInherited.withLagging(lagging),
        nowMs < disconnectTimeMs + getReconnectTimeoutMs(settings) ? disconnectTimeMs : 0);
  }

  private LegacyPartitionProgress updateWatermark(
      PartitionUpdate update, EventTimeSettings settings) {
    long caughtUpTimeMs =
        disconnectTimeMs == 0
            ? Watermark.ALWAYS_CAUGHT_UP
            : Math.max(0, disconnectTimeMs - getReconnectTimeoutMs(settings));
    boolean isIdle = idleTimer.hasExpired(settings.idleTimeout().toMillis());
    Watermark producerWatermark =
        inherited.adjustWatermark(
            producers.clock().toWatermark(settings, isIdle, caughtUpTimeMs),
            settings.maxDisorder().toMillis());
    SourceClocks sources =
        SourceClocks.applyUpdate(clocksBySource, update, settings, getMaxLagMs(settings));
    var inputs = new ArrayList<>(sources.watermarks());
    if (producers.clock().hasRecords()) {
      inputs.add(producerWatermark);
    }
    return new LegacyPartitionProgress(
        producers,
        idleTimer,
        sources.clocksById(),
        sources.clocksById().isEmpty()
            ? new LegacyMergedWatermark(producerWatermark, 0)
            : merged.mergeInputs(inputs, createLimits(settings), update.nowMs()),
        inherited,
        disconnectTimeMs);
  }

  private static MergedWatermark.Limits createLimits(EventTimeSettings settings) {
    return new MergedWatermark.Limits(
        settings.idleTimeout().toMillis(), settings.getMaxLag().toMillis());
  }

  private static long getReconnectTimeoutMs(EventTimeSettings settings) {
    return Math.clamp(
        settings.idleTimeout().toMillis(), MIN_RECONNECT_TIMEOUT_MS, MAX_RECONNECT_TIMEOUT_MS);
  }

  private static long getMaxLagMs(EventTimeSettings settings) {
    return ReplayRules.UNLIMITED_SKEW.isActive() ? Long.MAX_VALUE : settings.getMaxLag().toMillis();
  }
}

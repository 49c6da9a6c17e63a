package dev.ebb.runtime.eventtime.compat;

import dev.ebb.runtime.eventtime.ArrivalLag;
import dev.ebb.runtime.eventtime.EventClock;
import dev.ebb.runtime.eventtime.OldShardClocks;
import dev.ebb.runtime.eventtime.PartitionClock;
import dev.ebb.runtime.eventtime.PartitionProgress;
import dev.ebb.runtime.eventtime.ProducerTracker;
import dev.ebb.runtime.watermark.EventTimeCodec;
import dev.ebb.runtime.watermark.compat.LegacyMergedWatermark;
import java.util.Map;
import java.util.TreeMap;

/**
 * A partition's watermark as earlier releases stored it: all ordinary producers shared one clock,
 * and a timeout decided that they were idle.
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
}

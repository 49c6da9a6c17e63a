package dev.ebb.runtime.eventtime;

import dev.ebb.api.EventTimeSettings;
import dev.ebb.api.compat.Revision;
import dev.ebb.api.compat.Since;
import dev.ebb.runtime.watermark.MergedWatermark;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The stored form of a {@link PartitionWatermark}.
 *
 * @param activityMs the available time of the producers' last plausible batch
 * @param oldShardClocks see {@link OldShardClocks}
 * @param skippedSinceMs the task time at which the producers turned idle or skewed, or 0
 * @param resumedMs the task time at which the partition last stopped being idle, or 0
 * @param hasStarted whether the partition has had a batch, a connector or an operator's command
 */
public record PartitionProgress(
    PartitionClock clock,
    ProducerTracker.State producers,
    long activityMs,
    Map<Long, OldShardClocks.Clock> oldShardClocks,
    Map<Long, EventClock> clocksBySource,
    MergedWatermark merged,
    long skippedSinceMs,
    long resumedMs,
    boolean hasStarted,
    @Since(Revision.V5) Map<Long, FastClocks.Lead> leadsBySender,
    @Since(Revision.V5) ArrivalLag lag) {
  public static final PartitionProgress INITIAL =
      new PartitionProgress(
          PartitionClock.of(EventClock.createEmpty(0)),
          ProducerTracker.State.INITIAL,
          /* activityMs= */ 0,
          /* oldShardClocks= */ Map.of(),
          /* clocksBySource= */ Map.of(),
          MergedWatermark.INITIAL,
          /* skippedSinceMs= */ 0,
          /* resumedMs= */ 0,
          /* hasStarted= */ false,
          /* leadsBySender= */ Map.of(),
          ArrivalLag.UNKNOWN);

  /**
   * Returns the progress of a new shard that takes keys from {@code predecessors}, and may take a
   * source from any of {@code all} old shards. It is the one heir of the {@code inherited} ones.
   */
  public static PartitionProgress mergeShards(
      List<PartitionProgress> predecessors,
      List<PartitionProgress> inherited,
      List<PartitionProgress> all,
      EventTimeSettings settings) {
    List<PartitionProgress> used =
        predecessors.stream().filter(old -> old.clock.clock().hasRecords()).toList();
    PartitionClock latest =
        used.stream()
            .map(PartitionProgress::clock)
            .max(Comparator.comparingLong(PartitionClock::getLatestTimeMs))
            .orElse(INITIAL.clock);
    long disorderMs = settings.maxDisorder().toMillis();
    long latestLagMs = latest.clock().advanceTimeMs() - latest.getLatestTimeMs();
    long earliestMs = latest.getLatestTimeMs();
    var oldShardClocks = new TreeMap<Long, OldShardClocks.Clock>();
    for (PartitionProgress old : used) {
      for (long timeMs : old.listAwaitedTimesMs(settings)) {
        earliestMs = Math.min(earliestMs, timeMs);
        long extraLagMs = old.clock.clock().activityTimeMs() - timeMs - latestLagMs;
        if (Math.min(extraLagMs, latest.getLatestTimeMs() - timeMs)
            > disorderMs + OldShardClocks.MIN_LAG_MS) {
          oldShardClocks.merge(
              timeMs,
              new OldShardClocks.Clock(0, inherited.contains(old)),
              (first, second) -> first.isAwaited() ? first : second);
        }
      }
    }
    var clocksBySource = new TreeMap<Long, EventClock>();
    all.forEach(old -> clocksBySource.putAll(old.clocksBySource));
    var leadsBySender = new TreeMap<Long, FastClocks.Lead>();
    all.forEach(old -> leadsBySender.putAll(old.leadsBySender));
    return new PartitionProgress(
        latest,
        ProducerTracker.State.mergeShards(
            all.stream().map(PartitionProgress::producers).toList(), earliestMs),
        /* activityMs= */ 0,
        oldShardClocks,
        clocksBySource,
        MergedWatermark.INITIAL,
        /* skippedSinceMs= */ 0,
        /* resumedMs= */ 0,
        all.stream().anyMatch(PartitionProgress::hasStarted),
        leadsBySender,
        used.stream()
            .map(PartitionProgress::lag)
            .max(Comparator.comparingLong(ArrivalLag::lagMs))
            .orElse(ArrivalLag.UNKNOWN));
  }

  /** Returns the event times of the producers' clocks for which the stages wait. */
  private List<Long> listAwaitedTimesMs(EventTimeSettings settings) {
    if (skippedSinceMs != 0) {
      return List.of();
    }
    var timesMs = new ArrayList<>(oldShardClocks.keySet());
    timesMs.add(clock.clock().maxEventTimeMs());
    if (clocksBySource.isEmpty()) {
      timesMs.add(merged.current().timeMs() + settings.maxDisorder().toMillis());
    }
    return timesMs;
  }
}

package dev.ebb.runtime.watermark;

import dev.ebb.api.compat.Revision;
import dev.ebb.api.compat.Since;
import java.util.List;
import java.util.TreeMap;

/**
 * The watermarks of a group of senders that a stage awaits or skips together.
 *
 * @param confirmedTimeMs the earliest {@link Watermark#confirmedTimeMs} in the group
 * @param skippedSinceMs when the last sender turned idle or skewed, or 0. Its producers may have
 *     been waiting for another partition, so a stage skips it only once all its inputs confirm this
 *     time.
 * @param resumedMs when the sender that has been active for longest left its last idle period: 0 if
 *     it had none, and the largest long if all are idle
 * @param hasStarted whether a sender has had a record or a connector, or was declared idle
 * @param followedMs the earliest {@link FollowedWatermark}, which is at least {@code earliestMs}
 * @param lagMs the highest age at which the records of the senders' topics have lately arrived, or
 *     {@link #CURRENT_LAG_MS}, or {@link #UNKNOWN_LAG_MS}
 */
public record WatermarkRange(
    long earliestMs,
    long latestMs,
    boolean isIdle,
    boolean isSkewed,
    long confirmedTimeMs,
    long skippedSinceMs,
    long resumedMs,
    boolean hasStarted,
    @Since(Revision.V5) long followedMs,
    @Since(Revision.V5) long lagMs) {
  /** No partition has measured a lag. */
  public static final long UNKNOWN_LAG_MS = 0;

  /** The records arrive within the maximum disorder. */
  public static final long CURRENT_LAG_MS = 1;

  /** The identity of {@link #mergeRange}. */
  static final WatermarkRange EMPTY =
      new WatermarkRange(
          Long.MAX_VALUE,
          0,
          /* isIdle= */ true,
          /* isSkewed= */ true,
          Long.MAX_VALUE,
          0,
          Long.MAX_VALUE,
          /* hasStarted= */ false,
          Long.MAX_VALUE,
          UNKNOWN_LAG_MS);

  /** Whether a skewed sender is skipped depends on its time, so only close ones share a range. */
  private static final long MAX_SKEWED_SPAN_MS = 60_000;

  private static final long IDLE_GROUP = -2;
  private static final long ACTIVE_GROUP = -1;

  public WatermarkRange {
    followedMs = Math.max(earliestMs, followedMs);
  }

  public static WatermarkRange of(Watermark watermark) {
    return of(watermark, /* skippedSinceMs= */ 0, /* resumedMs= */ 0, /* hasStarted= */ true);
  }

  public static WatermarkRange of(
      Watermark watermark, long skippedSinceMs, long resumedMs, boolean hasStarted) {
    return new WatermarkRange(
        watermark.timeMs(),
        watermark.timeMs(),
        watermark.isIdle(),
        watermark.isSkewed(),
        watermark.confirmedTimeMs(),
        skippedSinceMs,
        watermark.isIdle() ? Long.MAX_VALUE : resumedMs,
        hasStarted,
        watermark.timeMs(),
        UNKNOWN_LAG_MS);
  }

  public static WatermarkRange mergeAll(List<WatermarkRange> ranges) {
    WatermarkRange merged = EMPTY;
    for (WatermarkRange range : ranges) {
      merged = merged.mergeRange(range);
    }
    return merged;
  }

  /** Returns one range for each group in {@code ranges}, in a canonical order. */
  static List<WatermarkRange> mergeByGroup(List<WatermarkRange> ranges) {
    var rangesByGroup = new TreeMap<Long, WatermarkRange>();
    for (WatermarkRange range : ranges) {
      rangesByGroup.merge(range.getGroup(), range, WatermarkRange::mergeRange);
    }
    return List.copyOf(rangesByGroup.values());
  }

  /** Returns a range that a stage skips only if it would skip both. */
  WatermarkRange mergeRange(WatermarkRange other) {
    return new WatermarkRange(
        Math.min(earliestMs, other.earliestMs),
        Math.max(latestMs, other.latestMs),
        isIdle && other.isIdle,
        isSkewed && other.isSkewed,
        Math.min(confirmedTimeMs, other.confirmedTimeMs),
        Math.max(skippedSinceMs, other.skippedSinceMs),
        Math.min(resumedMs, other.resumedMs),
        hasStarted || other.hasStarted,
        Math.min(followedMs, other.followedMs),
        Math.max(lagMs, other.lagMs));
  }

  /**
   * Returns whether the senders were all idle, and one has resumed, since active {@code earlier}.
   */
  public boolean hasIdlePeriodSince(WatermarkRange earlier) {
    return !isIdle
        && resumedMs > earlier.resumedMs
        && resumedMs >= Math.max(skippedSinceMs, earlier.confirmedTimeMs);
  }

  public WatermarkRange withFollowedTime(long newFollowedMs, long newLagMs) {
    return new WatermarkRange(
        earliestMs,
        latestMs,
        isIdle,
        isSkewed,
        confirmedTimeMs,
        skippedSinceMs,
        resumedMs,
        hasStarted,
        newFollowedMs,
        newLagMs);
  }

  public WatermarkRange selectEarliest() {
    return new WatermarkRange(
        earliestMs,
        earliestMs,
        isIdle,
        isSkewed,
        confirmedTimeMs,
        skippedSinceMs,
        resumedMs,
        hasStarted,
        followedMs,
        lagMs);
  }

  public WatermarkRange markAwaited() {
    return new WatermarkRange(
        earliestMs,
        latestMs,
        /* isIdle= */ false,
        /* isSkewed= */ false,
        confirmedTimeMs,
        skippedSinceMs,
        resumedMs,
        hasStarted,
        followedMs,
        lagMs);
  }

  WatermarkRange removeConfirmation() {
    return new WatermarkRange(
        earliestMs,
        latestMs,
        isIdle,
        isSkewed,
        /* confirmedTimeMs= */ 0,
        skippedSinceMs,
        resumedMs,
        hasStarted,
        followedMs,
        lagMs);
  }

  private long getGroup() {
    if (isIdle) {
      return IDLE_GROUP;
    }
    return isSkewed ? earliestMs / MAX_SKEWED_SPAN_MS : ACTIVE_GROUP;
  }
}

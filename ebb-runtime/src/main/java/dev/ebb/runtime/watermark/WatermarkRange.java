package dev.ebb.runtime.watermark;

import java.util.List;
import java.util.TreeMap;

/**
 * The watermarks of a group of senders that a stage awaits or skips together.
 *
 * @param confirmedTimeMs the earliest {@link Watermark#confirmedTimeMs} in the group
 */
public record WatermarkRange(
    long earliestMs, long latestMs, boolean isIdle, boolean isSkewed, long confirmedTimeMs) {
  /** Whether a skewed sender is skipped depends on its time, so only close ones share a range. */
  private static final long MAX_SKEWED_SPAN_MS = 60_000;

  private static final long IDLE_GROUP = -2;
  private static final long ACTIVE_GROUP = -1;

  public static WatermarkRange of(Watermark watermark) {
    return new WatermarkRange(
        watermark.timeMs(),
        watermark.timeMs(),
        watermark.isIdle(),
        watermark.isSkewed(),
        watermark.confirmedTimeMs());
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
  public WatermarkRange mergeRange(WatermarkRange other) {
    return new WatermarkRange(
        Math.min(earliestMs, other.earliestMs),
        Math.max(latestMs, other.latestMs),
        isIdle && other.isIdle,
        isSkewed && other.isSkewed,
        Math.min(confirmedTimeMs, other.confirmedTimeMs));
  }

  WatermarkRange removeConfirmation() {
    return new WatermarkRange(earliestMs, latestMs, isIdle, isSkewed, /* confirmedTimeMs= */ 0);
  }

  private long getGroup() {
    if (isIdle) {
      return IDLE_GROUP;
    }
    return isSkewed ? earliestMs / MAX_SKEWED_SPAN_MS : ACTIVE_GROUP;
  }
}

package dev.ebb.runtime.watermark;

import java.util.List;

/**
 * The latest summary for one task, until a block takes it. Every block of a source task confirms a
 * later time. That alone counts as a change only while a task awaits it, so that an idle pipeline
 * stops running blocks.
 */
public final class WatermarkInbox {
  private WatermarkSummary latest = WatermarkSummary.EMPTY;
  private List<LinkWatermark> taken = List.of();
  private boolean hasChanged;
  private boolean hasNewEventTime;

  /** Takes the result of {@link WatermarkSummary#selectLinksTo}. */
  public void offerSummary(WatermarkSummary summary) {
    latest = summary;
    hasChanged = !summary.links().equals(taken);
    hasNewEventTime =
        hasChanged && !removeConfirmations(taken).containsAll(removeConfirmations(summary.links()));
  }

  /** Returns whether any task of the pipeline waits for a confirmation at {@code timeMs}. */
  public boolean isConfirmationAwaited(long timeMs) {
    return latest.awaitedTimeMs() <= timeMs;
  }

  public boolean hasWatermarks(long timeMs) {
    return hasNewEventTime || (hasChanged && isConfirmationAwaited(timeMs));
  }

  /**
   * Returns from when a block would take watermarks, or would confirm a time if it is a source's.
   */
  public long findDueTimeMs(boolean isSource) {
    if (hasNewEventTime) {
      return 0;
    }
    return hasChanged || isSource ? latest.awaitedTimeMs() : Long.MAX_VALUE;
  }

  /** Returns the watermarks for a block that opens at {@code timeMs}, which may be none. */
  public List<LinkWatermark> takeWatermarks(long timeMs) {
    if (!hasWatermarks(timeMs)) {
      return List.of();
    }
    taken = latest.links();
    hasChanged = false;
    hasNewEventTime = false;
    return taken;
  }

  private static List<LinkWatermark> removeConfirmations(List<LinkWatermark> links) {
    return links.stream().map(LinkWatermark::removeConfirmations).toList();
  }
}

package dev.ebb.runtime.watermark;

import java.util.List;

/**
 * The time up to which other topics may pass a stage whose own inputs are idle. It is not the
 * stage's watermark, which advances only to the timers that must fire first.
 *
 * @param merged the watermark of the stage's inputs and those topics
 * @param firingLimitMs the time through which the stage fires its timers
 * @param isPostponed whether records have already postponed the candidate of {@code merged}
 */
public record FollowedWatermark(MergedWatermark merged, long firingLimitMs, boolean isPostponed) {
  /** Returns the state of a stage that starts to follow from its watermark {@code own}. */
  public static FollowedWatermark of(Watermark own) {
    return new FollowedWatermark(
        new MergedWatermark(own, /* holdEndMs= */ 0),
        /* firingLimitMs= */ 0,
        /* isPostponed= */ false);
  }

  /**
   * Records precede the report that their partition has resumed, so their timers wait for a new
   * confirmation. A candidate waits only once, since an idle partition can keep getting the records
   * of wrong clocks.
   */
  public FollowedWatermark addRecords(long nowMs) {
    boolean postpones = merged.hasCandidate() && !isPostponed;
    return new FollowedWatermark(
        postpones
            ? new MergedWatermark(merged.current(), /* holdEndMs= */ 0, merged.candidateMs(), nowMs)
            : merged,
        /* firingLimitMs= */ 0,
        isPostponed || postpones);
  }

  /**
   * See {@link MergedWatermark#mergeRanges}. No timer fires if the stage's inputs would resume
   * behind the new time, by their {@linkplain WatermarkRange#lagMs lag} of {@code lagMs}.
   */
  public FollowedWatermark mergeRanges(
      List<WatermarkRange> inputs, long maxLagMs, long maxTimeMs, long lagMs, long nowMs) {
    var limits = new MergedWatermark.Limits(/* holdMs= */ 0, maxLagMs);
    MergedWatermark next = merged.mergeRanges(inputs, limits, maxTimeMs, nowMs);
    long timeMs = next.current().timeMs();
    long silenceEndMs = merged.hasCandidate() ? merged.candidateTimeMs() : nowMs;
    boolean resumesAfterTime =
        lagMs == WatermarkRange.CURRENT_LAG_MS
            || (lagMs != WatermarkRange.UNKNOWN_LAG_MS && timeMs <= silenceEndMs - lagMs);
    return new FollowedWatermark(
        next,
        timeMs > merged.current().timeMs() && resumesAfterTime ? timeMs : firingLimitMs,
        isPostponed && next.candidateTimeMs() == merged.candidateTimeMs());
  }
}

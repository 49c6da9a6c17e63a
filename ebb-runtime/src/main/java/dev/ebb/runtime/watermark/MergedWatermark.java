package dev.ebb.runtime.watermark;

import dev.ebb.api.Stage;
import java.util.List;

/**
 * The watermark of several inputs: the earliest of those that it waits for, or the latest if it
 * waits for none. It never goes back.
 *
 * <p>It skips an input that is idle, or that is skewed and far behind another. That input may have
 * resumed since its report, so an advance past it is only a candidate until the input has confirmed
 * the time of that advance. No timeout replaces the confirmation.
 *
 * @param holdEndMs 0 unless the watermark waits for idle inputs to resume
 * @param candidateMs the next watermark, or 0 if there is none
 * @param candidateTimeMs the task time that the skipped inputs must confirm for {@code candidateMs}
 */
public record MergedWatermark(
    Watermark current, long holdEndMs, long candidateMs, long candidateTimeMs) {
  public static final MergedWatermark INITIAL = new MergedWatermark(Watermark.INITIAL, 0);

  /**
   * The durations that the stages which track event time allow.
   *
   * @param holdMs the wait for the other inputs when the first resumes after all were idle; the
   *     first partition of a burst would otherwise make the records of the others late
   * @param maxLagMs how far a skewed input may be behind the latest one, and still be awaited
   */
  public record Limits(long holdMs, long maxLagMs) {
    public static Limits of(List<Stage> stages) {
      long holdMs = 0;
      long maxLagMs = 0;
      for (Stage stage : stages) {
        if (stage.operation() instanceof Stage.EventTime eventTime) {
          holdMs = Math.max(holdMs, eventTime.settings().idleTimeout().toMillis());
          maxLagMs = Math.max(maxLagMs, eventTime.settings().getMaxLag().toMillis());
        }
      }
      return new Limits(holdMs, maxLagMs);
    }
  }

  public MergedWatermark(Watermark current, long holdEndMs) {
    this(current, holdEndMs, 0, 0);
  }

  /** Returns a time before which only an input can change the watermark. */
  public long getUpdateTimeMs() {
    return holdEndMs == 0 ? Long.MAX_VALUE : holdEndMs;
  }

  public boolean isHolding() {
    return holdEndMs != 0;
  }

  public boolean hasCandidate() {
    return candidateMs > current.timeMs();
  }

  public MergedWatermark advanceTo(long minTimeMs) {
    return minTimeMs <= current.timeMs()
        ? this
        : create(current.withTime(minTimeMs), holdEndMs, candidateMs, candidateTimeMs);
  }

  /** Returns a state that passes no input for at least {@code holdMs}. */
  public MergedWatermark startHold(long holdMs, long nowMs) {
    return new MergedWatermark(current, Math.max(holdEndMs, nowMs + holdMs));
  }

  /** Returns the time that {@code inputs} reach once they have confirmed it and no hold remains. */
  public static long findTargetMs(List<WatermarkRange> inputs, long maxLagMs) {
    long latestMs = WatermarkRange.mergeAll(inputs).latestMs();
    return inputs.stream()
        .filter(input -> !isSkipped(input, latestMs, maxLagMs))
        .mapToLong(WatermarkRange::earliestMs)
        .reduce(latestMs, Math::min);
  }

  /** See {@link #mergeRanges}. */
  public MergedWatermark mergeInputs(List<Watermark> inputs, Limits limits, long nowMs) {
    return mergeRanges(
        inputs.stream().map(WatermarkRange::of).toList(), limits, Long.MAX_VALUE, nowMs);
  }

  /**
   * Returns the state after {@code inputs}, which does not advance beyond {@code maxTimeMs}.
   * Repeating the call changes nothing.
   */
  public MergedWatermark mergeRanges(
      List<WatermarkRange> inputs, Limits limits, long maxTimeMs, long nowMs) {
    WatermarkRange all = WatermarkRange.mergeAll(inputs);
    long latestMs = Math.max(current.timeMs(), all.latestMs());
    WatermarkRange awaited = WatermarkRange.EMPTY;
    WatermarkRange skipped = WatermarkRange.EMPTY;
    for (WatermarkRange input : inputs) {
      if (isSkipped(input, latestMs, limits.maxLagMs)) {
        skipped = skipped.mergeRange(input);
      } else {
        awaited = awaited.mergeRange(input);
      }
    }
    boolean isIdle = awaited.isIdle();
    long targetMs = Math.min(awaited.earliestMs(), Math.min(latestMs, maxTimeMs));
    // This advance passes no input, so it needs no confirmation.
    var reached =
        new Watermark(
            Math.max(current.timeMs(), Math.min(targetMs, skipped.earliestMs())),
            isIdle,
            !isIdle && awaited.isSkewed(),
            all.confirmedTimeMs());
    long newHoldEndMs = current.isIdle() ? nowMs + limits.holdMs : holdEndMs;
    if (!isIdle && nowMs < newHoldEndMs) {
      return create(reached, newHoldEndMs, targetMs, newHoldEndMs);
    }
    long confirmedTimeMs =
        all.confirmedTimeMs() < skipped.skippedSinceMs()
            ? Long.MIN_VALUE
            : skipped.confirmedTimeMs();
    if (confirmedTimeMs >= nowMs) {
      return new MergedWatermark(reached.withTime(Math.max(reached.timeMs(), targetMs)), 0);
    }
    if (candidateMs > reached.timeMs() && confirmedTimeMs < candidateTimeMs) {
      return new MergedWatermark(reached, 0, candidateMs, candidateTimeMs);
    }
    long adoptedMs = Math.max(reached.timeMs(), Math.min(candidateMs, targetMs));
    return create(reached.withTime(adoptedMs), 0, targetMs, nowMs);
  }

  private static boolean isSkipped(WatermarkRange input, long latestMs, long maxLagMs) {
    return input.isIdle() || (input.isSkewed() && latestMs - input.latestMs() > maxLagMs);
  }

  private static MergedWatermark create(
      Watermark current, long holdEndMs, long candidateMs, long candidateTimeMs) {
    return candidateMs > current.timeMs()
        ? new MergedWatermark(current, holdEndMs, candidateMs, candidateTimeMs)
        : new MergedWatermark(current, holdEndMs);
  }
}

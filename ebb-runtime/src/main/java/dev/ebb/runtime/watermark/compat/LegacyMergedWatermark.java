package dev.ebb.runtime.watermark.compat;

import dev.ebb.runtime.watermark.MergedWatermark;
import dev.ebb.runtime.watermark.MergedWatermark.Limits;
import dev.ebb.runtime.watermark.Watermark;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;

/**
 * The {@link MergedWatermark} of earlier releases, which needed a confirmation only from some
 * inputs.
 */
public record LegacyMergedWatermark(
    Watermark current, long holdEndMs, long candidateMs, long candidateTimeMs) {
  public static final LegacyMergedWatermark INITIAL =
      new LegacyMergedWatermark(BasicWatermark.INITIAL, 0);

  public LegacyMergedWatermark(Watermark current, long holdEndMs) {
    this(current, holdEndMs, 0, 0);
  }

  /** Returns the same progress. No input has confirmed any time under the current rules. */
  public MergedWatermark upgrade() {
    return new MergedWatermark(current.limitConfirmedTime(0), holdEndMs);
  }

  /** Returns a time before which only an input can change the watermark. */
  public long getUpdateTimeMs() {
    return holdEndMs == 0 ? Long.MAX_VALUE : holdEndMs;
  }

  public boolean isHolding() {
    return holdEndMs != 0;
  }

  /** Extends the wait for idle inputs, whose first records a stall may have delayed. */
  public LegacyMergedWatermark applyStall(long stallMs, Limits limits, long nowMs) {
    return isHolding()
        ? new LegacyMergedWatermark(current, Math.min(holdEndMs + stallMs, nowMs + limits.holdMs()))
        : this;
  }

  public LegacyMergedWatermark mergeInputs(List<Watermark> inputs, Limits limits, long nowMs) {
    long previousMs = current.timeMs();
    long latestMs = inputs.stream().mapToLong(Watermark::timeMs).reduce(previousMs, Math::max);
    var awaited = new ArrayList<Watermark>();
    var skipped = new ArrayList<Watermark>();
    for (Watermark input : inputs) {
      boolean hasWrongClock = input.isSkewed() && latestMs - input.timeMs() > limits.maxLagMs();
      (input.isIdle() || hasWrongClock ? skipped : awaited).add(input);
    }
    boolean isSkewed = !awaited.isEmpty() && awaited.stream().allMatch(Watermark::isSkewed);
    LongFunction<Watermark> createWatermark =
        timeMs ->
            new Watermark(
                Math.max(previousMs, timeMs),
                awaited.isEmpty(),
                isSkewed,
                getCaughtUpTimeMs(inputs));

    long newHoldEndMs = current.isIdle() ? nowMs + limits.holdMs() : holdEndMs;
    if (!awaited.isEmpty() && !skipped.isEmpty() && nowMs < newHoldEndMs) {
      return new LegacyMergedWatermark(createWatermark.apply(previousMs), newHoldEndMs);
    }
    long targetMs = awaited.stream().mapToLong(Watermark::timeMs).min().orElse(latestMs);
    long confirmedTimeMs = getCaughtUpTimeMs(skipped);
    if (confirmedTimeMs == Watermark.ALWAYS_CAUGHT_UP) {
      return new LegacyMergedWatermark(createWatermark.apply(targetMs), 0);
    }
    if (candidateMs > previousMs && confirmedTimeMs <= candidateTimeMs) {
      return new LegacyMergedWatermark(
          createWatermark.apply(previousMs), 0, candidateMs, candidateTimeMs);
    }
    return new LegacyMergedWatermark(
        createWatermark.apply(Math.min(candidateMs, targetMs)), 0, targetMs, nowMs);
  }

  private static long getCaughtUpTimeMs(List<Watermark> inputs) {
    return inputs.stream()
        .mapToLong(Watermark::confirmedTimeMs)
        .reduce(Watermark.ALWAYS_CAUGHT_UP, Math::min);
  }
}

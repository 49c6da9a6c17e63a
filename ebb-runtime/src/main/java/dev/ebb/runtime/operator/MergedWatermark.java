package dev.ebb.runtime.operator;

import dev.ebb.api.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;

/**
 * The watermark of several inputs: the earliest of those that it waits for, or the latest if it
 * waits for none. It never goes back.
 *
 * <p>It skips an input that is idle, or that is skewed and far behind another. A skipped input's
 * connector may have stopped since, so an advance is only a candidate until all skipped inputs have
 * caught up with the time of that advance. No timeout thus decides whether a connector is down. An
 * input whose task is down, or whose producers may be reconnecting, has not caught up either.
 *
 * @param holdEndMs 0 unless the watermark waits for idle inputs to resume
 * @param candidateMs the next watermark, if it is later than the current one
 * @param candidateTimeMs the task time at which the awaited inputs reached {@code candidateMs}
 */
record MergedWatermark(Watermark current, long holdEndMs, long candidateMs, long candidateTimeMs) {
  static final MergedWatermark INITIAL = new MergedWatermark(Watermark.INITIAL, 0);

  /**
   * The durations that a pipeline's event-time stages allow.
   *
   * @param holdMs the wait for the other inputs when the first resumes after all were idle; the
   *     first partition of a burst would otherwise make the records of the others late
   * @param maxLagMs how far a skewed input may be behind the latest one, and still be awaited
   */
  record Limits(long holdMs, long maxLagMs) {
    static Limits of(List<Stage> stages) {
      long holdMs = 0;
      long maxLagMs = 0;
      for (Stage stage : stages) {
        if (stage.operation() instanceof Stage.EventTime eventTime) {
          holdMs = Math.max(holdMs, eventTime.idleTimeout().toMillis());
          maxLagMs = Math.max(maxLagMs, eventTime.getMaxLag().toMillis());
        }
      }
      return new Limits(holdMs, maxLagMs);
    }
  }

  MergedWatermark(Watermark current, long holdEndMs) {
    this(current, holdEndMs, 0, 0);
  }

  /** Returns a time before which only an input can change the watermark. */
  long getUpdateTimeMs() {
    return holdEndMs == 0 ? Long.MAX_VALUE : holdEndMs;
  }

  boolean isHolding() {
    return holdEndMs != 0;
  }

  /** Extends the wait for idle inputs, whose first records {@code stall} may have delayed. */
  MergedWatermark applyStall(Stall stall, Limits limits, long nowMs) {
    return isHolding()
        ? new MergedWatermark(
            current, Math.min(holdEndMs + stall.durationMs(), nowMs + limits.holdMs))
        : this;
  }

  MergedWatermark mergeInputs(List<Watermark> inputs, Limits limits, long nowMs) {
    long previousMs = current.timeMs();
    long latestMs = inputs.stream().mapToLong(Watermark::timeMs).reduce(previousMs, Math::max);
    var awaited = new ArrayList<Watermark>();
    var skipped = new ArrayList<Watermark>();
    for (Watermark input : inputs) {
      boolean hasWrongClock = input.isSkewed() && latestMs - input.timeMs() > limits.maxLagMs;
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

    long newHoldEndMs = current.isIdle() ? nowMs + limits.holdMs : holdEndMs;
    if (!awaited.isEmpty() && !skipped.isEmpty() && nowMs < newHoldEndMs) {
      return new MergedWatermark(createWatermark.apply(previousMs), newHoldEndMs);
    }
    long targetMs = awaited.stream().mapToLong(Watermark::timeMs).min().orElse(latestMs);
    long confirmedTimeMs = getCaughtUpTimeMs(skipped);
    if (confirmedTimeMs == Watermark.ALWAYS_CAUGHT_UP) {
      return new MergedWatermark(createWatermark.apply(targetMs), 0);
    }
    if (candidateMs > previousMs && confirmedTimeMs <= candidateTimeMs) {
      return new MergedWatermark(
          createWatermark.apply(previousMs), 0, candidateMs, candidateTimeMs);
    }
    return new MergedWatermark(
        createWatermark.apply(Math.min(candidateMs, targetMs)), 0, targetMs, nowMs);
  }

  private static long getCaughtUpTimeMs(List<Watermark> inputs) {
    return inputs.stream()
        .mapToLong(Watermark::caughtUpTimeMs)
        .reduce(Watermark.ALWAYS_CAUGHT_UP, Math::min);
  }
}

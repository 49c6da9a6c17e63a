package dev.ebb.runtime.watermark;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MergedWatermarkTest {
  private static final long HOLD_MS = 50;
  private static final long MAX_LAG_MS = 300_000;
  private static final MergedWatermark.Limits LIMITS =
      new MergedWatermark.Limits(HOLD_MS, MAX_LAG_MS);

  private MergedWatermark merged = MergedWatermark.INITIAL;

  @Test
  void passesIdleInputOnlyOnceItHasConfirmedTheTimeOfTheAdvance() {
    long yearMs = Duration.ofDays(365).toMillis();

    assertThat(mergeAt(1000, createActive(500, 1000), createIdle(100, 999))).isEqualTo(100);
    assertThat(mergeAt(yearMs, createActive(900, yearMs), createIdle(100, 999))).isEqualTo(100);
    assertThat(mergeAt(yearMs, createActive(900, yearMs), createIdle(100, 1000))).isEqualTo(500);
    assertThat(mergeAt(yearMs, createActive(900, yearMs), createIdle(100, yearMs))).isEqualTo(900);
  }

  @Test
  void waitsForInputThatResumesBeforeItsConfirmation() {
    mergeAt(1000, createActive(500, 1000), createIdle(100, 999));

    assertThat(mergeAt(2000, createActive(900, 1900), createActive(200, 1900))).isEqualTo(200);
    assertThat(merged.hasCandidate()).isFalse();
  }

  @Test
  void endsHoldOnlyWithConfirmationOfItsEnd() {
    mergeAt(1000, createIdle(100, 1000), createIdle(100, 1000));
    WatermarkRange resumed = createActive(500, 2000);

    assertThat(mergeAt(2000, resumed, createIdle(100, 2000))).isEqualTo(100);
    assertThat(mergeAt(9000, resumed, createIdle(100, 2000 + HOLD_MS - 1))).isEqualTo(100);
    assertThat(mergeAt(9000, resumed, createIdle(100, 2000 + HOLD_MS))).isEqualTo(500);
  }

  @Test
  void waitsForInputThatTurnedIdleWhileAnotherWasHeldBack() {
    var idle =
        WatermarkRange.of(
            new Watermark(100, /* isIdle= */ true, /* isSkewed= */ false, 2000),
            /* skippedSinceMs= */ 1500,
            /* resumedMs= */ 0,
            /* hasStarted= */ true);

    assertThat(mergeAt(2000, createActive(500, 1499), idle)).isEqualTo(100);
    assertThat(mergeAt(2000, createActive(500, 1500), idle)).isEqualTo(500);
  }

  @Test
  void skipsWrongClockButNotBacklogAmongSkewedInputsOfOneLink() {
    List<WatermarkRange> ranges =
        Stream.of(0L, 10 * MAX_LAG_MS, 11 * MAX_LAG_MS)
            .map(timeMs -> new Watermark(timeMs, /* isIdle= */ false, /* isSkewed= */ true, 1000))
            .map(WatermarkRange::of)
            .toList();

    merged = merged.mergeRanges(WatermarkRange.mergeByGroup(ranges), LIMITS, Long.MAX_VALUE, 1000);

    assertThat(merged.current().timeMs()).isEqualTo(10 * MAX_LAG_MS);
  }

  /** A replay may merge more often than the first run, and a summary replaces its senders. */
  @Test
  void givesSameResultForRepeatedMergeAndForGroupedInputs() {
    var random = new Random(1);
    for (long timeMs = 1000; timeMs < 100_000; timeMs += 20) {
      long nowMs = timeMs;
      List<WatermarkRange> inputs =
          Stream.generate(() -> createRandomRange(random, nowMs)).limit(4).toList();
      MergedWatermark grouped =
          merged.mergeRanges(WatermarkRange.mergeByGroup(inputs), LIMITS, Long.MAX_VALUE, nowMs);
      long previousMs = merged.current().timeMs();

      merged = merged.mergeRanges(inputs, LIMITS, Long.MAX_VALUE, nowMs);

      assertThat(merged)
          .isEqualTo(grouped)
          .isEqualTo(merged.mergeRanges(inputs, LIMITS, Long.MAX_VALUE, nowMs));
      assertThat(merged.current().timeMs()).isGreaterThanOrEqualTo(previousMs);
    }
  }

  private long mergeAt(long nowMs, WatermarkRange... inputs) {
    merged = merged.mergeRanges(List.of(inputs), LIMITS, Long.MAX_VALUE, nowMs);
    return merged.current().timeMs();
  }

  private static WatermarkRange createRandomRange(Random random, long nowMs) {
    long timeMs = nowMs - random.nextInt(100);
    long confirmedTimeMs = nowMs - random.nextInt(-10, 40);
    return random.nextBoolean()
        ? createActive(timeMs, confirmedTimeMs)
        : createIdle(timeMs, confirmedTimeMs);
  }

  private static WatermarkRange createActive(long timeMs, long confirmedTimeMs) {
    return WatermarkRange.of(Watermark.ofConfirmation(confirmedTimeMs).withTime(timeMs));
  }

  private static WatermarkRange createIdle(long timeMs, long confirmedTimeMs) {
    return WatermarkRange.of(
        new Watermark(timeMs, /* isIdle= */ true, /* isSkewed= */ false, confirmedTimeMs));
  }
}

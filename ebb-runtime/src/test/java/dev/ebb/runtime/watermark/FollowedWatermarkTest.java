package dev.ebb.runtime.watermark;

import static dev.ebb.runtime.watermark.WatermarkRange.CURRENT_LAG_MS;
import static dev.ebb.runtime.watermark.WatermarkRange.UNKNOWN_LAG_MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The stage's own input is idle at 1,000, and the other topic is 500 ms behind the task's time. */
class FollowedWatermarkTest {
  private FollowedWatermark followed = FollowedWatermark.of(createIdleWatermark(0));

  @ParameterizedTest
  @CsvSource({CURRENT_LAG_MS + ", 9500", "500, 9500", "501, 0", UNKNOWN_LAG_MS + ", 0"})
  void firesTimersOnlyIfTheInputWouldResumeAfterThem(long lagMs, long expectedLimitMs) {
    mergeInputs(10_000, /* confirmedTimeMs= */ 9900, lagMs);
    mergeInputs(60_000, /* confirmedTimeMs= */ 10_000, lagMs);

    assertThat(followed.merged().current().timeMs()).isEqualTo(9500);
    assertThat(followed.firingLimitMs()).isEqualTo(expectedLimitMs);
  }

  @Test
  void firesNoTimerOfRecordsByAConfirmationFromBeforeThem() {
    mergeInputs(10_000, /* confirmedTimeMs= */ 9900, CURRENT_LAG_MS);
    mergeInputs(10_100, /* confirmedTimeMs= */ 10_000, CURRENT_LAG_MS);

    followed = followed.addRecords(10_200);
    mergeInputs(10_200, /* confirmedTimeMs= */ 10_100, CURRENT_LAG_MS);

    assertThat(followed.firingLimitMs()).isZero();
  }

  @Test
  void advancesAlthoughRecordsKeepArriving() {
    for (long nowMs = 10_000; nowMs <= 20_000; nowMs += 100) {
      followed = followed.addRecords(nowMs);
      mergeInputs(nowMs, /* confirmedTimeMs= */ nowMs - 200, CURRENT_LAG_MS);
    }

    assertThat(followed.merged().current().timeMs()).isGreaterThan(18_000);
  }

  private void mergeInputs(long nowMs, long confirmedTimeMs, long lagMs) {
    List<WatermarkRange> inputs =
        List.of(
            WatermarkRange.of(createIdleWatermark(confirmedTimeMs)),
            WatermarkRange.of(Watermark.ofConfirmation(confirmedTimeMs).withTime(nowMs - 500)));
    followed = followed.mergeRanges(inputs, /* maxLagMs= */ 300_000, Long.MAX_VALUE, lagMs, nowMs);
  }

  private static Watermark createIdleWatermark(long confirmedTimeMs) {
    return new Watermark(1000, /* isIdle= */ true, /* isSkewed= */ false, confirmedTimeMs);
  }
}

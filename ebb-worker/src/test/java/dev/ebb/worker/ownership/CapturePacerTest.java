package dev.ebb.worker.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CapturePacerTest {
  private static final long INTERVAL_NANOS = Duration.ofSeconds(30).toNanos();
  private static final long TICK_NANOS = Duration.ofMillis(100).toNanos();
  private static final int TASK_COUNT = 10;

  private final CapturePacer pacer = new CapturePacer();

  @ParameterizedTest
  @CsvSource({"1000, 0", "1000000, 4500", "100000000, 5400"})
  void spreadsLargeCapturesOverAtMostAFifthOfTheInterval(long taskBytes, long expectedMs) {
    pacer.startRound(0, INTERVAL_NANOS, TASK_COUNT * taskBytes);

    long nowNanos = 0;
    for (int index = 0; index < TASK_COUNT; index++) {
      while (!pacer.isCaptureDue(nowNanos)) {
        nowNanos += TICK_NANOS;
      }
      pacer.recordCapture(taskBytes);
    }

    assertThat(Duration.ofNanos(nowNanos)).hasMillis(expectedMs);
  }

  @Test
  void pausesNoMoreOnceSomethingWaitsForTheRound() {
    pacer.startRound(0, INTERVAL_NANOS, 10_000_000);
    pacer.recordCapture(1_000_000);

    pacer.stopPausing(TICK_NANOS);
    pacer.recordCapture(1_000_000);

    assertThat(pacer.isCaptureDue(TICK_NANOS)).isTrue();
  }
}

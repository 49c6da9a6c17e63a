package dev.ebb.worker.output;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CongestionDetectorTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  @ParameterizedTest(name = "a target that {0}")
  @CsvSource({"is down, 0, false", "catches up, 500, false", "is too slow, 100, true"})
  void comparesTheBacklogWithTheDrainRate(
      String description, long bytesPerSecond, boolean isCongested) {
    var detector = new CongestionDetector();
    detector.recordRefusal(1000, 0);
    detector.recordAcknowledgement(bytesPerSecond);
    detector.recordRefusal(1000, SECOND_NANOS);

    detector.advanceTime(2 * SECOND_NANOS);
    assertThat(detector.isCongested()).as(description).isEqualTo(isCongested);
    detector.advanceTime(5 * SECOND_NANOS);
    assertThat(detector.isCongested()).isFalse();
  }
}

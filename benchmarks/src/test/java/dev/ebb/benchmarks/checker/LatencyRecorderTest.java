package dev.ebb.benchmarks.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.ebb.benchmarks.testing.MockProducers;
import dev.ebb.benchmarks.workload.RateProfile;
import dev.ebb.benchmarks.workload.Workload;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class LatencyRecorderTest {
  private static final long START_TIMESTAMP = Instant.parse("2025-12-31T23:59:30Z").toEpochMilli();

  @Test
  void groupsByScheduledTimeAndExcludesTheWarmUp() {
    var workload =
        new Workload(
            1,
            1_000,
            1,
            Duration.ofSeconds(5),
            RateProfile.ofConstant(1_000, Duration.ofSeconds(25)));
    var recorder = new LatencyRecorder(workload, MockProducers.createExpiredClock());

    recordAlert(recorder, 4_999, 9_000);
    recordAlert(recorder, 5_000, 40);
    recordAlert(recorder, 24_999, 700);
    recordAlert(recorder, 25_000, 60);

    assertThat(recorder.getWindows())
        .extracting(window -> window.summary().alertCount())
        .containsExactly(1L, 1L, 1L);
    assertThat(recorder.getWorstWindow().startSeconds()).isEqualTo(10);
    assertThat(recorder.getOverallSummary().p50Millis()).isCloseTo(60, within(1.0));
    assertThat(recorder.getOverallSummary().maxMillis()).isCloseTo(700, within(1.0));
    assertThat(recorder.takeIntervalSummary().alertCount()).isEqualTo(4);
    assertThat(recorder.takeIntervalSummary().alertCount()).isZero();
  }

  private static void recordAlert(LatencyRecorder recorder, long sendMillis, long latencyMillis) {
    recorder.recordAlert(
        0, START_TIMESTAMP + sendMillis, (sendMillis + latencyMillis) * 1_000, false);
  }
}

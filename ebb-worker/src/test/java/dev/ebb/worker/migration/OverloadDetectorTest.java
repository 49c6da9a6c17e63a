package dev.ebb.worker.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OverloadDetectorTest {
  private static final Duration INTERVAL = Duration.ofMillis(50);
  private static final Duration LONG_QUEUE = Duration.ofMillis(80);

  private final OverloadDetector detector = new OverloadDetector(0, 0);
  private final List<Long> reportTimesMs = new ArrayList<>();
  private long nowNanos;
  private long busyNanos;

  @Test
  void reportsALastingSaturationAboutThreeTimesASecond() {
    runTicks(20, INTERVAL, 1, LONG_QUEUE);

    assertThat(reportTimesMs).containsExactly(300L, 600L, 900L);
  }

  @Test
  void ignoresShortBursts() {
    for (int burstCount = 0; burstCount < 100; burstCount++) {
      runTicks(4, INTERVAL, 1, LONG_QUEUE);
      runTicks(4, INTERVAL, 0.6, Duration.ZERO);
    }

    assertThat(reportTimesMs).isEmpty();
  }

  @Test
  void ignoresAPause() {
    runTicks(1, Duration.ofSeconds(1), 1, Duration.ofSeconds(1));

    assertThat(reportTimesMs).isEmpty();
  }

  @Test
  void ignoresBusyTimeUntilInputsWait() {
    runTicks(100, INTERVAL, 1, Duration.ofMillis(20));
    runTicks(1, INTERVAL, 1, LONG_QUEUE);

    assertThat(reportTimesMs).containsExactly(5050L);
  }

  private void runTicks(int tickCount, Duration gap, double load, Duration queueDelay) {
    for (int index = 0; index < tickCount; index++) {
      nowNanos += gap.toNanos();
      busyNanos += Math.round(load * gap.toNanos());
      if (detector.checkLoad(nowNanos, busyNanos, queueDelay, INTERVAL)) {
        reportTimesMs.add(nowNanos / 1_000_000);
      }
    }
  }
}

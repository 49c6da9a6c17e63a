package dev.ebb.gateway.handler;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class RetryThrottleTest {
  private static final int REQUEST_BYTES = 1_000_000;

  private long nowNanos = -Duration.ofDays(1).toNanos();
  private boolean isSaturated;
  private final RetryThrottle throttle = new RetryThrottle(() -> nowNanos, () -> isSaturated);

  @Test
  void pausesBrieflyUnlessTheWorkerIsSaturated() {
    assertThat(throttle.scheduleRetryMs(REQUEST_BYTES)).isEqualTo(20);
    assertThat(throttle.scheduleRetryMs(REQUEST_BYTES)).isEqualTo(20);
  }

  @Test
  void spacesRetriesByTheirSizeUpToALimit() {
    isSaturated = true;
    assertThat(throttle.scheduleRetryMs(REQUEST_BYTES)).isEqualTo(500);
    assertThat(throttle.scheduleRetryMs(REQUEST_BYTES)).isEqualTo(1000);
    assertThat(throttle.scheduleRetryMs(10 * REQUEST_BYTES)).isEqualTo(1500);

    nowNanos += Duration.ofMillis(1500).toNanos();
    assertThat(throttle.scheduleRetryMs(100)).isEqualTo(20);
  }
}

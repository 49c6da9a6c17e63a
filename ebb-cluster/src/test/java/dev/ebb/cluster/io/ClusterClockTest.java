package dev.ebb.cluster.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterClockTest {
  private static final long START_MS = 1_800_000_000_000L;
  private static final long YEAR_MS = Duration.ofDays(365).toMillis();

  private long elapsedMs;
  private long skewMs;
  private final ClusterClock clock =
      new ClusterClock(() -> elapsedMs * 1_000_000, () -> getTrueTimeMs() + skewMs);

  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void ignoresAJumpOfOneOfTwoClocks(int sign) {
    applyBounds(0, 0);
    skewMs = sign * YEAR_MS;
    for (; elapsedMs < 60_000; elapsedMs += 500) {
      applyBounds(Math.min(0, skewMs), Math.max(0, skewMs));
      assertThat(clock.getTimeMs()).isEqualTo(getTrueTimeMs());
    }
  }

  @Test
  void startsAtTheEarlierOfTwoClocks() {
    skewMs = YEAR_MS;
    applyBounds(0, YEAR_MS);
    assertThat(clock.getTimeMs()).isEqualTo(getTrueTimeMs());
  }

  @Test
  void ignoresBoundsThatAPauseHasDelayed() {
    applyBounds(0, 0);
    for (int pauseCount = 0; pauseCount < 2; pauseCount++) {
      elapsedMs += 60_000;
      for (long delayMs = 60_000; delayMs >= 0; delayMs -= 500) {
        applyBounds(-delayMs, -delayMs);
        assertThat(clock.getTimeMs()).isEqualTo(getTrueTimeMs());
      }
    }
  }

  @Test
  void followsTheMajorityInBothDirections() {
    applyBounds(0, 0);
    applyBounds(YEAR_MS, YEAR_MS);
    assertThat(clock.getTimeMs()).isEqualTo(getTrueTimeMs() + YEAR_MS);
    for (; elapsedMs < 6000; elapsedMs += 500) {
      applyBounds(0, 0);
    }
    assertThat(clock.getTimeMs()).isEqualTo(getTrueTimeMs());
  }

  private void applyBounds(long earliestOffsetMs, long latestOffsetMs) {
    clock.applyBounds(
        new ClusterClock.Bounds(
            getTrueTimeMs() + earliestOffsetMs, getTrueTimeMs() + latestOffsetMs));
  }

  private long getTrueTimeMs() {
    return START_MS + elapsedMs;
  }
}

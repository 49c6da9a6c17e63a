package dev.ebb.benchmarks.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class LoadClockTest {
  @Test
  void excludesPausesAndKeepsTheRealTimeOfEarlierInstants() throws InterruptedException {
    var clock = new LoadClock(Instant.now().minusSeconds(10));
    long earlyNanos = clock.getNanoTimeAt(1_000);

    clock.setSpeed(0);
    long pauseMillis = clock.getMillis();
    Thread.sleep(20);
    assertThat(clock.getMillis()).isEqualTo(pauseMillis);
    long resumeNanos = System.nanoTime();
    clock.setSpeed(0.5);

    assertThat(clock.getNanoTimeAt(1_000)).isEqualTo(earlyNanos);
    assertThat(clock.getNanoTimeAt(pauseMillis + 1)).isGreaterThan(resumeNanos);
    assertThat(clock.getNanoTimeAt(pauseMillis + 1_001) - clock.getNanoTimeAt(pauseMillis + 1))
        .isEqualTo(Duration.ofSeconds(2).toNanos());
  }
}

package dev.ebb.benchmarks.checker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StallTimelineTest {
  @Test
  void measuresAStallOfHalfTheKeys() {
    var timeline = new StallTimeline();
    for (long sendMillis = 0; sendMillis < 20_000; sendMillis += 10) {
      timeline.recordAlert(sendMillis, sendMillis + 50);
      // From 7 s on, the backlog since the fault at 5 s is processed at twice the input rate.
      long delayedMillis = sendMillis < 5000 ? 0 : 7000 + (sendMillis - 5000) / 2;
      timeline.recordAlert(sendMillis, Math.max(sendMillis + 50, delayedMillis));
    }

    StallTimeline.Stall stall = timeline.findStall(5000);
    assertThat(stall.resumeMillis()).isBetween(2000L, 2100L);
    assertThat(stall.catchUpMillis()).isBetween(3600L, 3800L);
    assertThat(stall.maxLatencyMillis()).isEqualTo(2000);
    assertThat(stall.timelyShare()).isEqualTo(0.5);
  }
}

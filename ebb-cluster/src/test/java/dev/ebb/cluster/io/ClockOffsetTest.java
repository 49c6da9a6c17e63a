package dev.ebb.cluster.io;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClockOffsetTest {
  private final ClockOffset offset = new ClockOffset();

  @Test
  void takesNoDelayForASkew() {
    assertThat(offset.updateOffsetMs(1_000, 1_300)).isEqualTo(300);
    assertThat(offset.updateOffsetMs(2_000, 1_920)).isEqualTo(-80);
    assertThat(offset.updateOffsetMs(3_000, 3_500)).isEqualTo(-80);
  }

  @Test
  void followsADriftingClock() {
    for (int frame = 0; frame < 10_000; frame++) {
      long skewMs = frame / 100;

      assertThat(offset.updateOffsetMs(50L * frame, 50L * frame + skewMs))
          .isBetween(skewMs - 1, skewMs);
    }
  }
}

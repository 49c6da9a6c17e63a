package dev.ebb.worker.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class CatchUpGateTest {
  private long nowNanos;
  private boolean isBehind;
  private final CatchUpGate gate = new CatchUpGate(() -> nowNanos, () -> isBehind);

  @Test
  void passesOnlyDueWork() {
    assertThat(gate.tryPass(/* isDue= */ false)).isFalse();
    assertThat(gate.tryPass(/* isDue= */ true)).isTrue();
  }

  @Test
  void passesOnceTheWorkerHasCaughtUp() {
    isBehind = true;
    assertThat(countRefusedTicks(5)).isEqualTo(5);

    isBehind = false;
    assertThat(countRefusedTicks(5)).isZero();
  }

  @Test
  void boundsEachDelayFromTheTimeAtWhichTheWorkBecameDue() {
    isBehind = true;
    assertThat(countRefusedTicks(15)).isEqualTo(15);
    assertThat(gate.tryPass(/* isDue= */ false)).isFalse();

    assertThat(countRefusedTicks(100)).isEqualTo(20);
    assertThat(countRefusedTicks(100)).isEqualTo(20);
  }

  private int countRefusedTicks(int maxCount) {
    int count = 0;
    for (; count < maxCount && !gate.tryPass(/* isDue= */ true); count++) {
      nowNanos += Duration.ofMillis(100).toNanos();
    }
    return count;
  }
}

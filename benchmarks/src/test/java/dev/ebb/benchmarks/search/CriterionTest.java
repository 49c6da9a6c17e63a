package dev.ebb.benchmarks.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.function.IntBinaryOperator;
import org.junit.jupiter.api.Test;

class CriterionTest {
  private final LatencyTimeline timeline = new LatencyTimeline();
  private final long startNanos = System.nanoTime();

  @Test
  void acceptsFewerThanOnePercentOfLateOutputs() {
    addOutputs(60, (second, index) -> second == 3 && index < 50 ? 900 : 200);

    assertThat(Criterion.isMet(timeline, 0, 60)).isTrue();
    assertThat(Criterion.isMet(timeline, 0, 5)).isFalse();
    assertThat(Criterion.isOutOfReach(timeline, 0, 5)).isFalse();
  }

  @Test
  void givesUpOnceTheMinuteCannotPass() {
    addOutputs(60, (second, _) -> second == 3 ? 900 : 200);

    assertThat(Criterion.isOutOfReach(timeline, 0, 5)).isTrue();
    assertThat(Criterion.isMet(timeline, 0, 60)).isFalse();
  }

  @Test
  void rejectsABacklogThatGrowsUnderTheLimit() {
    addOutputs(60, (second, _) -> 100 + 3 * second);

    assertThat(Criterion.isMet(timeline, 0, 60)).isFalse();
  }

  @Test
  void rejectsAStall() {
    addOutputs(45, (_, _) -> 100);

    assertThat(Criterion.isMet(timeline, 0, 60)).isFalse();
  }

  /** Adds 100 outputs for each second. */
  private void addOutputs(int seconds, IntBinaryOperator latencyMillis) {
    for (int second = 0; second < seconds; second++) {
      long dueNanos = startNanos + TimeUnit.SECONDS.toNanos(second);
      for (int index = 0; index < 100; index++) {
        timeline.addReceipt(
            dueNanos,
            dueNanos + TimeUnit.MILLISECONDS.toNanos(latencyMillis.applyAsInt(second, index)));
      }
    }
  }
}

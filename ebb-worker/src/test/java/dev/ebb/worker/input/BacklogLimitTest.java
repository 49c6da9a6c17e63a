package dev.ebb.worker.input;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BacklogLimitTest {
  @Test
  void limitsATaskToItsThroughputOnlyWhileItIsBehind() {
    var limit = new BacklogLimit();
    limit.recordThroughput(/* recordCount= */ 500, /* executionNanos= */ 500_000_000);
    limit.recordQueueDelay(/* delayMs= */ 100, /* nowMs= */ 0);
    assertThat(limit.isReachedBy(100_000)).isFalse();

    limit.recordQueueDelay(/* delayMs= */ 600, /* nowMs= */ 1000);
    limit.recordQueueDelay(/* delayMs= */ 0, /* nowMs= */ 2000);
    assertThat(limit.isReachedBy(999)).isFalse();
    assertThat(limit.isReachedBy(1000)).isTrue();

    limit.recordQueueDelay(/* delayMs= */ 0, /* nowMs= */ 22_000);
    assertThat(limit.isReachedBy(100_000)).isFalse();
  }

  @Test
  void limitsIngressToAThirdOfTheLatestThroughputAndAlwaysAdmitsOneBatch() {
    var limit = new BacklogLimit();
    assertThat(limit.isIngressLimitReachedBy(100_000)).isFalse();

    limit.recordThroughput(/* recordCount= */ 9000, /* executionNanos= */ 30_000_000);
    assertThat(limit.isIngressLimitReachedBy(2999)).isFalse();
    assertThat(limit.isIngressLimitReachedBy(3000)).isTrue();

    limit.recordThroughput(/* recordCount= */ 1, /* executionNanos= */ 900_000_000);
    assertThat(limit.isIngressLimitReachedBy(0)).isFalse();
  }
}

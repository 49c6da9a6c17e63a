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
  void admitsAFlushIntervalOfInputAfterAShortCongestionButNotAfterALongOne() {
    var limit = new BacklogLimit();
    for (int second = 0; second < 10; second++) {
      limit.recordThroughput(/* recordCount= */ 30_000, /* executionNanos= */ 100_000_000);
    }

    recordCongestedSecond(limit);
    assertThat(limit.isReachedBy(2900)).isFalse();

    for (int second = 0; second < 15; second++) {
      recordCongestedSecond(limit);
    }
    assertThat(limit.isReachedBy(1)).isTrue();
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

  private static void recordCongestedSecond(BacklogLimit limit) {
    limit.recordThroughput(/* recordCount= */ 0, /* executionNanos= */ 0);
    for (int tick = 0; tick < 10; tick++) {
      limit.recordTick(/* isOutboxCongested= */ true);
    }
  }
}

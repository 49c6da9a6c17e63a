package dev.ebb.runtime.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class ExpiryClockTest {
  private static final long TTL_MS = 640_000;

  private int keyHash;

  /** The store of the later shard has dropped entries that the earlier shard's time would show. */
  @Test
  void keyKeepsTimeOfItsOldShard() {
    byte[] merged =
        ExpiryClock.mergeStoredValues(Map.of(0, storeClock(90, 500), 1, storeClock(100, 400)), 2);
    TaskState state = TaskStates.openEmptyState();
    selectClock(state).putRaw(Bytes.wrap(merged));
    var clock = new ExpiryClock(state, "task", () -> keyHash);
    assertThat(clock.getWakeupTimeMs()).isZero();

    clock.loadState();
    clock.advanceTime(95);

    assertThat(clock.getCommonTimeMs()).isEqualTo(95);
    assertThat(clock.getTimeMs()).isEqualTo(95);
    keyHash = 7;
    assertThat(clock.getTimeMs()).isEqualTo(100);
    assertThat(clock.getWakeupTimeMs()).isEqualTo(400);
  }

  @Test
  void wakesForSparseDeadlinesOnly() {
    var clock = new ExpiryClock(TaskStates.openEmptyState(), "task", () -> 0);
    clock.addDeadline(TTL_MS, TTL_MS);
    clock.addDeadline(2 * TTL_MS, TTL_MS);

    for (long expectedMs : new long[] {TTL_MS, 2 * TTL_MS, Long.MAX_VALUE}) {
      assertThat(clock.getWakeupTimeMs()).isEqualTo(expectedMs);
      assertThat(clock.getFirstDeadlineMs()).isEqualTo(expectedMs);
      clock.advanceTime(expectedMs);
      clock.storeState();
    }
  }

  private static byte[] storeClock(long timeMs, long deadlineMs) {
    TaskState state = TaskStates.openEmptyState();
    var clock = new ExpiryClock(state, "task", () -> 0);
    clock.advanceTime(timeMs);
    clock.addDeadline(deadlineMs, TTL_MS);
    clock.storeState();
    return Objects.requireNonNull(selectClock(state).getRaw());
  }

  private static TaskState selectClock(TaskState state) {
    state.beginKey(state.openTable("expiry-clock/task"));
    return state;
  }
}

package dev.ebb.runtime.keyed;

import static dev.ebb.runtime.keyed.StateExpiry.REMAINING_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Encoder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StageTimersTest {
  private static final long START_MS = 1_800_000_000_000L;

  private record Timer(int key, long timeMs) {}

  @SuppressWarnings("unchecked")
  private static final Codec<Object> KEY_CODEC = (Codec<Object>) (Codec<?>) Codecs.INT;

  private final TaskState state = TaskStates.openEmptyState();
  private final BatchKeys keys = new BatchKeys(state, new CanonicalKeys(state, KEY_CODEC));
  private StageTimers timers = new StageTimers(state, "stage", keys);

  /** Few keys overflow their rows, and many keys fill the queue's chunks. */
  @ParameterizedTest
  @ValueSource(ints = {3, 30, 3000})
  void firesEachTimerOnceInOrderOfTime(int keyCount) {
    timers.enableBuffer();
    var random = new Random(1);
    var pending = new ArrayList<Timer>();
    long nowMs = START_MS;
    for (int step = 1; step <= 20_000; step++) {
      if (random.nextInt(3) == 0 && !pending.isEmpty()) {
        removeTimer(pending.remove(random.nextInt(pending.size())));
      } else {
        long delayMs = 1 + random.nextLong(1L << random.nextInt(0, random.nextBoolean() ? 3 : 36));
        var timer = new Timer(random.nextInt(keyCount), nowMs + delayMs);
        addTimer(timer, nowMs);
        if (!pending.contains(timer)) {
          pending.add(timer);
        }
      }
      keys.commit();
      if (step % 1000 == 0) {
        assertThat(fireAll(nowMs)).isEmpty();
        long endMs = step < 20_000 ? nowMs + random.nextInt(1000) : 2 * START_MS;
        List<Timer> fired = fireAll(endMs);
        assertThat(fired).isSortedAccordingTo(Comparator.comparingLong(Timer::timeMs));
        assertThat(fired).doesNotHaveDuplicates();
        assertThat(Set.copyOf(fired))
            .isEqualTo(
                Set.copyOf(pending.stream().filter(timer -> timer.timeMs <= endMs).toList()));
        pending.removeIf(timer -> timer.timeMs <= endMs);
        nowMs = endMs;
      }
    }
    assertThat(timers.getEarliestDueTimeMs()).isEqualTo(Long.MAX_VALUE);
  }

  /** A replay must repeat the order, although no particular one is promised. */
  @Test
  void firesTiesInAnOrderThatARestartDoesNotChange() {
    List<Timer> expected = fireTies(START_MS, /* restartsTask= */ false);
    List<Timer> fired = fireTies(START_MS + 100, /* restartsTask= */ true);

    assertThat(fired)
        .isEqualTo(
            expected.stream().map(timer -> new Timer(timer.key, timer.timeMs + 100)).toList());
  }

  @Test
  void defersPastTimerToNextMillisecond() {
    var past = new Timer(0, Long.MIN_VALUE);
    addTimer(past, START_MS);
    addTimer(new Timer(0, Long.MAX_VALUE), START_MS);
    keys.commit();

    assertThat(fireAll(START_MS)).isEmpty();
    assertThat(fireAll(START_MS + 1)).containsExactly(past);
  }

  @Test
  void forgetsTimerThatWasRolledBack() {
    timers.enableBuffer();
    var committed = new Timer(1, START_MS + 5);
    addTimer(committed, START_MS);
    keys.commit();
    keys.rollback();
    addTimer(new Timer(0, START_MS + 4), START_MS);
    keys.rollback();

    assertThat(timers.findEarliestDueTimeMs()).isEqualTo(committed.timeMs);
    assertThat(fireAll(START_MS + 10)).containsExactly(committed);
  }

  @Test
  void postponesTimerWithoutUsingMoreSpace() {
    long sizeBytes = 0;
    for (int step = 1; step <= 10_000; step++) {
      removeTimer(new Timer(0, START_MS + step - 1));
      addTimer(new Timer(0, START_MS + step), START_MS);
      keys.commit();
      sizeBytes = step == 1 ? state.getStore().getStateBytes() : sizeBytes;
    }

    assertThat(state.getStore().getStateBytes()).isEqualTo(sizeBytes);
    assertThat(fireAll(2 * START_MS)).containsExactly(new Timer(0, START_MS + 10_000));
  }

  /** That form has absolute times, and no limit of the paged timers. */
  @Test
  void continuesWithTheTimersOfAnEarlierRelease() {
    List<Timer> expected =
        LongStream.rangeClosed(1, 8).mapToObj(step -> new Timer(0, START_MS + step)).toList();
    expected.forEach(timer -> addTimer(timer, START_MS));
    var cell = new Encoder();
    cell.writeVarLong(2 << 3 | 6);
    for (Timer timer : expected.subList(0, 6)) {
      cell.writeSignedVarLong(timer.timeMs);
      cell.writeSignedVarLong(0);
    }
    cell.writeVarLong(1);
    cell.writeSignedVarLong(START_MS + 1);
    cell.writeSignedVarLong(0);
    new StoredValue<>(
            state, keys, KeyTimers.TABLE_PREFIX, "stage", REMAINING_BYTES, () -> Bytes.EMPTY)
        .set(cell.asBytes());
    keys.commit();

    addTimer(expected.getLast(), START_MS);
    keys.commit();

    assertThat(fireAll(START_MS + 10)).isEqualTo(expected);
  }

  private List<Timer> fireTies(long startMs, boolean restartsTask) {
    var random = new Random(1);
    var pending = new HashSet<Timer>();
    for (int step = 0; step < 5000; step++) {
      var timer = new Timer(random.nextInt(200), startMs + 1 + random.nextInt(10));
      if (random.nextInt(3) == 0) {
        removeTimer(timer); // It may not exist.
        pending.remove(timer);
      } else {
        addTimer(timer, startMs);
        pending.add(timer);
      }
      keys.commit();
      if (restartsTask) {
        timers = new StageTimers(state, "stage", keys);
      }
    }
    List<Timer> fired = fireAll(startMs + 10);
    assertThat(fired).containsExactlyInAnyOrderElementsOf(pending);
    return fired;
  }

  private void addTimer(Timer timer, long nowMs) {
    selectKey(timer.key);
    timers.add(timer.timeMs, nowMs);
  }

  private void removeTimer(Timer timer) {
    selectKey(timer.key);
    timers.remove(timer.timeMs);
  }

  private void selectKey(Object key) {
    keys.clear();
    keys.select(keys.add(key));
  }

  private List<Timer> fireAll(long nowMs) {
    var fired = new ArrayList<Timer>();
    List<StageTimers.Wakeup> wakeups;
    while (!(wakeups = timers.takeDueWakeups(nowMs)).isEmpty()) {
      for (StageTimers.Wakeup wakeup : wakeups) {
        selectKey(wakeup.key());
        OptionalLong timeMs;
        while ((timeMs = timers.takeTimer(wakeup)).isPresent()) {
          fired.add(new Timer((Integer) wakeup.key(), timeMs.getAsLong()));
        }
      }
      keys.commit();
    }
    return fired;
  }
}

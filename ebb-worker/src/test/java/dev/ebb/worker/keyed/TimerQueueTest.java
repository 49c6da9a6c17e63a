package dev.ebb.worker.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Bytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TimerQueueTest {
  private static final long START_MS = 1_800_000_000_000L;

  private final TaskState state = TaskStates.openEmptyState();
  private final TimerQueue timers = new TimerQueue(state, "stage");

  @Test
  void firesEachTimerOnceInOrderOfTimeAndCreation() {
    var random = new Random(1);
    var expected = new LinkedHashSet<TimerQueue.Timer>();
    for (int step = 0; step < 20_000; step++) {
      long delayMs = 1 + random.nextLong(1L << random.nextInt(1, 36));
      var timer =
          new TimerQueue.Timer(Bytes.encodeUtf8("key " + random.nextInt(30)), START_MS + delayMs);
      if (random.nextInt(3) == 0) {
        expected.remove(timer);
        timers.remove(timer);
      } else {
        expected.add(timer);
        timers.add(timer, START_MS);
      }
      state.getStore().commit();
    }

    assertThat(timers.findDue(START_MS)).isNull();
    assertThat(fireAll(2 * START_MS))
        .isEqualTo(
            expected.stream().sorted(Comparator.comparingLong(TimerQueue.Timer::timeMs)).toList());
    assertThat(timers.getEarliestDueTimeMs()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void defersPastTimerToNextMillisecond() {
    var past = new TimerQueue.Timer(Bytes.EMPTY, Long.MIN_VALUE);
    timers.add(past, START_MS);
    timers.add(new TimerQueue.Timer(Bytes.EMPTY, Long.MAX_VALUE), START_MS);
    state.getStore().commit();

    assertThat(fireAll(START_MS)).isEmpty();
    assertThat(fireAll(START_MS + 1)).containsExactly(past);
  }

  @Test
  void forgetsTimerThatWasRolledBack() {
    timers.add(new TimerQueue.Timer(Bytes.EMPTY, START_MS + 5), START_MS);
    state.getStore().rollback();

    assertThat(fireAll(START_MS + 10)).isEmpty();
  }

  private List<TimerQueue.Timer> fireAll(long nowMs) {
    var fired = new ArrayList<TimerQueue.Timer>();
    for (TimerQueue.Timer timer = timers.findDue(nowMs);
        timer != null;
        timer = timers.findDue(nowMs)) {
      timers.remove(timer);
      state.getStore().commit();
      fired.add(timer);
    }
    return fired;
  }
}

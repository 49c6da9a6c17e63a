package dev.ebb.runtime.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.api.codec.Codecs;
import dev.ebb.api.state.ListState;
import dev.ebb.api.state.MapState;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Counts entries and accesses, which decide what a state costs. */
class StateCostTest {
  private static final Duration TTL = Duration.ofHours(1);
  private static final int LARGE_SIZE = 50_000;
  private static final MapState.Descriptor<Integer, Integer> MAP =
      new MapState.Descriptor<>("map", Codecs.INT, Codecs.INT).withTtl(TTL);
  private static final ListState.Descriptor<Integer> LIST =
      new ListState.Descriptor<>("list", Codecs.INT).withTtl(TTL);

  private final ExpiringTask task = new ExpiringTask();

  @Test
  void smallCollectionIsOneEntry() {
    IntStream.range(0, 15).forEach(this::addElement);

    assertThat(task.countEntriesByTable())
        .isEqualTo(Map.of("expiring-map/stage/map", 1L, "expiring-list/stage/list", 1L));
  }

  @Test
  void expiryAccessesNoEntryAndWakesAnIdleTaskRarely() {
    IntStream.range(0, LARGE_SIZE).forEach(this::addElement);
    task.takeAccessCount();

    int blockCount = task.sleepUntilIdle();

    assertThat(blockCount).isLessThan(100);
    assertThat(task.takeAccessCount()).isEqualTo(blockCount); // Each stores the clock.
    assertThat(task.countEntriesByTable()).isEmpty();
  }

  @Test
  void operationOnLargeCollectionAccessesFewEntries() {
    IntStream.range(0, LARGE_SIZE).forEach(this::addElement);
    task.advanceTime(TTL.toMillis() - LARGE_SIZE / 2, /* dropsEntries= */ true);
    task.takeAccessCount();

    addElement(LARGE_SIZE);
    task.runCall(
        stage -> {
          assertThat(stage.getHandle(MAP).size()).isEqualTo(LARGE_SIZE / 2 - 1);
          assertThat(stage.getHandle(LIST).size()).isEqualTo(LARGE_SIZE / 2 - 1);
        });

    assertThat(task.takeAccessCount()).isLessThan(60);
  }

  @Test
  void mapShrinksAfterMostMappingsHaveExpired() {
    IntStream.range(0, LARGE_SIZE).forEach(this::addElement);
    for (int step = 0; step < LARGE_SIZE / 5; step++) {
      task.runCall(stage -> stage.getHandle(MAP).put(0, 0));
      task.advanceTime(TTL.toMillis() / 2, /* dropsEntries= */ false);
    }
    task.takeAccessCount();

    task.runCall(stage -> assertThat(stage.getHandle(MAP).getKeys()).containsExactly(0));

    assertThat(task.takeAccessCount()).isOne();
  }

  private void addElement(int number) {
    task.runCall(
        stage -> {
          stage.getHandle(MAP).put(number, number);
          stage.getHandle(LIST).add(number);
        });
    task.advanceTime(1, /* dropsEntries= */ false);
  }
}

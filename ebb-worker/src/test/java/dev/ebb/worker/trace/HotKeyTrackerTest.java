package dev.ebb.worker.trace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.ebb.cluster.trace.TaskDiagnostics.KeyLoad;
import java.util.List;
import org.junit.jupiter.api.Test;

class HotKeyTrackerTest {
  private static final long WINDOW_NANOS = 5_000_000_000L;

  private final HotKeyTracker tracker = new HotKeyTracker(0);

  @Test
  void findsAFrequentKeyAndARareCostlyOne() {
    for (int index = 0; index < 100; index++) {
      tracker.addRecords(index % 2 == 0 ? "frequent" : "key-" + index, 50);
      tracker.addTimeSample(index < 90 ? "costly" : "frequent");
    }

    List<KeyLoad> keys = tracker.advanceTime(WINDOW_NANOS, WINDOW_NANOS);

    assertThat(keys).map(KeyLoad::key).containsExactly("costly", "frequent");
    assertThat(keys.getFirst().cores()).isCloseTo(0.9, within(0.05));
    assertThat(keys.getLast().rate()).isEqualTo(500);
    assertThat(tracker.advanceTime(2 * WINDOW_NANOS, 0)).isEmpty();
  }
}

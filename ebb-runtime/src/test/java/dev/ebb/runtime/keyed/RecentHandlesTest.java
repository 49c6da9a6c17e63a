package dev.ebb.runtime.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RecentHandlesTest {
  private static final int BATCH_SIZE = 256;

  private final RecentHandles handles = new RecentHandles();
  private final Prefetchable first = handles.addHandle("first", () -> {});
  private final Prefetchable second = handles.addHandle("second", () -> {});

  @Test
  void prefetchesOnlyTheStatesThatManyRecentKeysHaveUsed() {
    assertThat(runBatches(BATCH_SIZE, BATCH_SIZE / 30)).containsExactly(first);
    assertThat(runBatches(0, BATCH_SIZE / 2)).containsExactly(second);
  }

  private List<Prefetchable> runBatches(int firstUseCount, int secondUseCount) {
    for (int batch = 0; batch < 100; batch++) {
      handles.selectPrefetches(BATCH_SIZE);
      for (int index = 0; index < firstUseCount + secondUseCount; index++) {
        handles.findSlot(index < firstUseCount ? "first" : "second");
      }
    }
    return handles.selectPrefetches(BATCH_SIZE);
  }
}

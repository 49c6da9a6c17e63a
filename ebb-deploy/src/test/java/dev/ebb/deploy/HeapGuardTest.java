package dev.ebb.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import org.junit.jupiter.api.Test;

class HeapGuardTest {
  private static final int MIB = 1 << 20;

  private long liveBytes;
  private long garbageBytes;
  private int collectionCount;
  private final HeapGuard guard =
      new HeapGuard(1000L * MIB, () -> liveBytes + garbageBytes, this::collectGarbage);

  @Test
  void refusesACopyThatLeavesTheTasksTooLittleHeap() {
    liveBytes = 650L * MIB;
    assertThatIllegalStateException()
        .isThrownBy(() -> guard.requireSpace("model", 200 * MIB, 4))
        .withMessageContainingAll("'model'", "200 MiB", "4 cores", "1000 MiB", "-Xmx", "--cores");
  }

  @Test
  void collectsGarbageOnlyIfTheCopyNeedsItsSpace() {
    liveBytes = 300L * MIB;
    garbageBytes = 400L * MIB;
    guard.requireSpace("model", 50 * MIB, 4);
    assertThat(collectionCount).isZero();
    guard.requireSpace("model", 200 * MIB, 4);
    assertThat(collectionCount).isOne();
  }

  @Test
  void acceptsASmallFileInABusyHeap() {
    liveBytes = 900L * MIB;
    guard.requireSpace("label", 1000, 4);
    assertThat(collectionCount).isZero();
  }

  private void collectGarbage() {
    garbageBytes = 0;
    collectionCount++;
  }
}

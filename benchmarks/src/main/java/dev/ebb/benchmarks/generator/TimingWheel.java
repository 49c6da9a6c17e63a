package dev.ebb.benchmarks.generator;

import java.util.Arrays;
import java.util.function.IntConsumer;

/** Schedules the integers below a capacity, each at most once, at a resolution of 1 ms. */
final class TimingWheel {
  private static final int SLOT_COUNT = 1 << 13;
  private static final int NONE = -1;

  private final int[] slotHeads = new int[SLOT_COUNT];
  private final int[] successors;

  TimingWheel(int capacity) {
    successors = new int[capacity];
    Arrays.fill(slotHeads, NONE);
  }

  void schedule(int item, long millis) {
    int slot = Math.floorMod(millis, SLOT_COUNT);
    successors[item] = slotHeads[slot];
    slotHeads[slot] = item;
  }

  /**
   * Removes the items in the slot of {@code millis}. They include items that are due whole
   * rotations later, which {@code handler} must schedule again.
   */
  void drainSlot(long millis, IntConsumer handler) {
    int slot = Math.floorMod(millis, SLOT_COUNT);
    int item = slotHeads[slot];
    slotHeads[slot] = NONE;
    while (item != NONE) {
      int successor = successors[item];
      handler.accept(item);
      item = successor;
    }
  }
}

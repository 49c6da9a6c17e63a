package dev.ebb.runtime.keyed;

/** Makes a recursion that accesses state overflow before it enters the store, and not within. */
final class StackProbe {
  /** Takes at least 16 KiB even when it is compiled, which is more than any access needs. */
  private static final int DEPTH = 2048;

  /** A probe costs as much as dozens of accesses. */
  private static final int ACCESSES_PER_PROBE = 16;

  private int accessCount;

  void recordAccess() {
    if (++accessCount == ACCESSES_PER_PROBE) {
      accessCount = 0;
      var _ = descend(DEPTH);
    }
  }

  /** Returns {@code depth}. */
  private static int descend(int depth) {
    return depth == 0 ? 0 : descend(depth - 1) + 1;
  }
}

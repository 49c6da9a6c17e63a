package dev.ebb.deploy;

import java.util.function.LongSupplier;

/**
 * Refuses a copy of a parameter's file that does not fit in the heap. An {@link OutOfMemoryError}
 * would end all workers at once, as they load a version together.
 *
 * @param usedBytes the heap in use, garbage included
 */
record HeapGuard(long maxBytes, LongSupplier usedBytes, Runnable garbageCollector) {
  static final HeapGuard CURRENT_PROCESS =
      new HeapGuard(
          Runtime.getRuntime().maxMemory(),
          () -> Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory(),
          System::gc);

  /** A smaller file is no more than any other allocation, and is not worth a collection. */
  private static final int MIN_CHECKED_BYTES = 1 << 20;

  /** The share of the heap that stays free for the running tasks. */
  private static final double RESERVED_FRACTION = 0.2;

  /** Throws unless one more of {@code copyCount} copies of {@code sizeBytes} fits. */
  void requireSpace(String parameterName, int sizeBytes, int copyCount) {
    if (sizeBytes < MIN_CHECKED_BYTES || hasSpace(sizeBytes)) {
      return;
    }
    garbageCollector.run();
    if (!hasSpace(sizeBytes)) {
      throw new IllegalStateException(
          ("the file of parameter '%s' has %d MiB, and a copy for each of %d cores does not fit in"
                  + " the heap of %d MiB; restart the nodes with a larger -Xmx in"
                  + " EBB_NODE_JAVA_OPTIONS, or with fewer --cores")
              .formatted(parameterName, sizeBytes >> 20, copyCount, maxBytes >> 20));
    }
  }

  private boolean hasSpace(int sizeBytes) {
    return usedBytes.getAsLong() + sizeBytes <= maxBytes * (1 - RESERVED_FRACTION);
  }
}

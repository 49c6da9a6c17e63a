package dev.ebb.runtime.graph;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.DoubleSupplier;

/**
 * Abandons a {@link Speculation} that fills the heap. An endless loop can do that within a fraction
 * of its timeout, and the first {@link OutOfMemoryError} ends the process.
 */
public final class SpeculationHeapGuard {
  /** A loop can retain about 40 MB in this time. */
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(10);

  private static final double MAX_HEAP_USAGE = 0.6;

  /** This exceeds the young generation, so garbage alone does not reach it. */
  private static final double MAX_HEAP_GROWTH = 0.3;

  private final DoubleSupplier heapUsageSampler;
  private final Map<Speculation, Double> minHeapUsages = new HashMap<>();

  SpeculationHeapGuard(DoubleSupplier heapUsageSampler) {
    this.heapUsageSampler = heapUsageSampler;
  }

  /** Guards the process's speculations from a thread that waits while there is none. */
  public static void start(DoubleSupplier heapUsageSampler) {
    var guard = new SpeculationHeapGuard(heapUsageSampler);
    Thread thread = Thread.ofPlatform().name("heap-guard").daemon().unstarted(guard::runChecks);
    Speculation.setObserver(thread);
    thread.start();
  }

  private void runChecks() {
    try {
      while (true) {
        checkHeap();
        if (minHeapUsages.isEmpty()) {
          LockSupport.park();
        }
        // Most speculations end within this time, and further ones do not wake the thread.
        Thread.sleep(CHECK_INTERVAL);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  void checkHeap() {
    Set<Speculation> running = Speculation.listUnabandoned();
    minHeapUsages.keySet().retainAll(running);
    double usage = heapUsageSampler.getAsDouble();
    for (Speculation speculation : running) {
      double minUsage = minHeapUsages.merge(speculation, usage, Math::min);
      if (usage > Math.max(MAX_HEAP_USAGE, minUsage + MAX_HEAP_GROWTH)) {
        speculation.abandon();
      }
    }
  }
}

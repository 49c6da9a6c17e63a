package dev.ebb.state.storage;

import dev.ebb.cluster.io.EventLoop;
import java.time.Duration;

/**
 * The recent busy fraction of a loop. It is wall time, so it also rises when the kernel or other
 * threads take the loop's core, which is where most of the cost of copying a file falls.
 */
public final class LoopLoad {
  private static final long WINDOW_NANOS = Duration.ofMillis(250).toNanos();

  /** Up to this load, bulk copies do not add noticeably to the latency of events. */
  private static final double SPARE_CAPACITY_LOAD = 0.5;

  private final EventLoop loop;
  private long windowStartNanos;
  private long windowStartBusyNanos;
  private double load;

  public LoopLoad(EventLoop loop) {
    this.loop = loop;
    windowStartNanos = loop.getNanoTime();
    windowStartBusyNanos = loop.getBusyNanos();
  }

  public boolean hasSpareCapacity() {
    long elapsedNanos = loop.getNanoTime() - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      long busyNanos = loop.getBusyNanos() - windowStartBusyNanos;
      load = (double) busyNanos / elapsedNanos;
      windowStartNanos += elapsedNanos;
      windowStartBusyNanos += busyNanos;
    }
    return load < SPARE_CAPACITY_LOAD;
  }
}

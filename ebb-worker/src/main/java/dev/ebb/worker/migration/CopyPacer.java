package dev.ebb.worker.migration;

import dev.ebb.cluster.io.EventLoop;
import java.time.Duration;

/** Limits the bytes that all of a worker's migrations send and receive while their tasks run. */
final class CopyPacer {
  /** 16 MB/s, which takes about a fifth of a small VM's core. */
  private static final long NANOS_PER_BYTE = 60;

  private final EventLoop loop;
  private long paidUntilNanos;

  CopyPacer(EventLoop loop) {
    this.loop = loop;
    paidUntilNanos = loop.getNanoTime();
  }

  /** Accounts for a chunk, and returns the time before which its migration must not go on. */
  long chargeChunk(int byteCount) {
    long nowNanos = loop.getNanoTime();
    paidUntilNanos = nowNanos + Math.max(paidUntilNanos - nowNanos, 0) + byteCount * NANOS_PER_BYTE;
    return paidUntilNanos;
  }

  void runAt(long nanoTime, Runnable action) {
    loop.schedule(Duration.ofNanos(Math.max(nanoTime - loop.getNanoTime(), 0)), action);
  }
}

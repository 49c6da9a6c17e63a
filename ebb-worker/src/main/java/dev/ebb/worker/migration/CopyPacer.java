package dev.ebb.worker.migration;

import dev.ebb.cluster.io.EventLoop;
import java.time.Duration;

/**
 * Limits the bytes that all of a worker's migrations send and receive while their tasks run, to
 * what fits beside the load that the worker had before they began.
 */
final class CopyPacer {
  /** What a byte costs a small VM to encode and send, or to receive and cache. */
  private static final double CPU_NANOS_PER_BYTE = 15;

  private static final double TARGET_LOAD = 0.8;
  private static final double MIN_SHARE = 0.1;
  private static final double MAX_SHARE = 0.25;

  /** Such a worker misses its latency anyway, and needs its tasks gone soon. */
  private static final double SATURATED_LOAD = 0.9;

  private final EventLoop loop;
  private double share = MAX_SHARE;
  private long paidUntilNanos;
  private boolean hasCopied;

  CopyPacer(EventLoop loop) {
    this.loop = loop;
    paidUntilNanos = loop.getNanoTime();
  }

  /** Takes the busy fraction of the core since the last call. */
  void setWorkerLoad(double load) {
    if (!hasCopied) {
      share =
          load > SATURATED_LOAD ? MAX_SHARE : Math.clamp(TARGET_LOAD - load, MIN_SHARE, MAX_SHARE);
    }
    hasCopied = false;
  }

  /** Accounts for a chunk, and returns the time before which its migration must not go on. */
  long chargeChunk(int byteCount) {
    hasCopied = true;
    long nowNanos = loop.getNanoTime();
    long delayNanos = (long) (byteCount * CPU_NANOS_PER_BYTE / share);
    paidUntilNanos = nowNanos + Math.max(paidUntilNanos - nowNanos, 0) + delayNanos;
    return paidUntilNanos;
  }

  void runAt(long nanoTime, Runnable action) {
    loop.schedule(Duration.ofNanos(Math.max(nanoTime - loop.getNanoTime(), 0)), action);
  }
}

package dev.ebb.benchmarks.search;

import java.time.Duration;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/** Latencies by the second of real time in which their positions were due. Thread-safe. */
final class LatencyTimeline {
  private static final int SIGNIFICANT_DIGITS = 3;

  private final long startNanos = System.nanoTime();
  private final NavigableMap<Long, Histogram> millisBySecond = new TreeMap<>();
  private long lastReceiptNanos = startNanos;
  private long lastLatencyMillis;

  synchronized void addReceipt(long dueNanos, long receiptNanos) {
    lastReceiptNanos = receiptNanos;
    lastLatencyMillis = Math.max(0, TimeUnit.NANOSECONDS.toMillis(receiptNanos - dueNanos));
    millisBySecond
        .computeIfAbsent(toSecond(dueNanos), _ -> new Histogram(SIGNIFICANT_DIGITS))
        .recordValue(lastLatencyMillis);
  }

  long getCurrentSecond() {
    return toSecond(System.nanoTime());
  }

  /** Returns the latencies, in milliseconds, of what has arrived so far of the interval. */
  synchronized Histogram getLatencies(long startSecond, long endSecond) {
    var sum = new Histogram(SIGNIFICANT_DIGITS);
    millisBySecond.subMap(startSecond, endSecond).values().forEach(sum::add);
    return sum;
  }

  synchronized Duration getTimeSinceReceipt() {
    return Duration.ofNanos(System.nanoTime() - lastReceiptNanos);
  }

  /** Returns how long ago the output that arrived last was due. */
  synchronized Duration estimateBacklog() {
    return getTimeSinceReceipt().plusMillis(lastLatencyMillis);
  }

  private long toSecond(long nanos) {
    return TimeUnit.NANOSECONDS.toSeconds(nanos - startNanos);
  }
}

package dev.ebb.benchmarks.checker;

import dev.ebb.benchmarks.workload.LoadClock;
import dev.ebb.benchmarks.workload.Workload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Measures the time from each alert's scheduled send time to its receipt. Thread-safe. */
public final class LatencyRecorder {
  /** The latency distribution of a set of alerts. */
  public record Summary(long alertCount, double p50Millis, double p99Millis, double maxMillis) {
    static Summary of(Histogram micros) {
      return new Summary(
          micros.getTotalCount(),
          micros.getValueAtPercentile(50) / 1e3,
          micros.getValueAtPercentile(99) / 1e3,
          micros.getMaxValue() / 1e3);
    }
  }

  /** The alerts that were scheduled in the 10 s from {@code startSeconds} into the timed phase. */
  public record Window(long startSeconds, Summary summary) {}

  public static final int WINDOW_MILLIS = 10_000;
  private static final int SIGNIFICANT_DIGITS = 3;

  private final Workload workload;
  private final LoadClock clock;
  private final List<Histogram> windows;
  private final Histogram interval = new Histogram(SIGNIFICANT_DIGITS);
  private final Histogram lowScores = new Histogram(SIGNIFICANT_DIGITS);
  private final StallTimeline stalls = new StallTimeline();
  private long lastReceiptMillis;

  LatencyRecorder(Workload workload, LoadClock clock) {
    this.workload = workload;
    this.clock = clock;
    long windowCount =
        Math.ceilDiv(workload.getEndMillis() - workload.getWarmUpMillis(), WINDOW_MILLIS);
    this.windows =
        Stream.generate(() -> new Histogram(SIGNIFICANT_DIGITS)).limit(windowCount).toList();
  }

  /** Reads the clock, and returns a listener that records alerts as received at that time. */
  ReceiptListener stampReceipt() {
    long receiptMicros = clock.getMicros();
    return (truck, timestamp, _, isLowScore) ->
        recordAlert(truck, timestamp, receiptMicros, isLowScore);
  }

  synchronized void recordAlert(int truck, long timestamp, long receiptMicros, boolean isLowScore) {
    long sendMillis = workload.getSendMillis(truck, timestamp);
    if (sendMillis < 0 || sendMillis >= workload.getEndMillis()) {
      return; // No such position exists, which the verifier reports.
    }
    lastReceiptMillis = receiptMicros / 1_000;
    // The difference is negative only if the generator's machine has a clock that is ahead.
    long latencyMicros = Math.max(0, receiptMicros - sendMillis * 1_000);
    interval.recordValue(latencyMicros);
    stalls.recordAlert(sendMillis, lastReceiptMillis);
    long timedMillis = sendMillis - workload.getWarmUpMillis();
    if (timedMillis >= 0) {
      windows.get((int) (timedMillis / WINDOW_MILLIS)).recordValue(latencyMicros);
      if (isLowScore) {
        lowScores.recordValue(latencyMicros);
      }
    }
  }

  /** Summarizes the alerts that were received since the previous call, warm-up included. */
  public synchronized Summary takeIntervalSummary() {
    Summary summary = Summary.of(interval);
    interval.reset();
    return summary;
  }

  /** Summarizes the timed phase. */
  public synchronized Summary getOverallSummary() {
    var overall = new Histogram(SIGNIFICANT_DIGITS);
    windows.forEach(overall::add);
    return Summary.of(overall);
  }

  /** Summarizes the {@code low_score} alerts of the timed phase. */
  public synchronized Summary getLowScoreSummary() {
    return Summary.of(lowScores);
  }

  public synchronized List<Window> getWindows() {
    var result = new ArrayList<Window>();
    for (int i = 0; i < windows.size(); i++) {
      result.add(new Window((long) i * WINDOW_MILLIS / 1_000, Summary.of(windows.get(i))));
    }
    return result;
  }

  /** Returns the window with the highest p99. */
  public Window getWorstWindow() {
    return Collections.max(
        getWindows(), Comparator.comparingDouble(window -> window.summary().p99Millis()));
  }

  public StallTimeline getStalls() {
    return stalls;
  }

  public synchronized long getLastReceiptMillis() {
    return lastReceiptMillis;
  }
}

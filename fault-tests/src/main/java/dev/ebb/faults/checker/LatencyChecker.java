package dev.ebb.faults.checker;

import dev.ebb.faults.history.Entry;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import org.HdrHistogram.Histogram;

/** Checks the latency from an event's scheduled send time to the receipt of its output. */
final class LatencyChecker {
  private static final long P99_LIMIT_MS = 300;
  private static final long MIGRATION_LIMIT_MS = 1000;
  private static final long FAILOVER_LIMIT_MS = 5000;

  private final Report report;
  private final Collection<EventRecord> events;

  LatencyChecker(Report report, Collection<EventRecord> events) {
    this.report = report;
    this.events = events;
  }

  void checkWindows(List<Entry.Window> windows) {
    report.addStatistic(
        "latency, whole run: " + formatLatencies(measureLatencies(0, Long.MAX_VALUE)));
    windows.forEach(this::checkWindow);
  }

  private void checkWindow(Entry.Window window) {
    Histogram latencies =
        window.condition() == Entry.Condition.NO_CONSUMER
            ? measureAcknowledgements(window)
            : measureLatencies(window.startMs(), window.endMs());
    long outputGapMs = findLongestOutputGapMs(window);
    String summary =
        "%s for %d s: %s, longest gap between outputs %d ms"
            .formatted(
                window.condition(),
                (window.endMs() - window.startMs()) / 1000,
                formatLatencies(latencies),
                outputGapMs);
    report.addStatistic("latency, " + summary);
    boolean hasFailure =
        events.stream()
            .anyMatch(
                event ->
                    event.failure != null && isSentIn(event, window.startMs(), window.endMs()));
    if (window.condition() == Entry.Condition.MIGRATIONS) {
      // Clients do not know which workers are involved. A global pause shows as a gap in all
      // outputs.
      if (hasFailure
          || latencies.getMaxValue() > MIGRATION_LIMIT_MS
          || outputGapMs > P99_LIMIT_MS) {
        report.addViolation(Promise.P4_LIVE_MIGRATION, summary);
      }
    } else if (window.condition() == Entry.Condition.SINGLE_FAULT) {
      // One producer's delivery timeout is below the limit, so its failures are no violation.
      if (latencies.getMaxValue() > FAILOVER_LIMIT_MS) {
        report.addViolation(Promise.TIMELY_FAILOVER, summary);
      }
    } else if (hasFailure || latencies.getValueAtPercentile(99) >= P99_LIMIT_MS) {
      report.addViolation(Promise.P5_LATENCY, summary);
    }
  }

  private Histogram measureLatencies(long startMs, long endMs) {
    var latencies = new Histogram(3);
    for (EventRecord event : events) {
      if (event.receipt != null && isSentIn(event, startMs, endMs)) {
        latencies.recordValue(Math.max(0, event.receipt.timeMs() - event.send.timeMs()));
      }
    }
    return latencies;
  }

  private Histogram measureAcknowledgements(Entry.Window window) {
    var latencies = new Histogram(3);
    for (EventRecord event : events) {
      if (event.acknowledgement != null && isSentIn(event, window.startMs(), window.endMs())) {
        latencies.recordValue(Math.max(0, event.acknowledgement.timeMs() - event.send.timeMs()));
      }
    }
    return latencies;
  }

  private long findLongestOutputGapMs(Entry.Window window) {
    var times = new TreeSet<>(List.of(window.startMs(), window.endMs()));
    for (EventRecord event : events) {
      if (event.receipt != null) {
        times.add(Math.clamp(event.receipt.timeMs(), window.startMs(), window.endMs()));
      }
    }
    long previousMs = window.startMs();
    long longestGapMs = 0;
    for (long timeMs : times) {
      longestGapMs = Math.max(longestGapMs, timeMs - previousMs);
      previousMs = timeMs;
    }
    return longestGapMs;
  }

  private static boolean isSentIn(EventRecord event, long startMs, long endMs) {
    return event.send.timeMs() >= startMs && event.send.timeMs() < endMs;
  }

  private static String formatLatencies(Histogram latencies) {
    return "p50 %d ms, p99 %d ms, max %d ms"
        .formatted(
            latencies.getValueAtPercentile(50),
            latencies.getValueAtPercentile(99),
            latencies.getMaxValue());
  }
}

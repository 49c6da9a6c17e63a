package dev.ebb.benchmarks.command;

import dev.ebb.benchmarks.checker.LatencyRecorder;
import dev.ebb.benchmarks.checker.StallTimeline;
import dev.ebb.benchmarks.checker.Totals;
import dev.ebb.benchmarks.checker.Verdict;
import dev.ebb.benchmarks.cluster.FaultInjector;
import dev.ebb.benchmarks.generator.Generator;
import dev.ebb.benchmarks.workload.LoadClock;
import java.time.Instant;
import java.util.Locale;
import java.util.function.Function;
import picocli.CommandLine;

/** The console output of the commands. Numbers are formatted alike in every locale. */
final class Report {
  private Report() {}

  @SuppressWarnings("AnnotateFormatMethod") // The annotation's library is not a dependency.
  static String formatText(String format, Object... arguments) {
    return String.format(Locale.ROOT, format, arguments);
  }

  static void printLine(String format, Object... arguments) {
    System.out.println(formatText(format, arguments));
  }

  /** Prints the verdict, and returns the exit code that it implies. */
  static int printVerdict(Verdict verdict) {
    if (verdict.isCorrect()) {
      printLine("verdict: CORRECT, %s", describeTotals(verdict.expected()));
      return CommandLine.ExitCode.OK;
    }
    verdict.examples().forEach(example -> printLine("  %s", example));
    printLine("expected: %s", describeTotals(verdict.expected()));
    printLine("received: %s", describeTotals(verdict.received()));
    printLine("verdict: WRONG, %,d violations", verdict.violationCount());
    return CommandLine.ExitCode.SOFTWARE;
  }

  static void printLatency(LatencyRecorder latency) {
    printLatency(latency, _ -> "");
  }

  /** Appends the text of {@code suffix} to each window's line. */
  static void printLatency(
      LatencyRecorder latency, Function<LatencyRecorder.Window, String> suffix) {
    for (LatencyRecorder.Window window : latency.getWindows()) {
      printLine(
          "  window at %4d s: %s%s",
          window.startSeconds(), describeLatency(window.summary()), suffix.apply(window));
    }
    LatencyRecorder.Window worst = latency.getWorstWindow();
    printLine("latency: %s", describeLatency(latency.getOverallSummary()));
    if (latency.getLowScoreSummary().alertCount() > 0) {
      printLine("low_score alerts: %s", describeLatency(latency.getLowScoreSummary()));
    }
    printLine(
        "late windows: %d of %d",
        latency.getWindows().stream()
            .filter(window -> window.summary().p99Millis() >= StallTimeline.LATENCY_LIMIT_MILLIS)
            .count(),
        latency.getWindows().size());
    printLine(
        "worst 10 s window: p99 %.0f ms, at %d s",
        worst.summary().p99Millis(), worst.startSeconds());
  }

  static void printStall(FaultInjector.Injection injection, StallTimeline stalls, LoadClock clock) {
    long faultMillis = clock.getMillis() - injection.time().until(Instant.now()).toMillis();
    StallTimeline.Stall stall = stalls.findStall(faultMillis);
    printLine(
        "fault %s at %s: alerts resumed after %d ms, with %.0f%% within %d ms meanwhile; backlog"
            + " gone after %d ms; latest alert %d ms",
        injection.fault(),
        injection.time(),
        stall.resumeMillis(),
        100 * stall.timelyShare(),
        StallTimeline.LATENCY_LIMIT_MILLIS,
        stall.catchUpMillis(),
        stall.maxLatencyMillis());
  }

  static void printGenerator(Generator generator) {
    printLine(
        "generator: %,d timed events, at most %,d ms behind its schedule",
        generator.getTimedEventCount(), generator.getMaxLagMillis());
  }

  private static String describeTotals(Totals totals) {
    return formatText(
        "%,d positions, %,d alerts, %,d rejects",
        totals.positionCount(), totals.alertCount(), totals.rejectCount());
  }

  private static String describeLatency(LatencyRecorder.Summary summary) {
    return formatText(
        "p50 %.0f ms, p99 %.0f ms, max %.0f ms (%,d alerts)",
        summary.p50Millis(), summary.p99Millis(), summary.maxMillis(), summary.alertCount());
  }
}

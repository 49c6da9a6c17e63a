package dev.ebb.peers.harness;

import java.util.Locale;

/** The figures of a run in which every answer was correct. */
record Result(String setupName, int rate, ClientReport report, CpuMeter.Usage usage) {
  static final String HEADER =
      "setup                  events/s  sustained  events/CPU-s  brokers  p50 ms  p99 ms  max ms";

  String formatRow() {
    return String.format(
        Locale.ROOT,
        "%-19s %,11d  %9s  %,12.0f  %6.0f%%  %6d  %6d  %6d",
        setupName,
        rate,
        report.isSustained() ? "yes" : "no",
        report.eventCount() / usage.totalSeconds(),
        100 * usage.brokerSeconds() / usage.totalSeconds(),
        report.overall().p50Ms(),
        report.overall().p99Ms(),
        report.overall().maxMs());
  }
}

package dev.ebb.benchmarks.command;

import dev.ebb.benchmarks.checker.Checker;
import dev.ebb.benchmarks.checker.LatencyRecorder;
import dev.ebb.benchmarks.generator.Generator;
import dev.ebb.benchmarks.workload.LoadClock;
import dev.ebb.benchmarks.workload.Workload;
import java.io.IOException;
import java.util.List;

/** Observes one part of a run while the run is in progress. All calls come from one thread. */
interface Probe {
  /** Is called several times per second. An exception ends the run. */
  void poll() throws IOException, InterruptedException;

  /** Returns this probe's columns of a progress line. */
  default List<String> getColumns() {
    return List.of();
  }

  /** Reports the time into the timed phase, which is negative before it, and the scheduled rate. */
  static Probe ofSchedule(Workload workload, LoadClock clock) {
    return new Probe() {
      @Override
      public void poll() {}

      @Override
      public List<String> getColumns() {
        long millis = clock.getMillis();
        boolean isLoading = millis >= 0 && millis < workload.getEndMillis();
        double rate = isLoading ? workload.getProfile().getRateAt(millis / 1e3) : 0;
        return List.of(
            Report.formatText("%5d s", Math.round((millis - workload.getWarmUpMillis()) / 1e3)),
            Report.formatText("offered %,9.0f/s", rate));
      }
    };
  }

  /** Reports the rate at which the producers accepted events since the previous line. */
  static Probe ofGenerator(Generator generator) {
    return new Probe() {
      private long previousCount = generator.getEventCount();
      private long previousNanos = System.nanoTime();

      @Override
      public void poll() {}

      @Override
      public List<String> getColumns() {
        long count = generator.getEventCount();
        long nanos = System.nanoTime();
        double rate = (count - previousCount) * 1e9 / (nanos - previousNanos);
        previousCount = count;
        previousNanos = nanos;
        return List.of(Report.formatText("sent %,9.0f/s", rate));
      }
    };
  }

  /** Reports the p99 latency of the alerts that arrived since the previous line. */
  static Probe ofChecker(Checker checker, LatencyRecorder latency) {
    return new Probe() {
      @Override
      public void poll() {
        checker.throwIfFailed();
      }

      @Override
      public List<String> getColumns() {
        LatencyRecorder.Summary summary = latency.takeIntervalSummary();
        String p99 =
            summary.alertCount() == 0 ? "-" : Report.formatText("%.0f", summary.p99Millis());
        return List.of(Report.formatText("p99 %5s ms", p99));
      }
    };
  }
}

package dev.ebb.benchmarks.baselines;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.planner.ClusterSnapshot;
import dev.ebb.planner.Plan;
import dev.ebb.planner.Planner;
import dev.ebb.planner.ScalingPolicy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Appends one CSV line per report to a file, for benchmarks that need figures per worker. */
final class TracingPlanner implements Planner {
  private static final String HEADER =
      "time_ms,node,interval_ns,serving_ns,loop_ns,compiler_ns,background_ns,execution_ns,"
          + "records,messages,peers,latency_p99_ms,tasks,state_bytes,migration_pauses_ms\n";

  private final Planner delegate;
  private final Path traceFile;
  private final StringBuilder pendingLines = new StringBuilder();

  TracingPlanner(Planner delegate, Path traceFile) {
    this.delegate = delegate;
    this.traceFile = traceFile;
  }

  @Override
  public void observe(NodeId worker, long nowNanos, WorkerReport report) {
    LongStream.of(
            System.currentTimeMillis(),
            worker.value(),
            report.intervalNanos(),
            report.cpuTime().servingNanos(),
            report.cpuTime().loopNanos(),
            report.cpuTime().compilerNanos(),
            report.cpuTime().backgroundNanos(),
            sumOverTasks(report, TaskReport::executionNanos),
            sumOverTasks(report, TaskReport::processedRecords),
            report.messageCount(),
            report.peerCount(),
            Objects.requireNonNullElse(WorkerReport.computeLatencyP99Ms(List.of(report)), -1),
            report.tasks().size(),
            sumOverTasks(report, TaskReport::stateBytes))
        .forEach(value -> pendingLines.append(value).append(','));
    pendingLines.append(
        report.migrationPausesMs().stream()
            .map(String::valueOf)
            .collect(Collectors.joining(" ", "", "\n")));
    delegate.observe(worker, nowNanos, report);
  }

  @Override
  public Plan plan(long nowNanos, ClusterSnapshot snapshot, ScalingPolicy policy) {
    writePendingLines();
    return delegate.plan(nowNanos, snapshot, policy);
  }

  private void writePendingLines() {
    try {
      if (!Files.exists(traceFile)) {
        Files.writeString(traceFile, HEADER);
      }
      Files.writeString(traceFile, pendingLines, StandardOpenOption.APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot append to the trace file " + traceFile, e);
    }
    pendingLines.setLength(0);
  }

  private static long sumOverTasks(WorkerReport report, ToLongFunction<TaskReport> value) {
    return report.tasks().stream().mapToLong(value).sum();
  }
}

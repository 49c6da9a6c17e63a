package dev.ebb.planner.estimate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.CpuTime;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.trace.TraceReport;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ObservationTest {
  private static final long NANOS_PER_MS = 1_000_000;

  /** The loop is busy for 800 ms, of which the task executes for 400. */
  @ParameterizedTest
  @CsvSource({
    "the loop has the core, 900, 800, 0, 400",
    "other threads preempt it, 800, 400, 100, 200",
    "user code sleeps, 40, 40, 0, 400",
    "both, 140, 40, 100, 300"
  })
  void countsBlockedButNotPreemptedTimeAsExecution(
      String description, long servingMs, long loopMs, long compilerMs, long expectedMs) {
    var task =
        new TaskReport(
            new TaskId(0, 0),
            TaskReport.Phase.RUNNING,
            "",
            0,
            0,
            100,
            0,
            400 * NANOS_PER_MS,
            List.of(),
            0,
            0,
            0,
            false,
            0);
    var cpuTime =
        new CpuTime(servingMs * NANOS_PER_MS, loopMs * NANOS_PER_MS, compilerMs * NANOS_PER_MS, 0);
    var report =
        new WorkerReport(
            1_000 * NANOS_PER_MS,
            1,
            800 * NANOS_PER_MS,
            0,
            cpuTime,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            List.of(),
            List.of(),
            List.of(task),
            TraceReport.EMPTY);

    double cpuNanos = Observation.of(new NodeId(1), 0, report).getCpuNanos(task);

    assertThat(cpuNanos / NANOS_PER_MS)
        .as(description)
        .isCloseTo((double) expectedMs, within(0.01));
  }
}

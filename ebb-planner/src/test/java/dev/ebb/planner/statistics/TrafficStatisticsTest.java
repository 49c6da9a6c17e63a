package dev.ebb.planner.statistics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.CpuTime;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.trace.TraceReport;
import dev.ebb.planner.model.Traffic;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TrafficStatisticsTest {
  private static final long MESSAGE_COUNT = 500;
  private static final long REMOTE_RECORDS = 1000;

  @ParameterizedTest
  @CsvSource({"4, 25, 300", "0, 0, 500"})
  void linksCostMessagesOnlyWithoutRelays(
      int directPeerCount, double expectedPerLink, double expectedPerWorker) {
    Traffic traffic = projectTraffic(directPeerCount);

    assertThat(traffic.messagesPerLink()).isEqualTo(expectedPerLink);
    assertThat(traffic.messagesPerWorker()).isEqualTo(expectedPerWorker);
  }

  private static Traffic projectTraffic(int directPeerCount) {
    var task =
        new TaskReport(
            new TaskId(0, 0),
            TaskReport.Phase.RUNNING,
            "",
            1000,
            0,
            1000,
            100_000,
            0,
            List.of(),
            0,
            0,
            0,
            false,
            0);
    var report =
        new WorkerReport(
            Duration.ofSeconds(1).toNanos(),
            1,
            0,
            0,
            CpuTime.ofLoop(0),
            0,
            REMOTE_RECORDS,
            0,
            MESSAGE_COUNT,
            directPeerCount,
            0,
            0,
            List.of(),
            List.of(),
            List.of(task),
            TraceReport.EMPTY);
    var statistics = new TrafficStatistics(1, Integer.MAX_VALUE);
    statistics.recordReport(report, new WorkerStatistics());
    return statistics.projectTraffic(1000, Duration.ofMillis(50), 20);
  }
}

package dev.ebb.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.PeerBytes;
import dev.ebb.cluster.control.WorkerReport;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReportsTest {
  private static final Incarnation FIRST = new Incarnation(new NodeId(1), 1);
  private static final Incarnation SECOND = new Incarnation(new NodeId(2), 2);
  private static final WorkerReport REPORT = Fixtures.createWorkerReport(0);
  private static final double REPORTS_PER_SECOND = 1e9 / REPORT.intervalNanos();

  private final Reports reports = new Reports();

  @Test
  void sumsAllTrafficAndTheLatestRatesOfCurrentWorkers() {
    addReport(FIRST, Map.of("handoff", new PeerBytes(100, 10)));
    addReport(FIRST, Map.of("handoff", new PeerBytes(200, 20)));
    addReport(SECOND, Map.of("handoff", new PeerBytes(400, 0), "relay", new PeerBytes(5, 5)));
    reports.removeIf(SECOND::equals);

    assertThat(reports.summarizeTraffic())
        .isEqualTo(
            Map.of(
                "handoff",
                new ClusterStatus.Traffic(
                    700, 30, 200 * REPORTS_PER_SECOND, 20 * REPORTS_PER_SECOND),
                "relay",
                new ClusterStatus.Traffic(5, 5, 0, 0)));
  }

  @Test
  void aReportWithoutAnIntervalAddsBytesAndNoRate() {
    reports.add(FIRST, WorkerReport.createEmpty(1));
    reports.addTraffic(FIRST, Map.of("standby", new PeerBytes(100, 10)));

    assertThat(reports.summarizeTraffic())
        .isEqualTo(Map.of("standby", new ClusterStatus.Traffic(100, 10, 0, 0)));
  }

  private void addReport(Incarnation worker, Map<String, PeerBytes> traffic) {
    reports.add(worker, REPORT);
    reports.addTraffic(worker, traffic);
  }
}

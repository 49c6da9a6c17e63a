package dev.ebb.coordinator;

import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.Ownership;
import dev.ebb.coordinator.state.ClusterState;
import java.util.List;
import java.util.Objects;

/**
 * Finds the input topics of which a partition takes no records. No handoff may reveal that to the
 * other tasks, whose partitions must not turn idle while a producer waits for it.
 */
final class InputAvailability {
  private final ClusterState state;
  private final Reports reports;
  private final FailureDetector detector;
  private List<Integer> unavailableChains = List.of();

  InputAvailability(ClusterState state, Reports reports, FailureDetector detector) {
    this.state = state;
    this.reports = reports;
    this.detector = detector;
    updateChains();
  }

  /** Returns the source chains that had a task down at the last {@link #updateChains}. */
  List<Integer> getUnavailableChains() {
    return unavailableChains;
  }

  void updateChains() {
    Deployment deployment = Objects.requireNonNull(state.getDeployment());
    unavailableChains =
        state.getOwnerships().getRecords().stream()
            .filter(record -> deployment.chains().get(record.task().chain()).isSource())
            .filter(record -> !isRunning(record))
            .map(record -> record.task().chain())
            .distinct()
            .toList();
  }

  private boolean isRunning(Ownership record) {
    if (record.owner() == null || !detector.hasCurrentHeartbeat(record.owner())) {
      return false;
    }
    TaskReport report =
        reports.getLatestTaskReport(new Route(record.task(), record.epoch(), record.owner()));
    return report != null
        && (report.phase() == TaskReport.Phase.RUNNING
            || report.phase() == TaskReport.Phase.MIGRATING);
  }
}

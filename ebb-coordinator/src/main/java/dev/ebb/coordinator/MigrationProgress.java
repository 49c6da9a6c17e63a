package dev.ebb.coordinator;

import dev.ebb.api.compat.Revision;
import dev.ebb.cluster.DataMigration;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.Ownership;
import dev.ebb.coordinator.state.ClusterState;
import dev.ebb.coordinator.state.DeploymentState;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A leader's view of a {@link DataMigration}. */
final class MigrationProgress {
  private static final int FINAL_LEVEL = Revision.LATEST.getNumber();

  private final ClusterState state;
  private final Proposer proposer;
  private final Reports reports;
  private final Supplier<Set<NodeId>> coordinators;
  private final Predicate<Incarnation> isConnected;

  /** Until then, the deploy's stored failure may be one that the raise of the level has ended. */
  private boolean hasAttemptedFormUpgrade;

  MigrationProgress(
      ClusterState state,
      Proposer proposer,
      Reports reports,
      Supplier<Set<NodeId>> coordinators,
      Predicate<Incarnation> isConnected) {
    this.state = state;
    this.proposer = proposer;
    this.reports = reports;
    this.coordinators = coordinators;
    this.isConnected = isConnected;
  }

  void recordCommands(List<Command> commands) {
    hasAttemptedFormUpgrade |=
        commands.stream().anyMatch(Command.ProposeFormUpgrade.class::isInstance);
  }

  /** Waits until all tasks run, so that a refused cluster can still return to its release. */
  void raiseLevelIfReady() {
    if (state.getFeatureLevel() < FINAL_LEVEL
        && findNodeWait().isEmpty()
        && listReports().stream().filter(MigrationProgress::isRunning).count() == countTasks()) {
      proposer.propose(new Command.RaiseFeatureLevel(FINAL_LEVEL));
    }
  }

  String describeWait() {
    return findRefusal()
        .map(DataMigration.REFUSAL_PREFIX::concat)
        .orElseGet(
            () ->
                "the data is being migrated: "
                    + findWait()
                        .orElseGet(
                            () ->
                                "%d of %d tasks have their final checkpoints"
                                    .formatted(listFinalCheckpoints().size(), countTasks())));
  }

  /** Returns the name of each task's final checkpoint, once nothing else is left to do. */
  Optional<SortedMap<TaskId, String>> findFinalCheckpoints() {
    return Optional.of(listFinalCheckpoints())
        .filter(checkpoints -> checkpoints.size() == countTasks() && findWait().isEmpty());
  }

  private Optional<String> findRefusal() {
    DeploymentState deployments = state.getDeploymentState();
    if (deployments.getCandidate() != null) {
      return Optional.empty();
    }
    Optional<String> stoppedTask =
        listReports().stream()
            .filter(report -> report.phase() == TaskReport.Phase.STOPPED)
            .findFirst()
            .map(report -> report.task() + " is stopped: " + report.detail());
    return stoppedTask.or(
        () ->
            Optional.ofNullable(deployments.getFailure())
                .filter(_ -> hasAttemptedFormUpgrade && getDeployment().hasLegacyForm()));
  }

  private Optional<String> findWait() {
    return findNodeWait().or(this::findMetadataWait);
  }

  /** Each coordinator stores the connectors' settings before it joins. */
  private Optional<String> findNodeWait() {
    for (NodeId coordinator : coordinators.get()) {
      Member member = state.getMembership().getMember(coordinator);
      if (member == null || !isConnected.test(member.getIncarnation())) {
        return Optional.of("the coordinator " + coordinator + " has not joined");
      }
    }
    return state.getFeatureLevel() < FINAL_LEVEL
        ? state.getMembership().findLevelRefusal(FINAL_LEVEL, coordinators.get())
        : Optional.empty();
  }

  private Optional<String> findMetadataWait() {
    if (state.getRecovery().isPending() || state.getFeatureLevel() < FINAL_LEVEL) {
      return Optional.of("the logs are being replayed");
    }
    DeploymentState deployments = state.getDeploymentState();
    return getDeployment().hasLegacyForm()
            || deployments.getCandidate() != null
            || deployments.getOutdatedTaskCount() > 0
        ? Optional.of("a version of the pipeline is being deployed")
        : Optional.empty();
  }

  private SortedMap<TaskId, String> listFinalCheckpoints() {
    var checkpoints = new TreeMap<TaskId, String>();
    for (TaskReport report : listReports()) {
      Ownership record = Objects.requireNonNull(state.getOwnerships().getRecord(report.task()));
      String name = record.checkpoint();
      if (name != null && report.detail().equals(DataMigration.FINAL_CHECKPOINT_PREFIX + name)) {
        checkpoints.put(report.task(), name);
      }
    }
    return checkpoints;
  }

  private List<TaskReport> listReports() {
    return state.getOwnerships().listLiveRoutes().stream()
        .flatMap(route -> findReport(route).stream())
        .toList();
  }

  private Optional<TaskReport> findReport(Route route) {
    return Optional.ofNullable(reports.getTaskReport(route));
  }

  private static boolean isRunning(TaskReport report) {
    return report.phase() == TaskReport.Phase.RUNNING;
  }

  private int countTasks() {
    return state.getOwnerships().getRecords().size();
  }

  private Deployment getDeployment() {
    return Objects.requireNonNull(state.getDeployment());
  }
}

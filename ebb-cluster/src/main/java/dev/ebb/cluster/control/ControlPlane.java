package dev.ebb.cluster.control;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.catalog.CatalogAnswer;
import dev.ebb.cluster.catalog.CatalogClient;
import dev.ebb.cluster.catalog.CatalogQuery;
import dev.ebb.cluster.catalog.Connector;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Candidate;
import dev.ebb.cluster.metadata.ClusterDescription;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.Ownership;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A joined node's view of the coordinators. It keeps its last routes while they are unreachable.
 * Calls, completions and callbacks are on the client's loop.
 */
public interface ControlPlane extends MetadataClient, CatalogClient {
  Member getSelf();

  /** Returns the random id that the cluster got with its deployment. */
  String getClusterId();

  /** Returns the latest known version of the pipeline. Its number never falls. */
  Deployment getDeployment();

  /** Returns the version that a deploy asks the workers to load, or null. */
  @Nullable Candidate getCandidate();

  /** Returns the latest known route, or null before the first assignment. Its epoch never falls. */
  @Nullable Route getRoute(TaskId task);

  /** Returns the group commit interval that the planner has chosen. */
  default Duration getFlushInterval() {
    return Duration.ofNanos(getTickSchedule().intervalNanos());
  }

  TickSchedule getTickSchedule();

  /**
   * Returns whether the table {@code name} is being loaded, or no leader has said that it is not.
   */
  boolean mayBeLoadingTable(String name);

  /** Returns the tasks for which the leader has announced that lookups wait. */
  default List<TaskId> listLoadingTasks() {
    return List.of();
  }

  /** Returns what the leader has announced of {@link TaskProgress#rowRequests}. */
  List<RowRequest> listRowRequests();

  /** See {@link ControlMessage.SilentNodes}. */
  default boolean isSilent(NodeId node) {
    return false;
  }

  /** Reads an ownership record that is no older than the task's route. The future never fails. */
  CompletableFuture<Ownership> describeTask(TaskId task);

  /** Returns the record that came with {@code route}, which must name this node, or a later one. */
  default Optional<Ownership> findOwnRecord(Route route) {
    return Optional.empty();
  }

  /** Reads the metadata that a backup keeps. The future never fails. */
  default CompletableFuture<ClusterDescription> describeCluster(long nowMs) {
    return queryCatalog(new CatalogQuery.ReadContent())
        .thenApply(answer -> ((CatalogAnswer.Content) answer).snapshot())
        .thenApply(
            catalog -> new ClusterDescription(getClusterId(), nowMs, getDeployment(), catalog));
  }

  /**
   * Returns for each of {@code retentionsMs} the present time without the forward clock jumps
   * within that retention. It also reports this worker's clock. The future never fails.
   */
  CompletableFuture<List<Long>> readRetentionTimes(List<Long> retentionsMs);

  /** Sends {@code report} to the leader, or discards it if there is none. */
  void sendReport(WorkerReport report, BilledUsage usage, Map<String, PeerBytes> traffic);

  /** Sends {@code problem} to the leader, or discards it if there is none. */
  void reportProblem(ControlMessage.Problem problem);

  /** Sends {@code referrals} to the leader, or discards them if there is none. */
  default void reportReferrals(List<Referral> referrals) {}

  /** Sends this worker's {@code detours} to the leader, or discards them if there is none. */
  default void reportDetours(List<Referral> detours) {}

  /** Returns the latest announcement of {@link ControlMessage.Detours}. */
  default Set<Referral> getDetours() {
    return Set.of();
  }

  /** Returns the running connectors, as of the leader's latest announcement. */
  default List<Connector> getConnectors() {
    return List.of();
  }

  /** Sends {@code reports} to the leader, or discards them if there is none. */
  default void reportConnectors(List<ConnectorReport> reports) {}

  /** Sends {@code abort} to the leader, or discards it if there is none. */
  void reportAbort(ControlMessage.MigrationAborted abort);

  /** Sends {@code overload} to the leader, or discards it if there is none. */
  default void reportOverload(ControlMessage.Overloaded overload) {}

  /** Keeps this leader and all later ones informed of the standbys that are ready here. */
  default void reportStandbys(ControlMessage.ReadyStandbys standbys) {}

  /** Opens another session of this incarnation. Call it on {@code otherLoop}. */
  WatchdogSession openWatchdogSession(EventLoop otherLoop);

  void addListener(Listener listener);

  /** Receives what the leader announces. */
  interface Listener {
    /** Reports changed routes. Epochs may be skipped. */
    default void onRoutesChanged(List<Route> routes) {}

    default void onMembersChanged() {}

    /** Reports that this standby will soon be active. Reports may repeat. */
    default void onAllocated() {}

    /** Reports that the deployment or the candidate may have changed. */
    default void onDeploymentChanged() {}

    /** Reports that the running connectors may have changed. */
    default void onConnectorsChanged() {}

    /** Reports that other workers have referred clients to this one. */
    default void onReferrals(List<Referral> referrals) {}

    default void onMigrationRequested(ControlMessage.Migrate request) {}

    default void onStandbysAssigned(ControlMessage.AssignStandbys assignment) {}

    /** See {@link ControlMessage.PrepareRecovery}. */
    default void onRecoveryExpected(TaskId task, int epoch) {}

    /** Reports that this incarnation is fenced, and must stop. */
    default void onFenced() {}
  }
}

package dev.ebb.cluster.control;

import dev.ebb.api.compat.Revision;
import dev.ebb.api.compat.Since;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.catalog.CatalogQuery;
import dev.ebb.cluster.catalog.Connector;
import dev.ebb.cluster.io.ClusterClock;
import dev.ebb.cluster.io.Protocol;
import dev.ebb.cluster.metadata.Candidate;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.HistoryPosition;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.Ownership;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The protocol between a node and the coordinators. A node subscribes at any coordinator, which
 * only names the others until it leads. The leader sends a {@link View}, then {@link Update}s.
 */
public sealed interface ControlMessage {
  Protocol<ControlMessage> PROTOCOL = new Protocol<>("control", 13, ControlMessage.class);

  /** The period of a node's {@link Heartbeat}s. */
  Duration HEARTBEAT_INTERVAL = Duration.ofMillis(500);

  /**
   * Opens a session.
   *
   * @param incarnation null for a client that only reads
   * @param lastPosition the latest state that the node has seen, perhaps in an earlier process, or
   *     null
   */
  record Subscribe(@Nullable Incarnation incarnation, @Nullable HistoryPosition lastPosition)
      implements ControlMessage {}

  /** Shows that the node is alive. The leader answers with an {@link Update}. */
  record Heartbeat(long systemTimeMs) implements ControlMessage {}

  /** {@code traffic} covers the interval of {@code report}, by the name of a protocol. */
  record Report(WorkerReport report, BilledUsage usage, Map<String, PeerBytes> traffic)
      implements ControlMessage {}

  /** Reports that {@code peer} has answered no probe for {@code silenceMs}. It is repeated. */
  record Unreachable(Incarnation peer, long silenceMs) implements ControlMessage {}

  /** Has a node test its links to {@code peers}, and report those that are {@link Unreachable}. */
  record ProbePeers(List<Incarnation> peers) implements ControlMessage {}

  /** Announces the members that answer nobody, and will be fenced if that lasts. */
  record SilentNodes(List<NodeId> nodes) implements ControlMessage {}

  /** Reports that a log's {@code replica} has not answered its writer for {@code silenceMs}. */
  record Suspect(Incarnation replica, long silenceMs) implements ControlMessage {}

  record Submit(long requestId, Command command) implements ControlMessage {}

  record DescribeTask(long requestId, TaskId task) implements ControlMessage {}

  record DescribeLog(long requestId, Incarnation writer) implements ControlMessage {}

  record QueryCatalog(long requestId, CatalogQuery query) implements ControlMessage {}

  /**
   * The leader's first message, whose {@code content} has every member and route.
   *
   * @param cutOffPeers the nodes from which the subscriber was cut off when it was last fenced
   */
  record View(
      String clusterId,
      Deployment deployment,
      @Nullable Candidate candidate,
      List<NodeId> cutOffPeers,
      Update content)
      implements ControlMessage {}

  /** Announces a change of either component, before any {@link Update} that follows the change. */
  record DeploymentChange(Deployment deployment, @Nullable Candidate candidate)
      implements ControlMessage {}

  /**
   * The members and routes that changed since the previous message, and answers that are based on
   * no later state.
   *
   * @param position the leader's state
   * @param uploadedVersion the latest state that the object store is known to have
   * @param ownRecords those of the recipient's tasks that changed
   * @param sendTimeMs by the leader's monotonic clock
   * @param timeBounds null while a new leader waits for the clocks of a majority
   */
  record Update(
      HistoryPosition position,
      long uploadedVersion,
      List<Member> members,
      List<Route> routes,
      List<Ownership> ownRecords,
      long flushIntervalNanos,
      long sendTimeMs,
      ClusterClock.@Nullable Bounds timeBounds,
      List<Response> responses)
      implements ControlMessage {}

  /**
   * Asks the owner of {@code task} in {@code epoch} to migrate it. The leader repeats it until the
   * epoch changes, or the owner answers {@link MigrationAborted}.
   *
   * @param attemptId the same in each repeat
   * @param timeoutMs the time left until the owner must abort
   */
  record Migrate(TaskId task, int epoch, Incarnation target, long attemptId, long timeoutMs)
      implements ControlMessage {}

  /**
   * Asks to move tasks off the sender, whose tasks have been runnable without a break for {@code
   * durationMs}.
   *
   * @param queueDelayMs the age of its oldest input that waits for the CPU
   */
  record Overloaded(long durationMs, long queueDelayMs) implements ControlMessage {}

  record MigrationAborted(TaskId task, long attemptId, String reason) implements ControlMessage {}

  /**
   * Tells an owner on which workers its tasks should have standbys. It replaces the previous one.
   */
  record AssignStandbys(Map<TaskId, Incarnation> workersByTask) implements ControlMessage {}

  /**
   * Lists the routes of the tasks that a worker could take over from its standbys. The worker sends
   * it after each change, and to each new leader.
   */
  record ReadyStandbys(List<Route> sources) implements ControlMessage {}

  /** Replaces the heartbeat while a worker's loop is blocked in the user code of {@code call}. */
  record Blocked(String call) implements ControlMessage {}

  /** Reports that {@code resource} fails or hangs. It is repeated every second while that lasts. */
  record Problem(Resource resource, String description) implements ControlMessage {
    /** What a node can wait for. */
    public enum Resource {
      DISK,
      OBJECT_STORE,
      CLIENT_CONNECTIONS,

      /** The room for a worker's state files. */
      DISK_SPACE
    }
  }

  /**
   * Announces the tables whose lookups must wait. See {@link TaskProgress#loadingTables}.
   *
   * @param tasks those whose reports have named one
   */
  record LoadingTables(
      List<String> names, List<RowRequest> rowRequests, @Since(Revision.V6) List<TaskId> tasks)
      implements ControlMessage {}

  /** Tells an unallocated node that it is being provisioned. */
  record Allocated() implements ControlMessage {}

  /** Tells a worker that it will get {@code task} if the owner in {@code epoch} has failed. */
  record PrepareRecovery(TaskId task, int epoch) implements ControlMessage {}

  /** See {@link ControlPlane#readRetentionTimes}. {@code wallTimeMs} is the worker's. */
  record ReadRetentionTimes(long requestId, long wallTimeMs, List<Long> retentionsMs)
      implements ControlMessage {}

  /** Every coordinator's answer to {@link Subscribe}, which it repeats after each change. */
  record Coordinators(Map<NodeId, Address> addresses) implements ControlMessage {}

  /**
   * A gateway's recent answers to lookups, which the leader passes to the workers that they name.
   */
  record Referrals(List<Referral> referrals) implements ControlMessage {}

  /** The referrals that no client follows: one worker's in its report, and all in the leader's. */
  record Detours(List<Referral> referrals) implements ControlMessage {}

  /** Announces the running connectors to the workers. */
  record Connectors(List<Connector> connectors) implements ControlMessage {}

  /** Reports all connectors that a worker runs. It is repeated every second while there are any. */
  record ConnectorReports(List<ConnectorReport> reports) implements ControlMessage {}
}

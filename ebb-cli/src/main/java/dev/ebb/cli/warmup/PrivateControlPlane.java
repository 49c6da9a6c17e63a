package dev.ebb.cli.warmup;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.Outcome;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.catalog.CatalogAnswer;
import dev.ebb.cluster.catalog.CatalogChange;
import dev.ebb.cluster.catalog.CatalogQuery;
import dev.ebb.cluster.control.BilledUsage;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.control.PeerBytes;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.control.RowRequest;
import dev.ebb.cluster.control.TickSchedule;
import dev.ebb.cluster.control.WatchdogSession;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Candidate;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.LogMetadata;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.Ownership;
import dev.ebb.coordinator.state.ClusterState;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One worker's access to metadata that all workers of a {@link PrivateCluster} share in memory.
 *
 * @param listeners those of all workers
 */
record PrivateControlPlane(
    EventLoop loop, ClusterState state, NodeId node, List<Listener> listeners)
    implements ControlPlane {
  /** Enough ticks for their code to be compiled. More would take the core from the compiler. */
  private static final Duration FLUSH_INTERVAL = Duration.ofMillis(25);

  @Override
  public Member getSelf() {
    return Objects.requireNonNull(getMember(node));
  }

  @Override
  public String getClusterId() {
    return state.getClusterId();
  }

  @Override
  public Deployment getDeployment() {
    return Objects.requireNonNull(state.getDeployment());
  }

  @Override
  public @Nullable Candidate getCandidate() {
    return null;
  }

  @Override
  public Collection<Member> getMembers() {
    return state.getMembership().getMembers();
  }

  @Override
  public @Nullable Member getMember(NodeId id) {
    return state.getMembership().getMember(id);
  }

  @Override
  public @Nullable Route getRoute(TaskId task) {
    Ownership record = getOwnership(task);
    return record.owner() == null ? null : new Route(task, record.epoch(), record.owner());
  }

  @Override
  public List<RowRequest> listRowRequests() {
    return List.of();
  }

  @Override
  public boolean mayBeLoadingTable(String name) {
    return false;
  }

  @Override
  public TickSchedule getTickSchedule() {
    return new TickSchedule(FLUSH_INTERVAL.toNanos(), 0);
  }

  @Override
  public CompletableFuture<Outcome> submit(Command command) {
    return answerLater(() -> applyCommand(command));
  }

  @Override
  public CompletableFuture<Ownership> describeTask(TaskId task) {
    return answerLater(() -> getOwnership(task));
  }

  @Override
  public CompletableFuture<Optional<LogMetadata>> describeLog(Incarnation writer) {
    return answerLater(() -> Optional.ofNullable(state.getLog(writer)));
  }

  @Override
  public CompletableFuture<CatalogAnswer> queryCatalog(CatalogQuery query) {
    return answerLater(() -> state.getCatalog().answer(query));
  }

  @Override
  public CompletableFuture<Outcome> changeCatalog(CatalogChange change) {
    return submit(new Command.ChangeCatalog(change));
  }

  @Override
  public CompletableFuture<List<Long>> readRetentionTimes(List<Long> retentionsMs) {
    return answerLater(
        () -> retentionsMs.stream().map(state.getRetentionClock()::getTimeMs).toList());
  }

  @Override
  public boolean isLeaderResponsive() {
    return true;
  }

  @Override
  public void sendReport(WorkerReport report, BilledUsage usage, Map<String, PeerBytes> traffic) {}

  @Override
  public void reportProblem(ControlMessage.Problem problem) {}

  @Override
  public void reportAbort(ControlMessage.MigrationAborted abort) {}

  @Override
  public WatchdogSession openWatchdogSession(EventLoop otherLoop) {
    throw new UnsupportedOperationException("a private cluster has only one loop");
  }

  @Override
  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  Ownership getOwnership(TaskId task) {
    return Objects.requireNonNull(state.getOwnerships().getRecord(task));
  }

  private Outcome applyCommand(Command command) {
    Outcome outcome = state.apply(command);
    List<Route> routes = state.drainChanges().routes();
    if (!routes.isEmpty()) {
      List.copyOf(listeners).forEach(listener -> listener.onRoutesChanged(routes));
    }
    return outcome;
  }

  private <T> CompletableFuture<T> answerLater(Supplier<T> answer) {
    return CompletableFuture.supplyAsync(answer, loop);
  }
}

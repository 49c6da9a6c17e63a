package dev.ebb.cluster.control;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.Outcome;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.catalog.CatalogAnswer;
import dev.ebb.cluster.catalog.CatalogChange;
import dev.ebb.cluster.catalog.CatalogQuery;
import dev.ebb.cluster.catalog.Connector;
import dev.ebb.cluster.control.ControlMessage.DescribeLog;
import dev.ebb.cluster.control.ControlMessage.DescribeTask;
import dev.ebb.cluster.control.ControlMessage.Migrate;
import dev.ebb.cluster.control.ControlMessage.Report;
import dev.ebb.cluster.control.ControlMessage.Submit;
import dev.ebb.cluster.control.ControlMessage.Update;
import dev.ebb.cluster.control.ControlMessage.View;
import dev.ebb.cluster.control.Response.CommandResponse;
import dev.ebb.cluster.control.Response.LogResponse;
import dev.ebb.cluster.control.Response.TaskResponse;
import dev.ebb.cluster.io.ClockOffset;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.metadata.Candidate;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.LogMetadata;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.MetadataDelta;
import dev.ebb.cluster.metadata.NodeDescriptor;
import dev.ebb.cluster.metadata.Ownership;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** A node's membership in the cluster, and its copy of the members and routes. */
public final class CoordinatorClient implements ControlPlane, AutoCloseable {
  private final EventLoop loop;
  private final NodeDescriptor descriptor;
  private final Network network;
  private final CoordinatorList coordinators;
  private final LeaderConnection leader;
  private final PeerProber prober;
  private final RejoinCheck rejoinCheck;
  private final UploadTracker uploads = new UploadTracker();
  private final SortedMap<NodeId, Member> members = new TreeMap<>();
  private final Map<TaskId, Route> routes = new HashMap<>();
  private final Map<TaskId, Route> pendingRoutes = new LinkedHashMap<>();
  private final Map<TaskId, Ownership> ownRecords = new HashMap<>();
  private final Map<Long, Request> requests = new LinkedHashMap<>();
  private final List<Listener> listeners = new ArrayList<>();
  private final CompletableFuture<View> firstView = new CompletableFuture<>();
  private ClockOffset leaderClock = new ClockOffset();
  private TickSchedule tickSchedule = new TickSchedule(0, 0);
  private long nextRequestId;
  private ControlMessage.@Nullable LoadingTables loadingTables;
  private List<NodeId> silentNodes = List.of();
  private Set<Referral> detours = Set.of();
  private ControlMessage.@Nullable ReadyStandbys readyStandbys;
  private List<Connector> connectors = List.of();
  private @Nullable Member self;
  private @Nullable Deployment deployment;
  private @Nullable Candidate candidate;
  private boolean isClosed;

  private record Request(ControlMessage message, Consumer<Response> onResponse) {}

  private CoordinatorClient(
      EventLoop loop, Network network, CoordinatorList coordinators, NodeDescriptor descriptor) {
    this.loop = loop;
    this.descriptor = descriptor;
    this.network = network;
    this.coordinators = coordinators;
    this.leader =
        new LeaderConnection(
            loop, network, coordinators, descriptor.incarnation(), this::handleMessage);
    this.prober = new PeerProber(loop, network, this, leader::send);
    this.rejoinCheck = new RejoinCheck(loop, network, this, leader::send);
  }

  /**
   * Joins the cluster, waiting for as long as it has no leader. Any thread may call it. The future
   * completes on {@code loop}, and fails if the incarnation is fenced before it learns of its join.
   *
   * @param isStandby whether the node stays unallocated until the leader needs another worker
   */
  public static CompletableFuture<CoordinatorClient> join(
      EventLoop loop,
      Network network,
      CoordinatorList coordinators,
      NodeDescriptor descriptor,
      boolean isStandby) {
    var joined = new CompletableFuture<CoordinatorClient>();
    loop.execute(
        () -> {
          var client = new CoordinatorClient(loop, network, coordinators, descriptor);
          loop.whenSucceeded(
              client.firstView,
              view ->
                  client.rejoinCheck.start(
                      descriptor, view.cutOffPeers(), () -> client.submitJoin(isStandby, joined)));
        });
    return joined;
  }

  /** Reads the leader's view without joining, waiting for as long as there is no leader. */
  public static CompletableFuture<View> fetchView(
      EventLoop loop, Network network, CoordinatorList coordinators) {
    var firstView = new CompletableFuture<View>();
    Consumer<ControlMessage> consumer =
        message -> {
          if (message instanceof View view) {
            firstView.complete(view);
          }
        };
    loop.execute(
        () -> {
          var leader = new LeaderConnection(loop, network, coordinators, null, consumer);
          loop.whenComplete(firstView, _ -> leader.close(), _ -> leader.close());
        });
    return firstView;
  }

  /**
   * Keeps the clock and {@code coordinators} current in a process that does not join, for as long
   * as {@code loop} runs. Any thread may call it.
   */
  public static void followLeader(EventLoop loop, Network network, CoordinatorList coordinators) {
    loop.execute(() -> new LeaderConnection(loop, network, coordinators, null, _ -> {}));
  }

  @Override
  public Member getSelf() {
    return Objects.requireNonNull(self);
  }

  @Override
  public String getClusterId() {
    return firstView.resultNow().clusterId();
  }

  @Override
  public Deployment getDeployment() {
    return Objects.requireNonNull(deployment);
  }

  @Override
  public @Nullable Candidate getCandidate() {
    return candidate;
  }

  @Override
  public Collection<Member> getMembers() {
    return Collections.unmodifiableCollection(members.values());
  }

  @Override
  public @Nullable Member getMember(NodeId node) {
    return members.get(node);
  }

  @Override
  public @Nullable Route getRoute(TaskId task) {
    return routes.get(task);
  }

  @Override
  public TickSchedule getTickSchedule() {
    return tickSchedule;
  }

  @Override
  public boolean isSilent(NodeId node) {
    return silentNodes.contains(node) && leader.isLeaderResponsive();
  }

  @Override
  public boolean mayBeLoadingTable(String name) {
    return loadingTables == null || loadingTables.names().contains(name);
  }

  @Override
  public List<TaskId> listLoadingTasks() {
    return loadingTables == null ? List.of() : loadingTables.tasks();
  }

  @Override
  public List<RowRequest> listRowRequests() {
    return loadingTables == null ? List.of() : loadingTables.rowRequests();
  }

  @Override
  public CompletableFuture<Outcome> submit(Command command) {
    var outcome = new CompletableFuture<Outcome>();
    sendCommand(command, outcome::complete);
    return outcome;
  }

  @Override
  public CompletableFuture<Void> awaitUpload() {
    return uploads.awaitUpload();
  }

  @Override
  public @Nullable MetadataDelta takeDelta() {
    return uploads.takeDelta(getDeployment());
  }

  @Override
  public CompletableFuture<Ownership> describeTask(TaskId task) {
    var ownership = new CompletableFuture<Ownership>();
    sendRequest(
        id -> new DescribeTask(id, task),
        response -> ownership.complete(((TaskResponse) response).ownership()));
    return ownership;
  }

  @Override
  public Optional<Ownership> findOwnRecord(Route route) {
    return Optional.ofNullable(ownRecords.get(route.task()))
        .filter(record -> record.epoch() == route.epoch());
  }

  @Override
  public CompletableFuture<Optional<LogMetadata>> describeLog(Incarnation writer) {
    var log = new CompletableFuture<Optional<LogMetadata>>();
    sendRequest(
        id -> new DescribeLog(id, writer),
        response -> log.complete(Optional.ofNullable(((LogResponse) response).log())));
    return log;
  }

  @Override
  public CompletableFuture<CatalogAnswer> queryCatalog(CatalogQuery query) {
    var answer = new CompletableFuture<CatalogAnswer>();
    sendRequest(
        id -> new ControlMessage.QueryCatalog(id, query),
        response -> answer.complete(((Response.CatalogResponse) response).answer()));
    return answer;
  }

  @Override
  public CompletableFuture<Outcome> changeCatalog(CatalogChange change) {
    return submit(new Command.ChangeCatalog(change));
  }

  @Override
  public CompletableFuture<List<Long>> readRetentionTimes(List<Long> retentionsMs) {
    var timesMs = new CompletableFuture<List<Long>>();
    sendRequest(
        id -> new ControlMessage.ReadRetentionTimes(id, loop.getWallTimeMs(), retentionsMs),
        response -> timesMs.complete(((Response.RetentionTimesResponse) response).timesMs()));
    return timesMs;
  }

  @Override
  public boolean isLeaderResponsive() {
    return leader.isLeaderResponsive();
  }

  @Override
  public void sendReport(WorkerReport report, BilledUsage usage, Map<String, PeerBytes> traffic) {
    if (leader.isLeaderResponsive()) {
      leader.send(new Report(report, usage, traffic));
    }
  }

  @Override
  public void reportSilentReplica(Incarnation replica, Duration silence) {
    leader.send(new ControlMessage.Suspect(replica, silence.toMillis()));
  }

  @Override
  public void reportProblem(ControlMessage.Problem problem) {
    if (leader.isLeaderResponsive()) {
      leader.send(problem);
    }
  }

  @Override
  public List<Connector> getConnectors() {
    return connectors;
  }

  @Override
  public void reportConnectors(List<ConnectorReport> reports) {
    if (leader.isLeaderResponsive()) {
      leader.send(new ControlMessage.ConnectorReports(reports));
    }
  }

  @Override
  public void reportReferrals(List<Referral> referrals) {
    if (leader.isLeaderResponsive()) {
      leader.send(new ControlMessage.Referrals(referrals));
    }
  }

  @Override
  public void reportDetours(List<Referral> ownDetours) {
    if (leader.isLeaderResponsive()) {
      leader.send(new ControlMessage.Detours(ownDetours));
    }
  }

  @Override
  public Set<Referral> getDetours() {
    return detours;
  }

  @Override
  public void reportAbort(ControlMessage.MigrationAborted abort) {
    leader.send(abort);
  }

  @Override
  public void reportOverload(ControlMessage.Overloaded overload) {
    leader.send(overload);
  }

  @Override
  public void reportStandbys(ControlMessage.ReadyStandbys standbys) {
    readyStandbys = standbys;
    leader.send(standbys);
  }

  @Override
  public void suspectPeer(Incarnation peer) {
    if (!isClosed && !peer.equals(descriptor.incarnation())) {
      prober.suspectPeer(peer);
    }
  }

  @Override
  public void clearSuspicion(Incarnation peer) {
    prober.clearSuspicion(peer);
  }

  @Override
  public WatchdogSession openWatchdogSession(EventLoop otherLoop) {
    return new WatchdogSession(otherLoop, network, coordinators, descriptor.incarnation());
  }

  @Override
  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  /** Ends the session, so that the leader fences this incarnation. Open requests never complete. */
  @Override
  public void close() {
    isClosed = true;
    prober.close();
    rejoinCheck.close();
    leader.close();
    requests.clear();
  }

  private void submitJoin(boolean isStandby, CompletableFuture<CoordinatorClient> joined) {
    int previousGeneration = getLatestGeneration();
    sendCommand(
        new Command.Join(descriptor, previousGeneration, isStandby),
        outcome -> {
          if (self != null && !isFenced()) {
            joined.complete(this);
          } else if (self == null && getLatestGeneration() != previousGeneration) {
            // A delayed join of an earlier incarnation came first.
            submitJoin(isStandby, joined);
          } else {
            close();
            joined.completeExceptionally(
                new IllegalStateException(
                    descriptor.incarnation() + " was fenced while joining: " + outcome));
          }
        });
  }

  private int getLatestGeneration() {
    Member member = members.get(descriptor.incarnation().node());
    return member == null ? 0 : member.generation();
  }

  private boolean isFenced() {
    return self != null && self.status() == Member.Status.FENCED;
  }

  private void sendCommand(Command command, Consumer<Outcome> onOutcome) {
    sendRequest(
        id -> new Submit(id, command),
        response -> onOutcome.accept(((CommandResponse) response).outcome()));
  }

  private void sendRequest(LongFunction<ControlMessage> factory, Consumer<Response> onResponse) {
    if (!isClosed) {
      long requestId = nextRequestId++;
      var request = new Request(factory.apply(requestId), onResponse);
      requests.put(requestId, request);
      leader.send(request.message());
    }
  }

  private void handleMessage(ControlMessage message) {
    switch (message) {
      case View view -> {
        leaderClock = new ClockOffset();
        Optional.ofNullable(readyStandbys).ifPresent(leader::send);
        requests.values().forEach(request -> leader.send(request.message()));
        applyDeployment(view.deployment(), view.candidate());
        applyUpdate(view.content());
        firstView.complete(view);
      }
      case ControlMessage.DeploymentChange change ->
          applyDeployment(change.deployment(), change.candidate());
      case Update update -> applyUpdate(update);
      case ControlMessage.LoadingTables tables -> loadingTables = tables;
      case ControlMessage.Connectors announcement -> {
        connectors = announcement.connectors();
        notifyListeners(Listener::onConnectorsChanged);
      }
      case ControlMessage.ProbePeers(List<Incarnation> peers) -> peers.forEach(this::suspectPeer);
      case ControlMessage.SilentNodes(List<NodeId> nodes) -> silentNodes = nodes;
      case ControlMessage.Detours(List<Referral> referrals) -> detours = Set.copyOf(referrals);
      case ControlMessage.Referrals(List<Referral> referrals) ->
          notifyListeners(listener -> listener.onReferrals(referrals));
      case ControlMessage.Allocated _ -> notifyListeners(Listener::onAllocated);
      case Migrate request -> notifyListeners(listener -> listener.onMigrationRequested(request));
      case ControlMessage.AssignStandbys assignment ->
          notifyListeners(listener -> listener.onStandbysAssigned(assignment));
      case ControlMessage.PrepareRecovery(TaskId task, int epoch) ->
          notifyListeners(listener -> listener.onRecoveryExpected(task, epoch));
      default -> throw new IllegalStateException("the leader sent the node's message " + message);
    }
  }

  private void applyDeployment(Deployment announced, @Nullable Candidate announcedCandidate) {
    if (deployment == null || announced.getVersion() >= deployment.getVersion()) {
      deployment = announced;
      candidate = announcedCandidate;
      notifyListeners(Listener::onDeploymentChanged);
    }
  }

  private void applyUpdate(Update update) {
    boolean wasFenced = isFenced();

    long updateTimeMs = loop.getNanoTime() / 1_000_000;
    long offsetMs = leaderClock.updateOffsetMs(update.sendTimeMs(), updateTimeMs);
    tickSchedule = new TickSchedule(update.flushIntervalNanos(), offsetMs * 1_000_000);
    boolean haveMembersChanged = false;
    for (Member member : update.members()) {
      haveMembersChanged |= !member.equals(members.put(member.getNodeId(), member));
    }
    update.ownRecords().forEach(record -> ownRecords.put(record.task(), record));
    List<Route> changedRoutes = applyRoutes(update.routes());
    updateSelf();
    uploads.addRecords(update);
    if (!isFenced()) {
      uploads.confirmUpload(update);
    }

    if (isFenced() && !wasFenced) {
      notifyListeners(Listener::onFenced);
    }
    if (haveMembersChanged) {
      rejoinCheck.removeFinishedChecks();
      notifyListeners(Listener::onMembersChanged);
    }
    if (!changedRoutes.isEmpty()) {
      notifyListeners(listener -> listener.onRoutesChanged(changedRoutes));
    }
    for (Response response : update.responses()) {
      Request request = requests.remove(response.requestId());
      if (request != null) {
        request.onResponse().accept(response);
      }
    }
  }

  /**
   * Returns the changed routes. A task's time never goes back, so it must not start at a wrong one.
   */
  private List<Route> applyRoutes(List<Route> announced) {
    announced.forEach(route -> pendingRoutes.put(route.task(), route));
    var changedRoutes = new ArrayList<Route>();
    if (loop.getClusterClock().isSynchronized()) {
      for (Route route : pendingRoutes.values()) {
        if (!route.equals(routes.put(route.task(), route))) {
          changedRoutes.add(route);
        }
      }
      pendingRoutes.clear();
    }
    return changedRoutes;
  }

  private void updateSelf() {
    Member latest = members.get(descriptor.incarnation().node());
    if (latest != null && latest.getIncarnation().equals(descriptor.incarnation())) {
      self = latest;
    } else if (self != null) {
      self = new Member(descriptor, self.generation(), Member.Status.FENCED);
    }
  }

  private void notifyListeners(Consumer<Listener> notification) {
    for (Listener listener : List.copyOf(listeners)) {
      if (!isClosed) {
        notification.accept(listener);
      }
    }
  }
}

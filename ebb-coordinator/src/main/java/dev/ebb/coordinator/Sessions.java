package dev.ebb.coordinator;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.Outcome;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.catalog.CatalogQuery;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.control.ControlMessage.DescribeLog;
import dev.ebb.cluster.control.ControlMessage.DescribeTask;
import dev.ebb.cluster.control.ControlMessage.Heartbeat;
import dev.ebb.cluster.control.ControlMessage.Report;
import dev.ebb.cluster.control.ControlMessage.Submit;
import dev.ebb.cluster.control.ControlMessage.Subscribe;
import dev.ebb.cluster.control.ControlMessage.Update;
import dev.ebb.cluster.control.ControlMessage.View;
import dev.ebb.cluster.control.Response;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Receiver;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.LogCommand;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.Ownership;
import dev.ebb.coordinator.state.ClusterState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's side of the control protocol. A node gets one update per loop iteration at most, and
 * an answer never precedes the changes that it reflects.
 */
final class Sessions implements Receiver<ControlMessage>, FailureDetector.Messenger, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Sessions.class);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);
  private static final long MAX_QUEUED_BYTES = 16 << 20;
  private static final int MAX_QUEUED_COMMANDS = 100_000;

  /** Up to this many sessions, every change is broadcast at once. */
  private static final int MAX_UNPACED_SESSIONS = 32;

  /** Both the changes and their recipients grow with the cluster, so broadcasts get rarer. */
  private static final Duration BROADCAST_GAP_PER_SESSION = Duration.ofNanos(200_000);

  private final EventLoop loop;
  private final ClusterState state;
  private final Proposer proposer;
  private final FailureDetector detector;
  private final ConnectorSupervisor connectors;
  private final ClockRecorder clockRecorder;
  private final ClockQuorum clocks;
  private final DetourRelay detours;
  private final WorkerListener listener;
  private final Supplier<Duration> flushInterval;
  private final LongSupplier uploadedVersion;
  private final Cancellable timer;
  private final Map<Connection<ControlMessage>, Session> sessions = new LinkedHashMap<>();

  /** A node has two sessions while it replaces one that seems dead. */
  private final Map<Incarnation, List<Session>> sessionsByNode = new HashMap<>();

  private final Set<Session> sessionsToAnswer = new LinkedHashSet<>();
  private final SortedMap<NodeId, Member> changedMembers = new TreeMap<>();
  private final SortedMap<TaskId, Route> changedRoutes = new TreeMap<>();
  private ControlMessage.@Nullable LoadingTables loadingTables;
  private ControlMessage.Connectors announcedConnectors;
  private ControlMessage.SilentNodes silentNodes = new ControlMessage.SilentNodes(List.of());
  private boolean isFlushScheduled;
  private boolean isBroadcastPaused;

  /** Receives what workers say about their tasks. */
  interface WorkerListener {
    void onReport(Incarnation worker, Report report);

    void onMigrationAborted(ControlMessage.MigrationAborted abort);

    void onOverloaded(Incarnation worker, ControlMessage.Overloaded overload);

    void onStandbysReady(Incarnation worker, List<Route> sources);
  }

  private static final class Session {
    final Connection<ControlMessage> connection;
    final @Nullable Incarnation incarnation;
    final List<Response> responses = new ArrayList<>();
    final Map<TaskId, Ownership> changedRecords = new TreeMap<>();
    boolean isIdle;

    Session(Connection<ControlMessage> connection, @Nullable Incarnation incarnation) {
      this.connection = connection;
      this.incarnation = incarnation;
    }
  }

  Sessions(
      EventLoop loop,
      ClusterState state,
      Proposer proposer,
      LongSupplier uploadedVersion,
      Supplier<Collection<NodeId>> expectedNodes,
      FailureDetector detector,
      ConnectorSupervisor connectors,
      WorkerListener listener,
      Supplier<Duration> flushInterval) {
    this.loop = loop;
    this.state = state;
    this.proposer = proposer;
    this.uploadedVersion = uploadedVersion;
    this.detector = detector;
    this.connectors = connectors;
    announcedConnectors = connectors.createAnnouncement();
    this.listener = listener;
    this.flushInterval = flushInterval;
    detours =
        new DetourRelay(
            loop,
            state.getMembership(),
            this::send,
            message -> sessions.keySet().forEach(connection -> connection.send(message)));
    clockRecorder = new ClockRecorder(loop, state, proposer);
    clocks = new ClockQuorum(loop.getClusterClock(), expectedNodes, getMonotonicMs());
    this.timer = loop.schedulePeriodically(IDLE_TIMEOUT, this::closeIdleSessions);
  }

  List<String> describeWaits() {
    return detours.describeWaits();
  }

  boolean isConnected(Incarnation incarnation) {
    return sessionsByNode.containsKey(incarnation);
  }

  /** Sends {@code message} after all changes so far, or discards it if there is no session. */
  void send(Incarnation recipient, ControlMessage message) {
    List<Session> recipientSessions = sessionsByNode.getOrDefault(recipient, List.of());
    if (hasChanges()) {
      sessionsToAnswer.addAll(recipientSessions);
    }
    flush();
    for (Session session : recipientSessions) {
      session.connection.send(message);
    }
  }

  void broadcast(ControlMessage.DeploymentChange change) {
    sessions.keySet().forEach(connection -> connection.send(change));
  }

  void broadcast(ControlMessage.LoadingTables tables) {
    loadingTables = tables;
    sessions.keySet().forEach(connection -> connection.send(tables));
  }

  /** Announces the running connectors if they have changed. */
  void broadcastConnectors() {
    ControlMessage.Connectors latest = connectors.createAnnouncement();
    if (!latest.equals(announcedConnectors)) {
      announcedConnectors = latest;
      sessions.values().forEach(this::sendConnectors);
    }
  }

  private void sendConnectors(Session session) {
    if (session.incarnation != null) {
      session.connection.send(announcedConnectors);
    }
  }

  @Override
  public void announceSilentNodes(List<NodeId> nodes) {
    if (!nodes.equals(silentNodes.nodes())) {
      silentNodes = new ControlMessage.SilentNodes(nodes);
      sessions.keySet().forEach(connection -> connection.send(silentNodes));
    }
  }

  @Override
  public void requestProbes(Incarnation node, List<Incarnation> peers) {
    send(node, new ControlMessage.ProbePeers(peers));
  }

  void broadcast(ClusterState.Changes changes) {
    changes.members().forEach(member -> changedMembers.put(member.getNodeId(), member));
    changes.members().stream()
        .filter(member -> member.status() == Member.Status.FENCED)
        .forEach(member -> detours.setDetours(member.getIncarnation(), List.of()));
    changes.routes().forEach(route -> changedRoutes.put(route.task(), route));
    for (Ownership record : changes.records()) {
      sessionsByNode
          .getOrDefault(record.owner(), List.of())
          .forEach(session -> session.changedRecords.put(record.task(), record));
    }
    scheduleFlush();
  }

  @Override
  public void onMessage(Connection<ControlMessage> connection, ControlMessage message) {
    Session session = sessions.get(connection);
    if (session == null) {
      if (message instanceof Subscribe subscribe) {
        openSession(new Session(connection, subscribe.incarnation()));
      } else {
        connection.close();
      }
      return;
    }
    session.isIdle = false;
    // A node that no longer hears the leader stops its heartbeats, but not its other messages.
    if (session.incarnation != null
        && (message instanceof Heartbeat || message instanceof ControlMessage.Blocked)) {
      detector.recordMessage(session.incarnation);
    }
    handleRequest(session, message);
  }

  @Override
  public void onClose(Connection<ControlMessage> connection) {
    Session session = sessions.remove(connection);
    if (session != null && session.incarnation != null) {
      List<Session> nodeSessions = Objects.requireNonNull(sessionsByNode.get(session.incarnation));
      nodeSessions.remove(session);
      if (nodeSessions.isEmpty()) {
        sessionsByNode.remove(session.incarnation);
        detector.recordDisconnection(session.incarnation);
        detours.setDetours(session.incarnation, List.of());
      }
    }
  }

  @Override
  public void close() {
    timer.cancel();
    List.copyOf(sessions.values()).forEach(this::closeSession);
  }

  private void openSession(Session session) {
    sessions.put(session.connection, session);
    if (session.incarnation != null) {
      sessionsByNode.computeIfAbsent(session.incarnation, _ -> new ArrayList<>()).add(session);
      detector.recordSubscription(session.incarnation);
    }
    state.getOwnerships().getRecords().stream()
        .filter(record -> session.incarnation != null && session.incarnation.equals(record.owner()))
        .forEach(record -> session.changedRecords.put(record.task(), record));
    List<Member> members = List.copyOf(state.getMembership().getMembers());
    session.connection.send(
        new View(
            state.getClusterId(),
            Objects.requireNonNull(state.getDeployment()),
            state.getDeploymentState().getCandidate(),
            session.incarnation == null
                ? List.of()
                : detector.getQuarantine().listCutOffPeers(session.incarnation.node()),
            createUpdate(session, members, state.getOwnerships().listRoutes(), List.of())));
    session.connection.send(silentNodes);
    session.connection.send(detours.createAnnouncement());
    if (loadingTables != null) {
      session.connection.send(loadingTables);
    }
    sendConnectors(session);
  }

  private void handleRequest(Session session, ControlMessage message) {
    switch (message) {
      case Heartbeat(long systemTimeMs) -> {
        if (session.incarnation != null) {
          clocks.addSample(session.incarnation.node(), systemTimeMs, getMonotonicMs());
        }
        scheduleAnswer(session);
      }
      case Report report when session.incarnation != null ->
          listener.onReport(session.incarnation, report);
      case ControlMessage.Unreachable report when session.incarnation != null ->
          detector.recordUnreachable(session.incarnation, report);
      case ControlMessage.Suspect(Incarnation replica, long silenceMs)
          when session.incarnation != null ->
          detector.recordSuspicion(replica, silenceMs);
      case ControlMessage.Referrals(var referrals) when session.incarnation != null ->
          detours.addReferrals(referrals);
      case ControlMessage.Detours(var referrals) when session.incarnation != null ->
          detours.setDetours(session.incarnation, referrals);
      case ControlMessage.MigrationAborted abort -> listener.onMigrationAborted(abort);
      case ControlMessage.Overloaded overload when session.incarnation != null ->
          listener.onOverloaded(session.incarnation, overload);
      case ControlMessage.ReadyStandbys(List<Route> sources) when session.incarnation != null ->
          listener.onStandbysReady(session.incarnation, sources);
      case ControlMessage.Blocked(String call) when session.incarnation != null ->
          detector.recordBlockingCall(session.incarnation, call);
      case ControlMessage.Problem problem when session.incarnation != null ->
          detector.getProblems().recordProblem(session.incarnation, problem);
      case ControlMessage.ConnectorReports(var reports) when session.incarnation != null ->
          connectors.recordReports(session.incarnation, reports);
      // Only the leader begins a term. After any other, it would never serve again.
      case Submit(_, Command.BeginTerm _) -> refuseRequest(session, message);
      // Its groups have moved, and its other requests have timed out and may have been superseded.
      case Submit submit
          when submit.command() instanceof Command.ChangeCatalog
              && session.incarnation != null
              && state.getMembership().isFenced(session.incarnation) ->
          reportOutcome(session, submit, new Outcome.Rejected(session.incarnation + " is fenced"));
      case Submit submit when proposer.getQueueLength() < MAX_QUEUED_COMMANDS ->
          proposeCommand(session, submit);
      case DescribeLog(long id, Incarnation writer) ->
          respond(session, new Response.LogResponse(id, state.getLog(writer)));
      case ControlMessage.QueryCatalog(long id, CatalogQuery query) ->
          respond(session, new Response.CatalogResponse(id, state.getCatalog().answer(query)));
      case ControlMessage.ReadRetentionTimes(long id, long wallTimeMs, List<Long> retentionsMs) -> {
        clockRecorder.addSample(wallTimeMs);
        respond(
            session,
            new Response.RetentionTimesResponse(
                id, retentionsMs.stream().map(state.getRetentionClock()::getTimeMs).toList()));
      }
      case DescribeTask(long id, TaskId task) -> {
        Ownership ownership = state.getOwnerships().getRecord(task);
        if (ownership == null) {
          refuseRequest(session, message);
        } else {
          respond(session, new Response.TaskResponse(id, ownership));
        }
      }
      default -> refuseRequest(session, message);
    }
  }

  private void proposeCommand(Session session, Submit submit) {
    Runnable proposal =
        () ->
            proposer.propose(submit.command(), outcome -> reportOutcome(session, submit, outcome));
    if (submit.command() instanceof Command.Join join) {
      detector
          .getQuarantine()
          .whenAdmitted(
              join.descriptor(),
              () -> {
                if (session.connection.isOpen()) {
                  proposal.run();
                }
              });
    } else {
      proposal.run();
    }
  }

  private void refuseRequest(Session session, ControlMessage message) {
    LOG.warn("Closing the session of {}: cannot serve {}", session.incarnation, message);
    closeSession(session);
  }

  private void reportOutcome(Session session, Submit submit, Outcome outcome) {
    session.responses.add(new Response.CommandResponse(submit.requestId(), outcome));
    // Nothing waits for these frequent outcomes, so they join the answer to the next heartbeat.
    if (!(submit.command() instanceof Command.ChangeLog(LogCommand change)
        && change.isOutcomeIgnored())) {
      scheduleAnswer(session);
    }
  }

  private void respond(Session session, Response response) {
    session.responses.add(response);
    scheduleAnswer(session);
  }

  private void scheduleAnswer(Session session) {
    sessionsToAnswer.add(session);
    scheduleFlush();
  }

  private void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      loop.execute(this::flush);
    }
  }

  private void flush() {
    isFlushScheduled = false;
    List<Member> members = List.copyOf(changedMembers.values());
    List<Route> routes = List.copyOf(changedRoutes.values());
    // Until the broadcast, every answer repeats the changes, which a node applies only once.
    if (hasChanges() && !isBroadcastPaused) {
      changedMembers.clear();
      changedRoutes.clear();
      sessionsToAnswer.addAll(sessions.values());
      pauseBroadcasts();
    }
    for (Session session : sessionsToAnswer) {
      session.connection.send(
          createUpdate(session, members, routes, List.copyOf(session.responses)));
      session.responses.clear();
      if (session.connection.getQueuedBytes() > MAX_QUEUED_BYTES) {
        closeSession(session);
      }
    }
    sessionsToAnswer.clear();
  }

  private boolean hasChanges() {
    return !changedMembers.isEmpty() || !changedRoutes.isEmpty();
  }

  private void pauseBroadcasts() {
    isBroadcastPaused = sessions.size() > MAX_UNPACED_SESSIONS;
    if (isBroadcastPaused) {
      loop.schedule(
          BROADCAST_GAP_PER_SESSION.multipliedBy(sessions.size()),
          () -> {
            isBroadcastPaused = false;
            flush();
          });
    }
  }

  private Update createUpdate(
      Session session, List<Member> members, List<Route> routes, List<Response> responses) {
    long monotonicMs = getMonotonicMs();
    List<Ownership> ownRecords = List.copyOf(session.changedRecords.values());
    session.changedRecords.clear();
    return new Update(
        state.getPosition(),
        uploadedVersion.getAsLong(),
        members,
        routes,
        ownRecords,
        flushInterval.get().toNanos(),
        monotonicMs,
        clocks.findBounds(
            session.incarnation == null ? null : session.incarnation.node(), monotonicMs),
        responses);
  }

  private long getMonotonicMs() {
    return loop.getNanoTime() / 1_000_000;
  }

  private void closeIdleSessions() {
    for (Session session : List.copyOf(sessions.values())) {
      if (session.isIdle) {
        closeSession(session);
      }
      session.isIdle = true;
    }
  }

  private void closeSession(Session session) {
    session.connection.close();
    onClose(session.connection);
  }
}

package dev.ebb.coordinator;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.control.EchoProbe;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.coordinator.failure.LeadershipHandover;
import dev.ebb.coordinator.failure.PartitionResolver;
import dev.ebb.coordinator.failure.Quarantine;
import dev.ebb.coordinator.failure.SilenceMonitor;
import dev.ebb.coordinator.state.ClusterState;
import dev.ebb.coordinator.state.Membership;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Fences the members that have disconnected or fallen silent. Its clock counts its own ticks, so
 * time during which the leader could not listen is not held against a member.
 */
final class FailureDetector implements AutoCloseable {
  private static final long TICK_MS = 100;
  private static final long BLOCKED_REPORT_TIMEOUT_MS = 2000;
  private static final long DISCONNECTION_TIMEOUT_MS = 300;
  private static final long SILENCE_TIMEOUT_MS = 3000;

  /** Applies if a log's writer does not hear the node either. A stall of 2 s is tolerated. */
  private static final long CONFIRMED_SILENCE_TIMEOUT_MS = 2100;

  private static final long PROBE_TIMEOUT_MS = 300;

  /** Applies until its probe is answered: it has already been silent for an election timeout. */
  private static final long PREVIOUS_LEADER_TIMEOUT_MS = 700;

  /** A new JVM on one core can stall its loop while it loads and compiles classes. */
  private static final long WARM_UP_TIMEOUT_MS = 6000;

  /** A node's links are judged once it has had no gap of this length for this long. */
  private static final long MAX_HEARTBEAT_GAP_MS = 1000;

  /** One of them may be the leader, which a node that is cut off from the others still reaches. */
  private static final int PROBED_WORKER_COUNT = 2;

  private final EventLoop loop;
  private final Network network;
  private final Membership membership;
  private final Fencer fencer;
  private final Quarantine quarantine;
  private final PartitionResolver partitions;
  private final SilenceMonitor silences;
  private final LeadershipHandover handover;
  private final NodeProblems problems;
  private final Cancellable timer;
  private final Map<Incarnation, Liveness> nodes = new LinkedHashMap<>();
  private Consumer<Set<Incarnation>> onLikelyFailure = _ -> {};
  private Set<Incarnation> likelyEvictions = Set.of();
  private Messenger messenger = new Messenger() {};
  private long clockMs;

  /** Sends the detector's messages. */
  interface Messenger {
    /** Gets the current list at every check. */
    default void announceSilentNodes(List<NodeId> nodes) {}

    default void requestProbes(Incarnation node, List<Incarnation> peers) {}
  }

  private static final class Liveness {
    final long warmUpEndMs;
    long deadlineMs;
    long lastMessageMs;
    long lastGapEndMs;
    boolean isDisconnected;
    boolean isSuspected;
    long silenceStartMs;
    long probeDeadlineMs = Long.MAX_VALUE;
    boolean hasSentMessage;
    String blockingCall = "";
    long blockedUntilMs;
    final List<Cancellable> probes = new ArrayList<>();

    Liveness(long warmUpEndMs, long deadlineMs) {
      this.warmUpEndMs = warmUpEndMs;
      this.deadlineMs = deadlineMs;
    }

    void cancelProbes() {
      probes.forEach(Cancellable::cancel);
      probes.clear();
    }
  }

  FailureDetector(
      EventLoop loop,
      Network network,
      ClusterState state,
      Fencer fencer,
      LeadershipHandover handover,
      @Nullable NodeId previousLeader) {
    this.loop = loop;
    this.network = network;
    this.membership = state.getMembership();
    this.fencer = fencer;
    this.problems = new NodeProblems(loop, membership);
    this.handover = handover;
    this.quarantine = new Quarantine(loop, membership, fencer::fenceNode, this::isAlive);
    this.partitions =
        new PartitionResolver(loop, quarantine, fencer::getFailureRecency, this::probeOtherLinks);
    this.silences = new SilenceMonitor(loop, network, membership, quarantine);
    for (Member member : membership.getMembers()) {
      boolean wasLeader = member.getNodeId().equals(previousLeader);
      nodes.put(
          member.getIncarnation(),
          new Liveness(0, wasLeader ? PREVIOUS_LEADER_TIMEOUT_MS : SILENCE_TIMEOUT_MS));
      if (wasLeader) {
        probeNode(member.getIncarnation());
      }
    }
    this.timer = loop.schedulePeriodically(Duration.ofMillis(TICK_MS), this::fenceExpiredNodes);
  }

  /** {@code listener} gets the suspected nodes that have not answered their probes in time. */
  void setFailureListener(Consumer<Set<Incarnation>> listener) {
    onLikelyFailure = listener;
  }

  void setMessenger(Messenger messenger) {
    this.messenger = messenger;
  }

  NodeProblems getProblems() {
    return problems;
  }

  Quarantine getQuarantine() {
    return quarantine;
  }

  boolean isAwaitingProbe(Incarnation incarnation) {
    Liveness node = nodes.get(incarnation);
    return (node != null && node.probeDeadlineMs != Long.MAX_VALUE)
        || likelyEvictions.contains(incarnation);
  }

  /** A subscription is small, so it also arrives over a link on which the session then stalls. */
  void recordSubscription(Incarnation incarnation) {
    Liveness node = getLiveness(incarnation);
    if (node.hasSentMessage && !node.isDisconnected) {
      node.deadlineMs = Math.max(node.deadlineMs, clockMs + PROBE_TIMEOUT_MS);
    } else {
      recordMessage(incarnation);
    }
  }

  void recordMessage(Incarnation incarnation) {
    Liveness node = getLiveness(incarnation);
    silences.recordMessage(incarnation.node());
    if (clockMs - node.lastMessageMs > MAX_HEARTBEAT_GAP_MS) {
      node.lastGapEndMs = clockMs;
    }
    node.isDisconnected = false;
    node.isSuspected = false;
    node.probeDeadlineMs = Long.MAX_VALUE;
    node.hasSentMessage = true;
    node.lastMessageMs = clockMs;
    node.cancelProbes();
    node.deadlineMs =
        clockMs + (clockMs < node.warmUpEndMs ? WARM_UP_TIMEOUT_MS : SILENCE_TIMEOUT_MS);
  }

  /** A worker whose loop is blocked answers no peer, which is no sign of a partition. */
  void recordBlockingCall(Incarnation incarnation, String call) {
    Liveness node = getLiveness(incarnation);
    node.blockingCall = call;
    node.blockedUntilMs = clockMs + BLOCKED_REPORT_TIMEOUT_MS;
  }

  void recordDisconnection(Incarnation incarnation) {
    Liveness node = getLiveness(incarnation);
    node.isDisconnected = true;
    node.deadlineMs = Math.min(node.deadlineMs, clockMs + DISCONNECTION_TIMEOUT_MS);
    probeNode(incarnation);
  }

  /** A writer notices a failure within a tick, and also knows what preceded this leader's term. */
  void recordSuspicion(Incarnation replica, long silenceMs) {
    Liveness node = nodes.get(replica);
    if (node == null) {
      return;
    }
    boolean isFirst = !node.isSuspected;
    node.isSuspected = true;
    if (isFirst && clockMs >= node.warmUpEndMs) {
      node.probeDeadlineMs = clockMs + PROBE_TIMEOUT_MS;
      node.silenceStartMs = Long.MAX_VALUE;
    }
    // The first writer to report may have been the last one to notice.
    if (node.probeDeadlineMs != Long.MAX_VALUE) {
      long missedHeartbeatMs = node.lastMessageMs + ControlMessage.HEARTBEAT_INTERVAL.toMillis();
      long startMs =
          node.hasSentMessage
              ? Math.clamp(clockMs - silenceMs, node.lastMessageMs, missedHeartbeatMs)
              : clockMs - silenceMs;
      node.silenceStartMs = Math.min(node.silenceStartMs, startMs);
      node.deadlineMs =
          Math.min(
              node.deadlineMs,
              Math.max(node.silenceStartMs + CONFIRMED_SILENCE_TIMEOUT_MS, node.probeDeadlineMs));
    }
    if (isFirst) {
      probeNode(replica);
    }
  }

  void recordUnreachable(Incarnation source, ControlMessage.Unreachable report) {
    partitions.recordUnreachable(source, report);
  }

  List<String> describeWaits() {
    var waits = new ArrayList<>(problems.describeWaits());
    waits.addAll(quarantine.describeWaits());
    waits.addAll(partitions.describeWaits());
    nodes.forEach(
        (incarnation, node) -> {
          if (clockMs < node.blockedUntilMs) {
            waits.addFirst(incarnation.node() + " is blocked: " + node.blockingCall);
          }
        });
    return waits;
  }

  /** Watches a member even if its join was committed after its last message had expired. */
  void watch(Member member) {
    getLiveness(member.getIncarnation());
  }

  @Override
  public void close() {
    timer.cancel();
    nodes.values().forEach(Liveness::cancelProbes);
  }

  /** A process that has ended needs no timeout, since its machine refuses the connection. */
  private void probeNode(Incarnation incarnation) {
    Member member = membership.getMember(incarnation.node());
    if (member == null || membership.isFenced(incarnation)) {
      return;
    }
    Liveness node = getLiveness(incarnation);
    var listener =
        new EchoProbe.Listener() {
          @Override
          public void onAnswer(Incarnation responder) {
            if (!responder.equals(incarnation)) {
              fenceNode(incarnation, "another incarnation has its address");
            } else if (!node.isDisconnected) {
              node.probeDeadlineMs = Long.MAX_VALUE;
              node.cancelProbes();
              node.deadlineMs = Math.max(node.deadlineMs, clockMs + SILENCE_TIMEOUT_MS);
            }
          }

          @Override
          public void onClose(boolean isRefused) {
            if (isRefused) {
              fenceNode(incarnation, "its process has ended");
            }
          }
        };
    node.probes.add(EchoProbe.start(loop, network, member.descriptor().address(), listener));
  }

  private Liveness getLiveness(Incarnation incarnation) {
    return nodes.computeIfAbsent(
        incarnation,
        _ ->
            new Liveness(
                clockMs + SilenceMonitor.WARM_UP_DURATION_MS, clockMs + WARM_UP_TIMEOUT_MS));
  }

  private boolean isAlive(Incarnation incarnation) {
    Liveness node = nodes.get(incarnation);
    return node != null
        && node.hasSentMessage
        && !node.isDisconnected
        && clockMs - node.lastMessageMs < MAX_HEARTBEAT_GAP_MS;
  }

  private boolean isResponsive(Incarnation incarnation) {
    Liveness node = nodes.get(incarnation);
    return node != null
        && isAlive(incarnation)
        && clockMs >= node.blockedUntilMs
        && clockMs - node.lastGapEndMs >= MAX_HEARTBEAT_GAP_MS;
  }

  private void fenceExpiredNodes() {
    clockMs += TICK_MS;
    problems.removeExpiredReports();
    handover.offerSuccessors(silences.checkNodes(clockMs));
    messenger.announceSilentNodes(silences.listSilentNodes());
    if (handover.isInProgress()) {
      return;
    }
    quarantine.admitNodes();
    Optional<Incarnation> cutOffNode = partitions.resolvePartition(this::isResponsive);
    cutOffNode.ifPresent(this::handOverIfLocal);
    prepareEvictions(cutOffNode.map(Set::of).orElse(Set.of()));
    var likelyFailures = new HashSet<Incarnation>();
    for (var entry : List.copyOf(nodes.entrySet())) {
      Liveness node = entry.getValue();
      if (clockMs > node.deadlineMs) {
        fenceNode(
            entry.getKey(),
            node.isDisconnected ? "its connection closed" : "its heartbeats timed out");
        continue;
      }
      if (clockMs == node.probeDeadlineMs) {
        likelyFailures.add(entry.getKey());
      }
      if (!node.probes.isEmpty()) {
        // A machine that restarts drops the first probes, and TCP repeats those only after 1 s.
        probeNode(entry.getKey());
      }
    }
    if (!likelyFailures.isEmpty()) {
      likelyFailures.forEach(this::suspectZoneOf);
      onLikelyFailure.accept(likelyFailures);
    }
  }

  /** The end of a broken link that is at fault may have no other traffic that would show it. */
  private void probeOtherLinks(List<Incarnation> ends) {
    List<Incarnation> others =
        membership.listRunningWorkers().stream()
            .map(Member::getIncarnation)
            .filter(worker -> !ends.contains(worker) && isResponsive(worker))
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(others, loop.getRandom());
    List<Incarnation> sample = others.stream().limit(PROBED_WORKER_COUNT).toList();
    ends.forEach(end -> messenger.requestProbes(end, sample));
  }

  /** A leader that is cut off could not seal its own log, or reach its tasks' next owners. */
  private void handOverIfLocal(Incarnation cutOffNode) {
    Member cutOff = Objects.requireNonNull(membership.getMember(cutOffNode.node()));
    if (cutOff.descriptor().getMainAddress().equals(network.getAddress())) {
      var successors = new TreeMap<NodeId, List<NodeId>>();
      membership.getMembers().stream()
          .filter(member -> member.descriptor().isCoordinator())
          .map(Member::getIncarnation)
          .filter(other -> isResponsive(other) && partitions.listCutOffPeers(other).isEmpty())
          .forEach(other -> successors.put(other.node(), partitions.listCutOffPeers(cutOffNode)));
      handover.offerSuccessors(successors);
    }
  }

  private void prepareEvictions(Set<Incarnation> candidates) {
    Set<Incarnation> previous = likelyEvictions;
    likelyEvictions = candidates;
    if (!previous.containsAll(likelyEvictions)) {
      onLikelyFailure.accept(likelyEvictions);
    }
  }

  /** A zone can fail as a whole, and some of its nodes may replicate no log from outside it. */
  private void suspectZoneOf(Incarnation failed) {
    String zone = getZoneName(failed);
    long startMs = getLiveness(failed).silenceStartMs;
    nodes.forEach(
        (incarnation, node) -> {
          if (!zone.isEmpty()
              && (!node.hasSentMessage || node.lastMessageMs <= startMs)
              && zone.equals(getZoneName(incarnation))) {
            recordSuspicion(incarnation, clockMs - startMs);
          }
        });
  }

  private String getZoneName(Incarnation incarnation) {
    Member member = membership.getMember(incarnation.node());
    return member == null ? "" : member.descriptor().getZoneName();
  }

  private void fenceNode(Incarnation incarnation, String reason) {
    getLiveness(incarnation).cancelProbes();
    nodes.remove(incarnation);
    if (!membership.isFenced(incarnation)) {
      fencer.fenceNode(incarnation, reason);
    }
  }
}

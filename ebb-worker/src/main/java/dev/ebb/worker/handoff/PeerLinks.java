package dev.ebb.worker.handoff;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.worker.relay.Tunnels;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A worker's links to the owners of its targets, and the path that each takes. When a relayed link
 * fails, its peer is tried through other relays, and then directly.
 */
final class PeerLinks implements AutoCloseable {
  /** The ack timeouts of the first path, the alternate path, and a direct connection. */
  private static final List<Duration> ACK_TIMEOUTS =
      List.of(Duration.ofSeconds(1), Duration.ofSeconds(3), Duration.ofSeconds(5));

  private static final int DIRECT_ATTEMPT = 2;
  private static final long FAILURE_RETENTION_NANOS = Duration.ofSeconds(10).toNanos();

  /** {@code path} is empty for a direct connection. */
  private record Entry(
      Incarnation peer,
      List<NodeId> path,
      Incarnation firstHop,
      PeerLink link,
      long ackTimeoutNanos) {}

  private record Failures(int count, long lastNanos) {}

  private final EventLoop loop;
  private final Network network;
  private final ControlPlane control;
  private final Tunnels<HandoffMessage> tunnels;
  private final RelayPolicy policy;
  private final NodeId self;
  private final PeerLink.Context context;
  private final Map<Incarnation, Entry> entries = new LinkedHashMap<>();

  /** Replaced links, which stay open until their acks arrive so that nothing is sent twice. */
  private final List<Entry> retiredEntries = new ArrayList<>();

  private final Map<Incarnation, Failures> relayFailures = new HashMap<>();

  PeerLinks(
      PeerLink.Context context,
      Network network,
      ControlPlane control,
      Tunnels<HandoffMessage> tunnels) {
    this.context = context;
    this.network = network;
    this.control = control;
    this.tunnels = tunnels;
    loop = context.loop();
    policy = context.policy();
    self = context.self();
  }

  /** Returns null if {@code peer} is fenced or unknown. */
  @Nullable PeerLink getLink(Incarnation peer) {
    Entry entry = entries.get(peer);
    if (entry == null) {
      Member member = control.findLiveMember(peer);
      if (member == null) {
        return null;
      }
      entry = openLink(member);
      entries.put(peer, entry);
    }
    return entry.link;
  }

  void flush() {
    entries.values().forEach(entry -> entry.link.flush());
  }

  /** Adds {@code ack} to a frame that is about to leave for {@code peer}, if there is one. */
  boolean tryAddAck(NodeId peer, HandoffMessage.Ack ack) {
    Entry entry = findEntry(peer);
    return entry != null && entry.path.isEmpty() && entry.link.tryAddAck(ack);
  }

  /** Takes an ack that came within a frame from {@code peer}. */
  void onAck(NodeId peer, HandoffMessage.Ack ack) {
    Entry entry = findEntry(peer);
    if (entry != null && entry.link.getId() == ack.linkId()) {
      entry.link.onAck(ack);
      return;
    }
    retiredEntries.stream()
        .filter(retired -> retired.link.getId() == ack.linkId())
        .forEach(retired -> retired.link.onAck(ack));
  }

  void onMembersChanged() {
    for (Entry entry : entries.values()) {
      if (control.findLiveMember(entry.peer) == null) {
        entry.link.close();
      }
    }
  }

  void closeFailedLinks() {
    long nowNanos = loop.getNanoTime();
    entries.values().removeIf(entry -> closeIfFailed(entry, nowNanos));
    retiredEntries.removeIf(entry -> closeIfFailed(entry, nowNanos) || entry.link.closeIfDrained());
  }

  /** Retires the links that are idle, or whose peers now have another path. */
  void retireObsoleteLinks() {
    long nowNanos = loop.getNanoTime();
    relayFailures.values().removeIf(last -> nowNanos - last.lastNanos > FAILURE_RETENTION_NANOS);
    for (Entry entry : List.copyOf(entries.values())) {
      if (entry.link.isIdle(nowNanos) || !entry.path.equals(choosePath(entry.peer))) {
        entries.remove(entry.peer);
        retiredEntries.add(entry);
      }
    }
  }

  @Override
  public void close() {
    retiredEntries.addAll(entries.values());
    entries.clear();
    retiredEntries.forEach(entry -> entry.link.close());
    retiredEntries.clear();
  }

  private @Nullable Entry findEntry(NodeId peer) {
    Member member = control.getMember(peer);
    return member == null ? null : entries.get(member.getIncarnation());
  }

  private Entry openLink(Member member) {
    Incarnation peer = member.getIncarnation();
    Address address = member.descriptor().address();
    List<NodeId> path = choosePath(peer);
    Incarnation firstHop =
        path.isEmpty()
            ? peer
            : Objects.requireNonNull(control.getMember(path.get(1))).getIncarnation();
    var link =
        new PeerLink(
            context,
            peer.node(),
            // Relayed acks share bundles anyway, and so depend on no second path.
            path.isEmpty() ? loop.getRandom().nextLong() : HandoffMessage.NO_LINK_ID,
            () -> control.clearSuspicion(firstHop),
            receiver ->
                path.isEmpty()
                    ? network.connect(address, HandoffMessage.PROTOCOL, loop, receiver)
                    : tunnels.connect(path, receiver));
    return new Entry(peer, path, firstHop, link, ACK_TIMEOUTS.get(chooseAttempt(peer)).toNanos());
  }

  private List<NodeId> choosePath(Incarnation peer) {
    int attempt = chooseAttempt(peer);
    return attempt == DIRECT_ATTEMPT
        ? List.of()
        : tunnels.getRelayMap().findPath(self, peer.node(), /* isAlternate= */ attempt > 0);
  }

  private int chooseAttempt(Incarnation peer) {
    if (!policy.shouldRelay() || peer.node().equals(self)) {
      return DIRECT_ATTEMPT;
    }
    Failures failures = relayFailures.get(peer);
    return failures == null ? 0 : Math.min(failures.count, DIRECT_ATTEMPT);
  }

  private boolean closeIfFailed(Entry entry, long nowNanos) {
    long minTimeoutNanos =
        Math.min(policy.getMinAckTimeoutNanos(), ACK_TIMEOUTS.getLast().toNanos());
    if (entry.link.isHealthy(nowNanos, Math.max(entry.ackTimeoutNanos, minTimeoutNanos))) {
      if (entry.link.isStalled(nowNanos)) {
        control.suspectPeer(entry.firstHop);
      }
      return false;
    }
    entry.link.close();
    control.suspectPeer(entry.firstHop);
    if (!entry.path.isEmpty()) {
      relayFailures.merge(
          entry.peer,
          new Failures(1, nowNanos),
          (earlier, _) -> new Failures(earlier.count + 1, nowNanos));
    }
    return true;
  }
}

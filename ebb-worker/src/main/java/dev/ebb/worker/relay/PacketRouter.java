package dev.ebb.worker.relay;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.control.TickSchedule;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.Receiver;
import dev.ebb.cluster.metadata.Member;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Moves packets along their paths. It drops what it cannot send, which the tunnels notice. */
final class PacketRouter implements Receiver<RelayMessage>, AutoCloseable {
  /** Above the limit at which a sender stops, so that only a slow neighbor causes drops. */
  private static final long MAX_QUEUED_BYTES = 8 << 20;

  /** Late packets leave at this many times per interval, so that they still share bundles. */
  private static final int CATCH_UP_SLOT_COUNT = 10;

  private final EventLoop loop;
  private final Network network;
  private final ControlPlane control;
  private final NodeId self;
  private final Supplier<RelayMap> relayMap;
  private final Consumer<RelayMessage.Packet> onArrival;
  private final Consumer<NodeId> onLinkFailed;
  private final Map<NodeId, NeighborLink> links = new LinkedHashMap<>();
  private final Cancellable listener;

  PacketRouter(
      EventLoop loop,
      Network network,
      ControlPlane control,
      Supplier<RelayMap> relayMap,
      Consumer<RelayMessage.Packet> onArrival,
      Consumer<NodeId> onLinkFailed) {
    this.loop = loop;
    this.network = network;
    this.control = control;
    this.relayMap = relayMap;
    this.onArrival = onArrival;
    this.onLinkFailed = onLinkFailed;
    self = control.getSelf().getNodeId();
    listener = network.listen(RelayMessage.PROTOCOL, loop, this);
  }

  /** Queues {@code packet} for the node after this one on its path, or delivers it. */
  void routePacket(RelayMessage.Packet packet) {
    List<NodeId> path = packet.path();
    int index = path.lastIndexOf(self); // The last one, so that no path can form a cycle.
    if (index < 0 || path.size() < 2) {
      return;
    }
    if (index == path.size() - 1) {
      onArrival.accept(packet);
      return;
    }
    NeighborLink link = getLink(path.get(index + 1), this::connectTo);
    if (link != null && link.getQueuedBytes() < MAX_QUEUED_BYTES) {
      link.add(packet, findFlushNanos(path.get(index + 1), packet));
    }
  }

  long getQueuedBytes(NodeId neighbor) {
    NeighborLink link = links.get(neighbor);
    return link == null ? 0 : link.getQueuedBytes();
  }

  boolean isAlive(NodeId node) {
    Member member = control.getMember(node);
    return member != null && member.status() != Member.Status.FENCED;
  }

  void closeUnusedLinks() {
    for (var entry : List.copyOf(links.entrySet())) {
      if (entry.getValue().isIdle() || !isAlive(entry.getKey())) {
        links.remove(entry.getKey());
        entry.getValue().close();
      }
    }
  }

  @Override
  public void close() {
    listener.cancel();
    links.values().forEach(NeighborLink::close);
    links.clear();
  }

  /**
   * Neighbors share one connection, so that bundles carry TCP's acknowledgements. If both have
   * opened one, the neighbor with the higher id closes its own.
   */
  @Override
  public void onMessage(Connection<RelayMessage> connection, RelayMessage message) {
    var bundle = (RelayMessage.Bundle) message;
    NeighborLink link = getLink(bundle.sender(), _ -> connection);
    if (link != null) {
      link.recordBundle();
      if (bundle.sender().compareTo(self) < 0) {
        link.adoptConnection(connection);
      }
    }
    bundle.packets().forEach(this::routePacket);
  }

  @Override
  public void onClose(Connection<RelayMessage> connection) {
    for (var entry : List.copyOf(links.entrySet())) {
      if (entry.getValue().usesConnection(connection)) {
        links.remove(entry.getKey());
        entry.getValue().close();
        onLinkFailed.accept(entry.getKey());
      }
    }
  }

  /** Returns the link's next turn, unless waiting for it would cost {@code packet} a whole tick. */
  private long findFlushNanos(NodeId neighbor, RelayMessage.Packet packet) {
    TickSchedule ticks = control.getTickSchedule();
    long nowNanos = loop.getNanoTime();
    long turnNanos = ticks.findPhaseNanos(relayMap.get().getPhase(self, neighbor), nowNanos);
    boolean isLate = !packet.isOnReversePath() && turnNanos - ticks.findPhaseNanos(0, nowNanos) > 0;
    return isLate
        ? ticks.divideInterval(CATCH_UP_SLOT_COUNT).findPhaseNanos(0, nowNanos)
        : turnNanos;
  }

  private @Nullable NeighborLink getLink(
      NodeId neighbor, Function<NodeId, Connection<RelayMessage>> connector) {
    NeighborLink link = links.get(neighbor);
    if (link == null && isAlive(neighbor)) {
      link = new NeighborLink(loop, self, connector.apply(neighbor));
      links.put(neighbor, link);
    }
    return link;
  }

  private Connection<RelayMessage> connectTo(NodeId neighbor) {
    Address address = Objects.requireNonNull(control.getMember(neighbor)).descriptor().address();
    return network.connect(address, RelayMessage.PROTOCOL, loop, this);
  }
}

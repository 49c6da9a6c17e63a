package dev.ebb.worker.relay;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.TickSchedule;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.Receiver;
import dev.ebb.worker.relay.RelayMessage.Packet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Moves packets along their paths. It drops what it cannot send, which the tunnels notice. */
final class PacketRouter implements Receiver<RelayMessage>, AutoCloseable {
  /** Above the limit at which a sender stops, so that only a slow neighbor causes drops. */
  private static final long MAX_QUEUED_BYTES = 8 << 20;

  /** Receives what concerns this worker's own tunnels. */
  interface Listener {
    void onPackets(List<Packet> packets);

    void onExchangeEnded();

    void onLinkClosed(NodeId neighbor);
  }

  private final EventLoop loop;
  private final Network network;
  private final NodeId self;
  private final Listener listener;
  private final Map<NodeId, NeighborLink> links = new LinkedHashMap<>();
  private final ExchangeScheduler scheduler;
  private RelayMap relayMap;
  private Cancellable listening = () -> {};

  /** Any thread may create a router, but only {@code loop} may call it. */
  PacketRouter(
      EventLoop loop,
      Network network,
      NodeId self,
      RelayMap relayMap,
      TickSchedule ticks,
      Listener listener) {
    this.loop = loop;
    this.network = network;
    this.self = self;
    this.relayMap = relayMap;
    this.listener = listener;
    scheduler =
        new ExchangeScheduler(
            loop, ticks, links.values(), () -> this.relayMap.getTurnCount(), this::endExchange);
  }

  void startListening() {
    listening = network.listen(RelayMessage.PROTOCOL, loop, this);
  }

  void setRelayMap(RelayMap newMap) {
    relayMap = newMap;
    closeLinksIf((neighbor, _) -> !newMap.isAlive(neighbor));
    links.forEach((neighbor, link) -> link.setTurn(newMap.getTurn(self, neighbor)));
  }

  void setTickSchedule(TickSchedule ticks) {
    scheduler.setTickSchedule(ticks);
  }

  /** Queues each packet for the node after this one on its path, or delivers it. */
  void routePackets(List<Packet> packets) {
    var arrivals = new ArrayList<Packet>();
    for (Packet packet : packets) {
      List<NodeId> path = packet.path();
      int index = path.lastIndexOf(self); // The last one, so that no path can form a cycle.
      if (index >= 0 && index < path.size() - 1) {
        queuePacket(packet, index);
      } else if (index > 0 && !path.getFirst().equals(self)) {
        arrivals.add(packet);
      }
    }
    if (!arrivals.isEmpty()) {
      listener.onPackets(arrivals);
    }
  }

  Map<NodeId, Long> getQueuedBytes() {
    return links.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().getQueuedBytes()));
  }

  @Override
  public void close() {
    listening.cancel();
    scheduler.close();
    closeLinksIf((_, _) -> true);
  }

  /**
   * Neighbors share one connection, so that bundles carry TCP's acknowledgements. If both have
   * opened one, the neighbor with the higher id closes its own.
   */
  @Override
  public void onMessage(Connection<RelayMessage> connection, RelayMessage message) {
    var bundle = (RelayMessage.Bundle) message;
    NeighborLink link = getLink(bundle.sender(), _ -> connection);
    routePackets(bundle.packets());
    if (link != null) {
      if (bundle.sender().compareTo(self) < 0) {
        link.adoptConnection(connection);
      }
      scheduler.onBundle(link, bundle);
    }
  }

  @Override
  public void onClose(Connection<RelayMessage> connection) {
    closeLinksIf((_, link) -> link.usesConnection(connection));
  }

  private void queuePacket(Packet packet, int pathIndex) {
    NeighborLink link =
        getLink(
            packet.path().get(pathIndex + 1),
            address -> network.connect(address, RelayMessage.PROTOCOL, loop, this));
    if (link != null && link.getQueuedBytes() < MAX_QUEUED_BYTES) {
      link.addPacket(packet);
      // A sender's own packets wait for the next exchange, or they would fan out to all workers.
      if (pathIndex > 0 && !packet.isOnReversePath()) {
        scheduler.catchUpIfLate(link);
      }
    }
  }

  private void endExchange() {
    closeLinksIf((_, link) -> link.isIdle());
    listener.onExchangeEnded();
  }

  private @Nullable NeighborLink getLink(
      NodeId neighbor, Function<Address, Connection<RelayMessage>> connector) {
    NeighborLink link = links.get(neighbor);
    if (link == null && relayMap.isAlive(neighbor)) {
      Connection<RelayMessage> connection = connector.apply(relayMap.getAddress(neighbor));
      link = new NeighborLink(loop, self, relayMap.getTurn(self, neighbor), connection);
      links.put(neighbor, link);
      scheduler.startExchanges();
    }
    return link;
  }

  private void closeLinksIf(BiPredicate<NodeId, NeighborLink> condition) {
    for (var entry : List.copyOf(links.entrySet())) {
      if (condition.test(entry.getKey(), entry.getValue())) {
        links.remove(entry.getKey());
        entry.getValue().close();
        listener.onLinkClosed(entry.getKey());
      }
    }
  }
}

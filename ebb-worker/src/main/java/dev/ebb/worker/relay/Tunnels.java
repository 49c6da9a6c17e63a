package dev.ebb.worker.relay;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.Receiver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One worker's connections through relays. Both ends number their packets, and close the tunnel at
 * the first gap. So a tunnel delivers a prefix of what was sent, like any {@link Connection}, and a
 * relay can lose packets but not cause a wrong acknowledgement.
 *
 * <p>Replies take the reverse path, against the order of the relays' turns. So an urgent one is
 * also sent along the replier's own path, and may arrive twice and out of order.
 */
public final class Tunnels<M> implements AutoCloseable {
  /** Removes the accepted tunnels whose closing packet was lost. */
  private static final long IDLE_TIMEOUT_NANOS = Duration.ofSeconds(60).toNanos();

  private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(10);

  private final EventLoop loop;
  private final Codec<M> codec;

  private final Predicate<M> isUrgentReply;
  private final Supplier<RelayMap> relayMap;
  private final PacketRouter router;
  private final Map<Long, Tunnel> opened = new LinkedHashMap<>();
  private final Map<Long, Tunnel> accepted = new LinkedHashMap<>();
  private final Receiver<M> acceptor;
  private final Cancellable sweep;

  /** Starts to relay for others, and passes the tunnels that end here to {@code acceptor}. */
  public Tunnels(
      EventLoop loop,
      Network network,
      ControlPlane control,
      Codec<M> codec,
      Predicate<M> isUrgentReply,
      Supplier<RelayMap> relayMap,
      Receiver<M> acceptor) {
    this.loop = loop;
    this.codec = codec;
    this.isUrgentReply = isUrgentReply;
    this.relayMap = relayMap;

    this.acceptor = acceptor;
    router =
        new PacketRouter(
            loop,
            network,
            control,
            relayMap,
            this::receivePacket,
            neighbor -> abortIf(tunnel -> tunnel.path.get(1).equals(neighbor)));
    sweep = loop.schedulePeriodically(SWEEP_INTERVAL, this::closeIdleTunnels);
  }

  /** Opens a tunnel along {@code path}, which starts at this worker. */
  public Connection<M> connect(List<NodeId> path, Receiver<M> receiver) {
    return new Tunnel(loop.getRandom().nextLong(), false, path, receiver);
  }

  public void onMembersChanged() {
    router.closeUnusedLinks();
    abortIf(tunnel -> !tunnel.path.stream().allMatch(router::isAlive));
  }

  @Override
  public void close() {
    sweep.cancel();
    listTunnels().forEach(Tunnel::remove);
    router.close();
  }

  private void receivePacket(RelayMessage.Packet packet) {
    Tunnel tunnel = (packet.isReply() ? opened : accepted).get(packet.tunnelId());
    Bytes content = packet.content();
    if (content == null) {
      if (tunnel != null) {
        tunnel.remove();
        tunnel.receiver.onClose(tunnel);
      }
    } else if (tunnel != null) {
      tunnel.receiveMessage(packet.number(), content);
    } else if (!packet.isReply()) {
      List<NodeId> path = List.copyOf(packet.path().reversed());
      new Tunnel(packet.tunnelId(), true, path, acceptor).receiveMessage(packet.number(), content);
    }
  }

  private void closeIdleTunnels() {
    long nowNanos = loop.getNanoTime();
    abortIf(tunnel -> nowNanos - tunnel.lastReceiveNanos > IDLE_TIMEOUT_NANOS);
    router.closeUnusedLinks();
  }

  private void abortIf(Predicate<Tunnel> condition) {
    listTunnels().stream().filter(condition).forEach(Tunnel::abort);
  }

  private List<Tunnel> listTunnels() {
    var tunnels = new ArrayList<>(opened.values());
    tunnels.addAll(accepted.values());
    return tunnels;
  }

  private final class Tunnel implements Connection<M> {
    final List<NodeId> path;
    final Receiver<M> receiver;
    long lastReceiveNanos = loop.getNanoTime();
    private final long id;
    private final boolean isAccepted;
    private long sentCount;
    private long receivedCount;
    private boolean isOpen = true;

    Tunnel(long id, boolean isAccepted, List<NodeId> path, Receiver<M> receiver) {
      this.id = id;
      this.isAccepted = isAccepted;
      this.path = path;
      this.receiver = receiver;
      (isAccepted ? accepted : opened).put(id, this);
    }

    @Override
    public void send(M message) {
      if (!isOpen) {
        return;
      }
      Bytes content = Bytes.wrap(codec.toByteArray(message));
      sendPacket(content);
      if (isAccepted && isUrgentReply.test(message)) {
        List<NodeId> ownPath =
            relayMap.get().findPath(path.getFirst(), path.getLast(), /* isAlternate= */ false);
        router.routePacket(
            new RelayMessage.Packet(id, true, ownPath, RelayMessage.Packet.UNORDERED, content));
      }
    }

    @Override
    public long getQueuedBytes() {
      return router.getQueuedBytes(path.get(1));
    }

    @Override
    public boolean isOpen() {
      return isOpen;
    }

    @Override
    public void close() {
      if (isOpen) {
        remove();
        sendPacket(null);
      }
    }

    void receiveMessage(long number, Bytes content) {
      boolean isExpected =
          (!isAccepted && number == RelayMessage.Packet.UNORDERED) || number == receivedCount++;
      M message = isExpected ? decodeMessage(content) : null;
      if (message == null) {
        abort();
      } else {
        lastReceiveNanos = loop.getNanoTime();
        receiver.onMessage(this, message);
      }
    }

    /** Closes the tunnel, and tells both ends. */
    void abort() {
      if (isOpen) {
        close();
        receiver.onClose(this);
      }
    }

    void remove() {
      isOpen = false;
      (isAccepted ? accepted : opened).remove(id);
    }

    private @Nullable M decodeMessage(Bytes content) {
      try {
        return codec.decode(new Decoder(content, Network.MAX_MESSAGE_ELEMENTS));
      } catch (DecodingException _) {
        return null;
      }
    }

    private void sendPacket(@Nullable Bytes content) {
      router.routePacket(new RelayMessage.Packet(id, isAccepted, path, sentCount++, content));
    }
  }
}

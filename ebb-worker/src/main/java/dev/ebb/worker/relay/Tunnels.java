package dev.ebb.worker.relay;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.ControlPlane;
import dev.ebb.cluster.control.TickSchedule;
import dev.ebb.cluster.io.AlignedTimer;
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
  private final ControlPlane control;
  private final Codec<M> codec;
  private final Predicate<M> isUrgentReply;
  private final RouterHandle router;
  private final Map<Long, Tunnel> opened = new LinkedHashMap<>();
  private final Map<Long, Tunnel> accepted = new LinkedHashMap<>();
  private final Receiver<M> acceptor;
  private final Cancellable sweep;
  private final Runnable onExchangeEnded;
  private RelayMap relayMap;
  private TickSchedule ticks;

  /**
   * Starts to relay for others, and passes the tunnels that end here to {@code acceptor}.
   *
   * @param routerLoop forwards the packets, and so should run no user code
   * @param onExchangeEnded runs once per tick, when all messages that are on time have arrived
   */
  public Tunnels(
      EventLoop loop,
      EventLoop routerLoop,
      Network network,
      ControlPlane control,
      Codec<M> codec,
      Predicate<M> isUrgentReply,
      Receiver<M> acceptor,
      Runnable onExchangeEnded) {
    this.loop = loop;
    this.control = control;
    this.codec = codec;
    this.isUrgentReply = isUrgentReply;
    this.acceptor = acceptor;
    this.onExchangeEnded = onExchangeEnded;
    relayMap = RelayMap.of(control.getMembers());
    ticks = control.getTickSchedule();
    NodeId self = control.getSelf().getNodeId();
    router =
        new RouterHandle(
            loop,
            routerLoop,
            listener -> new PacketRouter(routerLoop, network, self, relayMap, ticks, listener),
            new RouterListener());
    sweep = new AlignedTimer(loop, SWEEP_INTERVAL, this::closeIdleTunnels);
  }

  public RelayMap getRelayMap() {
    return relayMap;
  }

  /** Opens a tunnel along {@code path}, which starts at this worker. */
  public Connection<M> connect(List<NodeId> path, Receiver<M> receiver) {
    return new Tunnel(loop.getRandom().nextLong(), false, path, receiver);
  }

  /** Rearranges the grid, and closes the tunnels through fenced workers. */
  public void onMembersChanged() {
    relayMap = RelayMap.of(control.getMembers());
    router.setRelayMap(relayMap);
    abortIf(tunnel -> !tunnel.path.stream().allMatch(relayMap::isAlive));
  }

  public void updateTickSchedule() {
    if (!ticks.equals(control.getTickSchedule())) {
      ticks = control.getTickSchedule();
      router.setTickSchedule(ticks);
    }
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
  }

  private void abortIf(Predicate<Tunnel> condition) {
    listTunnels().stream().filter(condition).forEach(Tunnel::abort);
  }

  private List<Tunnel> listTunnels() {
    var tunnels = new ArrayList<>(opened.values());
    tunnels.addAll(accepted.values());
    return tunnels;
  }

  private final class RouterListener implements PacketRouter.Listener {
    @Override
    public void onPackets(List<RelayMessage.Packet> packets) {
      packets.forEach(Tunnels.this::receivePacket);
    }

    @Override
    public void onExchangeEnded() {
      onExchangeEnded.run();
    }

    @Override
    public void onLinkClosed(NodeId neighbor) {
      abortIf(tunnel -> tunnel.path.get(1).equals(neighbor));
    }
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
            relayMap.findPath(path.getFirst(), path.getLast(), /* isAlternate= */ false);
        router.sendPacket(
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
      router.sendPacket(new RelayMessage.Packet(id, isAccepted, path, sentCount++, content));
    }
  }
}

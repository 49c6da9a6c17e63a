package dev.ebb.worker.relay;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.TickSchedule;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.worker.relay.RelayMessage.Packet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * The worker loop's access to its {@link PacketRouter}. The router has another loop, so that
 * forwarding never waits behind user code. Packets cross between the two in batches.
 */
final class RouterHandle implements AutoCloseable {
  /** Packets beyond this are dropped while the worker's loop is blocked. */
  private static final long MAX_UNDELIVERED_BYTES = 32 << 20;

  private final EventLoop workerLoop;
  private final EventLoop routerLoop;
  private final PacketRouter.Listener listener;
  private final PacketRouter router;
  private final AtomicLong undeliveredBytes = new AtomicLong();

  /** By neighbor: what was left after the last exchange, plus what was sent since. */
  private Map<NodeId, Long> queuedBytes = new HashMap<>();

  private List<Packet> unsentPackets = new ArrayList<>();
  private boolean isClosed;

  /** Starts the router. {@code listener} is called on {@code workerLoop}. */
  RouterHandle(
      EventLoop workerLoop,
      EventLoop routerLoop,
      Function<PacketRouter.Listener, PacketRouter> routerFactory,
      PacketRouter.Listener listener) {
    this.workerLoop = workerLoop;
    this.routerLoop = routerLoop;
    this.listener = listener;
    router = routerFactory.apply(new RouterListener());
    routerLoop.execute(router::startListening);
  }

  void sendPacket(Packet packet) {
    if (unsentPackets.isEmpty()) {
      runOnWorkerLoop(this::flushPackets);
    }
    unsentPackets.add(packet);
    queuedBytes.merge(packet.path().get(1), (long) packet.getSizeBytes(), Long::sum);
  }

  long getQueuedBytes(NodeId neighbor) {
    return queuedBytes.getOrDefault(neighbor, 0L);
  }

  void setRelayMap(RelayMap relayMap) {
    routerLoop.execute(() -> router.setRelayMap(relayMap));
  }

  void setTickSchedule(TickSchedule ticks) {
    routerLoop.execute(() -> router.setTickSchedule(ticks));
  }

  @Override
  public void close() {
    isClosed = true;
    routerLoop.execute(router::close);
  }

  private void flushPackets() {
    List<Packet> packets = unsentPackets;
    unsentPackets = new ArrayList<>();
    routerLoop.execute(() -> router.routePackets(packets));
  }

  private void runOnWorkerLoop(Runnable action) {
    workerLoop.execute(
        () -> {
          if (!isClosed) {
            action.run();
          }
        });
  }

  /** Is called on the router's loop. */
  private final class RouterListener implements PacketRouter.Listener {
    @Override
    public void onPackets(List<Packet> packets) {
      long sizeBytes = packets.stream().mapToLong(Packet::getSizeBytes).sum();
      if (undeliveredBytes.get() < MAX_UNDELIVERED_BYTES) {
        undeliveredBytes.addAndGet(sizeBytes);
        runOnWorkerLoop(
            () -> {
              undeliveredBytes.addAndGet(-sizeBytes);
              listener.onPackets(packets);
            });
      }
    }

    @Override
    public void onExchangeEnded() {
      var remainingBytes = new HashMap<>(router.getQueuedBytes());
      runOnWorkerLoop(
          () -> {
            queuedBytes = remainingBytes;
            listener.onExchangeEnded();
          });
    }

    @Override
    public void onLinkClosed(NodeId neighbor) {
      runOnWorkerLoop(
          () -> {
            queuedBytes.remove(neighbor);
            listener.onLinkClosed(neighbor);
          });
    }
  }
}

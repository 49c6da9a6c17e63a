package dev.ebb.simulation;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.Protocol;
import dev.ebb.cluster.io.Receiver;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** The listeners and connections of one process. */
final class SimulatedNetwork implements Network {
  private static final int PORT = 7000;
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(1);

  private record Listener<M>(Protocol<M> protocol, EventLoop loop, Receiver<M> receiver) {}

  private final Address address;
  private final Fabric fabric;
  private final RandomGenerator random;
  private final Map<String, Listener<?>> listeners = new HashMap<>();

  /** Each open connection, with the listener that accepted it, if any. */
  private final Map<SimulatedConnection<?>, Optional<Listener<?>>> connections =
      new LinkedHashMap<>();

  private Traffic traffic = new Traffic(0, 0);
  private boolean isCrashed;
  private boolean failsLookups;

  SimulatedNetwork(String host, Fabric fabric, RandomGenerator random) {
    address = new Address(host, PORT);
    this.fabric = fabric;
    this.random = random;
  }

  @Override
  public Address getAddress() {
    return address;
  }

  @Override
  public <M> Cancellable listen(Protocol<M> protocol, EventLoop loop, Receiver<M> receiver) {
    var listener = new Listener<>(protocol, loop, receiver);
    if (listeners.putIfAbsent(protocol.name(), listener) != null) {
      throw new IllegalStateException("protocol '" + protocol.name() + "' already has a listener");
    }
    return () -> {
      listeners.remove(protocol.name(), listener);
      connections.entrySet().stream()
          .filter(entry -> entry.getValue().equals(Optional.of(listener)))
          .map(Map.Entry::getKey)
          .toList()
          .forEach(SimulatedConnection::close);
    };
  }

  @Override
  public <M> Connection<M> connect(
      Address target, Protocol<M> protocol, EventLoop loop, Receiver<M> receiver) {
    var toServer = new Pipe(fabric, address.host(), target.host());
    var toClient = new Pipe(fabric, target.host(), address.host());
    var connection = new SimulatedConnection<>(this, protocol, loop, receiver, toClient, toServer);
    connections.put(connection, Optional.empty());
    if (isCrashed) {
      connection.close();
      return connection;
    }
    if (failsLookups && !target.equals(address)) {
      loop.execute(connection::fail);
      return connection;
    }
    var handshake = new CompletableFuture<Boolean>();
    Cancellable timeout =
        loop.schedule(
            CONNECT_TIMEOUT,
            () -> {
              if (handshake.complete(false)) {
                connection.fail();
              }
            });
    fabric
        .getLink(address.host(), target.host())
        .transmit(
            () -> {
              if (handshake.complete(true)) {
                timeout.cancel();
                SimulatedNetwork server = fabric.findNetwork(target.host());
                if (server == null || !server.accept(target, protocol, toServer, toClient)) {
                  connection.markRefused();
                  toClient.close();
                }
              }
            });
    return connection;
  }

  /** A simulation bills no traffic. */
  @Override
  public Map<String, Long> takeByteCounts(Address target) {
    return Map.of();
  }

  @Override
  public Traffic getTraffic() {
    return traffic;
  }

  /** Resets every connection, each of which loses some of its last messages in flight. */
  void crash() {
    isCrashed = true;
    for (SimulatedConnection<?> connection : List.copyOf(connections.keySet())) {
      connection.reset(random);
    }
  }

  Cancellable failLookups() {
    failsLookups = true;
    return () -> failsLookups = false;
  }

  /** Breaks about half of the connections to other hosts. */
  void interruptConnections() {
    for (SimulatedConnection<?> connection : connections.keySet()) {
      if (random.nextBoolean()) {
        connection.interrupt(random);
      }
    }
  }

  void recordMessage(int byteCount) {
    traffic = new Traffic(traffic.messageCount() + 1, traffic.byteCount() + byteCount);
  }

  void removeConnection(SimulatedConnection<?> connection) {
    connections.remove(connection);
  }

  private boolean accept(Address target, Protocol<?> protocol, Pipe inbound, Pipe outbound) {
    Listener<?> listener = listeners.get(protocol.name());
    if (listener == null
        || listener.protocol().version() != protocol.version()
        || !target.equals(address)) {
      return false;
    }
    connections.put(createConnection(listener, inbound, outbound), Optional.of(listener));
    return true;
  }

  private <M> SimulatedConnection<M> createConnection(
      Listener<M> listener, Pipe inbound, Pipe outbound) {
    return new SimulatedConnection<>(
        this, listener.protocol(), listener.loop(), listener.receiver(), inbound, outbound);
  }
}

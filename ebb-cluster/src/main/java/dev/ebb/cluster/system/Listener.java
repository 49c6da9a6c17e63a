package dev.ebb.cluster.system;

import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.Protocol;
import dev.ebb.cluster.io.Receiver;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A protocol's server, and the open connections that it has accepted. */
final class Listener<M> {
  /** Far above what a cluster needs: a few for each node, and one for each recovering task. */
  static final int MAX_CONNECTIONS = 16_384;

  private static final Logger LOG = LoggerFactory.getLogger(Listener.class);

  private final Protocol<M> protocol;
  private final NettyEventLoop loop;
  private final Receiver<M> receiver;
  private final Set<Connection<M>> connections = new HashSet<>();
  private boolean isCancelled;

  Listener(Protocol<M> protocol, NettyEventLoop loop, Receiver<M> receiver) {
    this.protocol = protocol;
    this.loop = loop;
    this.receiver = receiver;
  }

  /** Returns the end of a connection that this listener serves. */
  Endpoint<M> getEndpoint() {
    return new Endpoint<>(protocol, loop, receiver, connections::remove);
  }

  /**
   * Takes over {@code connection}, or closes it if this is cancelled or full. Call it on the loop.
   */
  void accept(Connection<M> connection) {
    if (isCancelled) {
      connection.close();
    } else if (connections.size() >= MAX_CONNECTIONS) {
      LOG.warn(
          "Refusing a peer: protocol '{}' has {} connections", protocol.name(), MAX_CONNECTIONS);
      connection.close();
    } else if (connection.isOpen()) {
      connections.add(connection);
    }
  }

  void cancel() {
    if (!loop.getNettyLoop().inEventLoop()) {
      loop.execute(this::cancel);
      return;
    }
    isCancelled = true;
    List.copyOf(connections).forEach(Connection::close);
  }
}

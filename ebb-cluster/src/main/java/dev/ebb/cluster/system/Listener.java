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
  private final GuardedLoop loop;
  private final Receiver<M> receiver;
  private final Set<Connection<M>> connections = new HashSet<>();
  private boolean isCancelled;

  Listener(Protocol<M> protocol, GuardedLoop loop, Receiver<M> receiver) {
    this.protocol = protocol;
    this.loop = loop;
    this.receiver = receiver;
  }

  /** Returns the end of a new connection, whose loop is a {@link NettyEventLoop}. */
  Endpoint<M> createEndpoint() {
    var endpoint = new Endpoint<>(protocol, loop, receiver, this::accept, connections::remove);
    return loop instanceof Strand strand
        ? StrandConnection.createServerEndpoint(strand, endpoint)
        : endpoint;
  }

  /** Takes over {@code connection}, or closes it if this is cancelled or full. */
  private void accept(Connection<M> connection) {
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
    if (!loop.isCurrent()) {
      loop.execute(this::cancel);
      return;
    }
    isCancelled = true;
    List.copyOf(connections).forEach(Connection::close);
  }
}

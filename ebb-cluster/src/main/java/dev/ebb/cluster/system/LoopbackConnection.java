package dev.ebb.cluster.system;

import dev.ebb.cluster.io.Connection;
import org.jspecify.annotations.Nullable;

/** One end of a connection within a node, which passes message objects between two loops. */
final class LoopbackConnection<M> extends AbstractConnection<M> {
  private @Nullable LoopbackConnection<M> peer;

  private LoopbackConnection(Endpoint<M> endpoint) {
    super(endpoint);
  }

  /** Returns the client's end, which breaks at once if {@code listener} is null. */
  static <M> Connection<M> connect(Endpoint<M> endpoint, @Nullable Listener<M> listener) {
    var client = new LoopbackConnection<>(endpoint);
    if (listener == null) {
      client.reportBroken();
    } else {
      var server = new LoopbackConnection<>(listener.createEndpoint());
      client.peer = server;
      server.peer = client;
      server.endpoint.loop().execute(server::reportAccepted);
    }
    return client;
  }

  @Override
  public void send(M message) {
    LoopbackConnection<M> target = peer;
    if (isOpen() && target != null) {
      target.endpoint.loop().execute(() -> target.deliver(message));
    }
  }

  @Override
  public long getQueuedBytes() {
    return 0;
  }

  @Override
  void closeTransport() {
    if (peer != null) {
      peer.reportBroken();
    }
  }
}

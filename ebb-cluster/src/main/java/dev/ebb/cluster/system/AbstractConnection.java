package dev.ebb.cluster.system;

import dev.ebb.cluster.io.Connection;

/** The life cycle that every connection has: no callback follows a close. */
abstract sealed class AbstractConnection<M> implements Connection<M>
    permits LoopbackConnection, SocketConnection, StrandConnection {
  final Endpoint<M> endpoint;
  private boolean isOpen = true;

  AbstractConnection(Endpoint<M> endpoint) {
    this.endpoint = endpoint;
  }

  /** Ends the stream to the peer after the messages that were sent. */
  abstract void closeTransport();

  @Override
  public final boolean isOpen() {
    return isOpen;
  }

  @Override
  public final void close() {
    if (isOpen) {
      isOpen = false;
      endpoint.releaseAction().accept(this);
      closeTransport();
    }
  }

  /** Hands a server's end to its listener. Call it on the loop. */
  final void reportAccepted() {
    endpoint.acceptAction().accept(this);
  }

  /** Passes {@code message} to the receiver. Call it on the loop. */
  final void deliver(M message) {
    if (isOpen) {
      endpoint.loop().runGuarded(() -> endpoint.receiver().onMessage(this, message));
    }
  }

  /** Closes this end and tells its receiver, later and on the loop. Any thread may call it. */
  final void reportBroken() {
    endpoint
        .loop()
        .execute(
            () -> {
              if (isOpen) {
                close();
                endpoint.receiver().onClose(this);
              }
            });
  }
}

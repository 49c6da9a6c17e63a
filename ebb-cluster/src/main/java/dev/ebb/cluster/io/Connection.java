package dev.ebb.cluster.io;

/**
 * An ordered stream of messages in both directions, used only from its own loop. The peer receives
 * a prefix of what was sent. Messages are immutable: a connection within a node does not copy them.
 */
public interface Connection<M> {
  /** Queues {@code message}, also while connecting. A closed connection discards it. */
  void send(M message);

  /** Returns the bytes that are queued and not yet written, which the caller keeps bounded. */
  long getQueuedBytes();

  boolean isOpen();

  /**
   * Returns whether the peer's host has answered that nothing listens on the port. No other failure
   * proves that a process has ended.
   */
  default boolean isRefused() {
    return false;
  }

  /** Closes the connection. Only the peer's {@link Receiver#onClose} is called. */
  void close();
}

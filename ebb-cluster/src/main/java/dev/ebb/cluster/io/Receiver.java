package dev.ebb.cluster.io;

/** Handles the events of connections. Calls come from the loop, never from inside a send. */
@FunctionalInterface
public interface Receiver<M> {
  void onMessage(Connection<M> connection, M message);

  /** Reports that {@code connection} failed to open, broke, or was closed by the peer. */
  default void onClose(Connection<M> connection) {}
}

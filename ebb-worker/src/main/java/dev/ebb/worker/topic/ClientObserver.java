package dev.ebb.worker.topic;

import dev.ebb.cluster.control.Referral;
import dev.ebb.cluster.io.Cancellable;

/** Learns from the gateway whether clients reach it. Calls come on the worker's loop. */
public interface ClientObserver {
  ClientObserver NONE = new ClientObserver() {};

  /** The network path of one client connection. */
  interface Path {
    /** Probes the client's host after each idle second. It answers whatever the client does. */
    Cancellable startProbes();

    /** Returns whether the connection is open, and a probe or a response is not acknowledged. */
    boolean isInterrupted();
  }

  default void onBytesReceived(Path path) {}

  /** Reports the answer to a running client's lookup, such as follows each of its timeouts. */
  default void onReferral(Referral referral) {}

  /** Reports the end of the connection whose batches have had {@code sessionId}. */
  default void onConnectionClosed(long sessionId) {}

  /** Reports, once a second at most, that the gateway has refused connections at its limit. */
  default void onConnectionsRefused(String description) {}
}

package dev.ebb.worker.topic;

/** Learns from the gateway whether clients reach it. Calls come on the worker's loop. */
public interface ClientObserver {
  ClientObserver NONE = new ClientObserver() {};

  default void onBytesReceived() {}

  /** Reports a metadata request of a running client, which also sends one after each timeout. */
  default void onMetadataRefresh(String host, String clientId) {}

  /** Reports, once a second at most, that the gateway has refused connections at its limit. */
  default void onConnectionsRefused(String description) {}
}

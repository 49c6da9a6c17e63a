package dev.ebb.worker.topic;

/** Learns from the gateway whether clients reach it. Calls come on the worker's loop. */
public interface ClientObserver {
  ClientObserver NONE = new ClientObserver() {};

  default void onBytesReceived() {}

  /** Reports a running client's lookup of metadata or a coordinator, as follows each timeout. */
  default void onMetadataRefresh(String host, String clientId) {}

  /** Reports, once a second at most, that the gateway has refused connections at its limit. */
  default void onConnectionsRefused(String description) {}
}

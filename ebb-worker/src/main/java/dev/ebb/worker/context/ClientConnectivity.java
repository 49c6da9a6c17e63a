package dev.ebb.worker.context;

import org.jspecify.annotations.Nullable;

/** What a worker knows about its clients' access to it. */
public interface ClientConnectivity {
  /** Returns whether the worker refuses all clients. */
  boolean isIsolated();

  /** Returns whether a client may be in a backoff from its attempts to reach the worker. */
  boolean hasRecentOutage();

  /** Returns whether the node's previous incarnation had other IP addresses. */
  boolean hasMoved();

  /** Returns the latest outage that the worker's probes have shown, or null. */
  @Nullable ClientOutage findLatestOutage();
}

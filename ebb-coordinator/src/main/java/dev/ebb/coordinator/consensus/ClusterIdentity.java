package dev.ebb.coordinator.consensus;

import org.jspecify.annotations.Nullable;

/** The cluster that a node's data directory belongs to. Any thread may call it. */
public interface ClusterIdentity {
  /** Returns null until the directory has been used in a cluster. */
  @Nullable String getClusterId();

  /** Throws if the directory belongs to a cluster other than {@code expectedClusterId}. */
  void checkClusterId(String expectedClusterId);
}

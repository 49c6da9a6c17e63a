package dev.ebb.admin.monitoring;

import dev.ebb.coordinator.ClusterOverview;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A node, or a whole local cluster, as the monitoring routes see it. Any thread may call it. */
public interface Observable {
  /** Returns a future that completes once the process's event loop has run an action. */
  CompletableFuture<Void> probeLoop();

  /** Returns why it cannot serve, or nothing if it is ready. */
  CompletableFuture<Optional<String>> findReadinessProblem();

  /** Returns the usage of this process's child, if that runs its worker. */
  default CompletableFuture<Optional<ProcessUsage>> findWorkerUsage() {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /** Returns the cluster's overview, if this process is the one that exports its metrics. */
  CompletableFuture<Optional<ClusterOverview>> findOverview();
}

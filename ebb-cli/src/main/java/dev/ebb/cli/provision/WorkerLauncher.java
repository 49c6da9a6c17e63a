package dev.ebb.cli.provision;

import dev.ebb.cluster.NodeId;
import java.io.IOException;

/** Starts and stops workers. Calls may block, and have no effect when they are repeated. */
interface WorkerLauncher {
  void startWorker(NodeId node) throws IOException, InterruptedException;

  void stopWorker(NodeId node) throws IOException, InterruptedException;

  /** Returns whether an earlier {@link #stopWorker} would still delay a start of {@code node}. */
  default boolean isStopping(NodeId node) throws IOException {
    return false;
  }
}

package dev.ebb.cli.provision;

import dev.ebb.cluster.NodeId;
import java.io.IOException;

/** Starts and stops workers. Calls may block, and have no effect when they are repeated. */
interface WorkerLauncher {
  /** An action that may block. */
  interface Call {
    void run() throws IOException, InterruptedException;
  }

  void startWorker(NodeId node) throws IOException, InterruptedException;

  /** Returns the call that stops the present worker {@code node}, and no later one if possible. */
  Call prepareStop(NodeId node) throws IOException;

  /** Returns false if ids may name a fixed set of machines, so that only the lowest are valid. */
  default boolean acceptsAnyId() {
    return true;
  }

  /** Returns whether an earlier stop would still delay a start of {@code node}. */
  default boolean isStopping(NodeId node) throws IOException {
    return false;
  }
}

package dev.ebb.peers.harness;

import java.io.IOException;
import java.util.concurrent.ExecutionException;

/** A cluster that runs the fleet pipeline. */
interface Engine extends AutoCloseable {
  /** Returns the address for Kafka clients, once they can use the topics. */
  String start() throws IOException, InterruptedException, ExecutionException;

  /** Waits until the engine has processed all input so far. */
  void awaitCatchUp() throws IOException, InterruptedException, ExecutionException;

  /** Starts the change from the setting {@code workers} to {@code max-workers}. */
  void addWorkers() throws IOException, InterruptedException;

  void killWorker() throws IOException, InterruptedException;

  boolean isBroker(ProcessHandle process);

  void throwIfFailed() throws IOException;

  @Override
  void close();
}

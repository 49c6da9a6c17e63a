package dev.ebb.gateway.rpc;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.gateway.rpc.RpcMessage.Body;
import dev.ebb.worker.ownership.CutService;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends a backup's requests. A slow call delays its worker's answers, so they are awaited for as
 * long as the coordinators confirm that the worker runs. Any thread but the loop's may call it.
 */
final class BackupRequests {
  private static final Duration MAX_WORKER_LIST_AGE = Duration.ofMillis(500);

  private record WorkerList(List<Address> workers, long expiryNanos) {}

  private final EventLoop loop;
  private final WorkerConnections connections;
  private final Supplier<CompletableFuture<List<Address>>> runningWorkers;
  private volatile @Nullable WorkerList cachedList;

  BackupRequests(
      EventLoop loop, Network network, Supplier<CompletableFuture<List<Address>>> runningWorkers) {
    this.loop = loop;
    this.runningWorkers = runningWorkers;
    connections = new WorkerConnections(loop, network, CutService.ANSWER_TIMEOUT);
  }

  /** Asks the coordinators, since all workers may be slow, and else returns their last answer. */
  List<Address> listWorkers() {
    WorkerList cached = cachedList;
    if (cached != null && cached.expiryNanos - loop.getNanoTime() > 0) {
      return cached.workers;
    }
    List<Address> workers =
        runningWorkers.get().exceptionally(_ -> cached == null ? List.of() : cached.workers).join();
    cachedList = new WorkerList(workers, loop.getNanoTime() + MAX_WORKER_LIST_AGE.toNanos());
    return workers;
  }

  List<CompletableFuture<Body>> sendRequest(List<Address> workers, Body request) {
    return workers.stream().map(worker -> connections.send(worker, request)).toList();
  }

  /** Returns the answer of each of {@code workers}, which is {@code Unavailable} if it has none. */
  List<Body> callWorkers(List<Address> workers, Body request) {
    List<CompletableFuture<Body>> answers = sendRequest(workers, request);
    var all = CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new));
    long checkIntervalMs = WorkerConnections.REQUEST_TIMEOUT.toMillis();
    while (true) {
      all.copy().completeOnTimeout(null, checkIntervalMs, TimeUnit.MILLISECONDS).join();
      if (all.isDone()) {
        return answers.stream().map(CompletableFuture::join).toList();
      }
      List<Address> confirmed = runningWorkers.get().exceptionally(_ -> List.of()).join();
      workers.stream()
          .filter(worker -> !confirmed.contains(worker))
          .forEach(connections::closeConnection);
    }
  }
}

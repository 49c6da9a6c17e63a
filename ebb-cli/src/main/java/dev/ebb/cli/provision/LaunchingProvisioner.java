package dev.ebb.cli.provision;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.coordinator.provision.Provisioner;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Gives each new worker the lowest usable id, and runs a {@link WorkerLauncher} off the loop. */
final class LaunchingProvisioner implements Provisioner {
  /** The leader retries as soon as it learns of a failure, which could exhaust an API's quota. */
  private static final Duration RETRY_DELAY = Duration.ofSeconds(3);

  /**
   * librdkafka retries a request to a stopped worker for 60 s, with a reconnect backoff of up to 10
   * s, which a new worker with the same id would inherit.
   */
  private static final Duration ID_REUSE_DELAY = Duration.ofSeconds(90);

  private final EventLoop loop;
  private final WorkerLauncher launcher;
  private final Supplier<Set<NodeId>> coordinators;
  private final Duration provisionDelay;
  private final Duration startTime;

  /** A new leader repeats the releases of all earlier workers, which must delay no id. */
  private final Set<NodeId> startedNodes = new HashSet<>();

  private final Set<NodeId> recentlyStoppedNodes = new HashSet<>();

  /**
   * Creates a provisioner that never starts or stops {@code coordinators}.
   *
   * @param provisionDelay a wait before each start
   * @param startTime the usual time from a start until the worker has joined
   */
  LaunchingProvisioner(
      EventLoop loop,
      WorkerLauncher launcher,
      Supplier<Set<NodeId>> coordinators,
      Duration provisionDelay,
      Duration startTime) {
    this.loop = loop;
    this.launcher = launcher;
    this.coordinators = coordinators;
    this.provisionDelay = provisionDelay;
    this.startTime = startTime;
  }

  @Override
  public Optional<NodeId> selectNode(Set<NodeId> excludedNodes, Collection<Member> members) {
    return IntStream.iterate(1, id -> id + 1)
        .mapToObj(NodeId::new)
        .filter(node -> !excludedNodes.contains(node) && !recentlyStoppedNodes.contains(node))
        .findFirst();
  }

  @Override
  public CompletableFuture<Void> startWorker(NodeId node) {
    startedNodes.add(node);
    return coordinators.get().contains(node)
        ? CompletableFuture.completedFuture(null)
        : scheduleCall(provisionDelay, () -> launcher.startWorker(node));
  }

  /** Completes once the worker has stopped, so that a scale-out chooses other ids until then. */
  @Override
  public CompletableFuture<Void> releaseWorker(
      NodeId node, Supplier<CompletableFuture<?>> leadershipCheck) {
    if (coordinators.get().contains(node)) {
      return CompletableFuture.completedFuture(null);
    }
    var stopped = new CompletableFuture<Void>();
    loop.whenComplete(
        loop.offload(() -> launcher.prepareStop(node)),
        stop -> loop.whenSucceeded(leadershipCheck.get(), _ -> stopWorker(node, stop, stopped)),
        failure -> failAfterDelay(stopped, failure));
    return stopped;
  }

  @Override
  public Duration getExpectedDelay() {
    return provisionDelay.plus(startTime);
  }

  private void stopWorker(NodeId node, WorkerLauncher.Call stop, CompletableFuture<Void> stopped) {
    if (startedNodes.remove(node) && launcher.acceptsAnyId()) {
      recentlyStoppedNodes.add(node);
      loop.schedule(ID_REUSE_DELAY, () -> recentlyStoppedNodes.remove(node));
    }
    loop.whenComplete(
        scheduleCall(Duration.ZERO, stop),
        _ -> repeatUntilDone(Duration.ZERO, () -> !launcher.isStopping(node), stopped),
        stopped::completeExceptionally);
  }

  private void failAfterDelay(CompletableFuture<Void> result, Throwable failure) {
    loop.schedule(RETRY_DELAY, () -> result.completeExceptionally(failure));
  }

  private CompletableFuture<Void> scheduleCall(Duration delay, WorkerLauncher.Call call) {
    var result = new CompletableFuture<Void>();
    repeatUntilDone(
        delay,
        () -> {
          call.run();
          return true;
        },
        result);
    return result;
  }

  private void repeatUntilDone(
      Duration delay, Callable<Boolean> call, CompletableFuture<Void> result) {
    loop.schedule(
        delay,
        () ->
            loop.whenComplete(
                loop.offload(call),
                isDone -> {
                  if (isDone) {
                    result.complete(null);
                  } else {
                    repeatUntilDone(RETRY_DELAY, call, result);
                  }
                },
                failure -> failAfterDelay(result, failure)));
  }
}

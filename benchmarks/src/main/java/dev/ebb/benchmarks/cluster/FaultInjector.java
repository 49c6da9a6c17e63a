package dev.ebb.benchmarks.cluster;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Applies a list of faults to a cluster, each as soon as it is due and has a target. */
public final class FaultInjector {
  private final LocalCluster cluster;
  private final Deque<Fault> pendingFaults;
  private @Nullable RollingRestart rollingRestart;

  public FaultInjector(LocalCluster cluster, List<Fault> faults) {
    this.cluster = cluster;
    this.pendingFaults =
        new ArrayDeque<>(faults.stream().sorted(Comparator.comparingInt(Fault::seconds)).toList());
  }

  /** Injects the next fault if it is due at {@code timedMillis}, and describes what it did. */
  public Optional<String> injectDueFault(long timedMillis)
      throws IOException, InterruptedException {
    Fault fault = pendingFaults.peek();
    if (fault == null || timedMillis < fault.seconds() * 1_000L) {
      return Optional.empty();
    }
    Optional<String> outcome =
        switch (fault.kind()) {
          case KILL_WORKER -> killBusiestNode(node -> node.isWorker() && !node.isLeader());
          case KILL_LEADER -> killBusiestNode(ClusterStatus.Node::isLeader);
          case ROLLING_RESTART ->
              cluster.getAdminClient().fetchStatus().flatMap(this::advanceRollingRestart);
          case RESTART_CLUSTER -> Optional.of(restartCluster());
        };
    if (outcome.isPresent()) {
      pendingFaults.remove();
      rollingRestart = null;
    }
    return outcome.map(description -> "fault " + fault + ": " + description);
  }

  /** Throws if a fault is left, because a run that skipped one proves nothing about it. */
  public void throwIfAnyPending() {
    if (!pendingFaults.isEmpty()) {
      throw new IllegalStateException(
          "the load ended before these faults had a target: " + pendingFaults);
    }
  }

  private Optional<String> killBusiestNode(Predicate<ClusterStatus.Node> filter)
      throws InterruptedException {
    List<ClusterStatus.Node> nodes =
        cluster.getAdminClient().fetchStatus().map(ClusterStatus::nodes).orElse(List.of());
    return nodes.stream()
        .filter(filter)
        .max(Comparator.comparingInt(ClusterStatus.Node::taskCount))
        .filter(node -> cluster.killNode(node.pid()))
        .map(
            node ->
                "killed node %s (pid %d, %d tasks)"
                    .formatted(node.id(), node.pid(), node.taskCount()));
  }

  private Optional<String> advanceRollingRestart(ClusterStatus status) {
    if (rollingRestart == null) {
      rollingRestart = new RollingRestart(cluster, status.nodes());
    }
    return rollingRestart.advance(status);
  }

  private String restartCluster() throws IOException, InterruptedException {
    Instant start = Instant.now();
    cluster.restart();
    return "ready again after " + Duration.between(start, Instant.now()).toMillis() + " ms";
  }
}

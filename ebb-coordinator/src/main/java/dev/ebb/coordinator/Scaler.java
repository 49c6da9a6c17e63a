package dev.ebb.coordinator;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.Member.Status;
import dev.ebb.coordinator.state.ClusterState;
import dev.ebb.coordinator.state.Membership;
import dev.ebb.planner.Plan;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides which workers to allocate, drain and release, and commits those decisions. */
final class Scaler {
  private static final Logger LOG = LoggerFactory.getLogger(Scaler.class);

  /** How long a supervisor has to restart a worker before it is replaced. */
  private static final Duration REJOIN_TIMEOUT = Duration.ofSeconds(10);

  private final EventLoop loop;
  private final ClusterState state;
  private final Membership membership;
  private final Proposer proposer;
  private final Provisioning provisioning;
  private final StartTimeouts starts;

  /** For each allocated node that is not running, the time until which it counts as starting. */
  private final SortedMap<NodeId, Long> joinDeadlines = new TreeMap<>();

  private int uncommittedCount;

  /** The workers of the latest plan for which the provisioner had no node. */
  private int unavailableCount;

  Scaler(EventLoop loop, ClusterState state, Proposer proposer, Provisioning provisioning) {
    this.loop = loop;
    this.state = state;
    this.membership = state.getMembership();
    this.proposer = proposer;
    this.provisioning = provisioning;
    starts = new StartTimeouts(loop, provisioning::getExpectedDelay);
    updateJoinDeadlines(starts.getTimeout());
  }

  /** Returns the number of allocated workers that are expected to join. */
  int countStartingWorkers() {
    updateJoinDeadlines(REJOIN_TIMEOUT);
    return (int) joinDeadlines.keySet().stream().filter(node -> !isOverdue(node)).count();
  }

  /** Starts to reach the plan's worker count, unless earlier decisions are still uncommitted. */
  void adoptPlan(Plan plan) {
    if (uncommittedCount > 0) {
      return;
    }
    int missingCount = plan.workerCount() - countStartingWorkers();
    var drainingWorkers = new ArrayDeque<Member>();
    for (Member worker : membership.listRunningWorkers()) {
      if (worker.status() == Status.DRAINING) {
        if (!membership.isCordoned(worker.getNodeId())) {
          drainingWorkers.add(worker);
        }
      } else if (plan.workersToRelease().contains(worker.getNodeId())) {
        commit(new Command.SetStatus(worker.getIncarnation(), Status.DRAINING), plan.reason());
      } else {
        missingCount--;
      }
    }
    // A draining worker is warm and paid for, so it is the fastest to get.
    for (; missingCount > 0 && !drainingWorkers.isEmpty(); missingCount--) {
      Incarnation worker = drainingWorkers.remove().getIncarnation();
      commit(new Command.SetStatus(worker, Status.ACTIVE), plan.reason());
    }
    List<NodeId> added = provisioning.selectNodes(missingCount);
    unavailableCount = missingCount - added.size();
    for (NodeId node : added) {
      commit(new Command.AllocateWorker(node), plan.reason());
    }
  }

  /** Releases the drained workers and those that failed to join, once nothing depends on them. */
  void releaseWorkers() {
    if (uncommittedCount == 0) {
      for (NodeId node : listReleaseCandidates()) {
        if (state.findReleaseBlocker(node).isEmpty()) {
          commit(
              new Command.ReleaseWorker(node),
              isOverdue(node) ? "it has not joined in time" : "it is drained");
        }
      }
    }
  }

  List<String> describeWaits() {
    var waits = new ArrayList<String>();
    listReleaseCandidates().stream()
        .flatMap(node -> state.findReleaseBlocker(node).stream())
        .forEach(blocker -> waits.add("a release waits: " + blocker));
    starts.describeWait().ifPresent(waits::add);
    if (unavailableCount > 0 && state.getFixedWorkerCount() != null) {
      waits.add(
          "'ebb scale' lacks nodes for %d of its %d workers; start further nodes"
              .formatted(unavailableCount, state.getFixedWorkerCount()));
    }
    return waits;
  }

  private List<NodeId> listReleaseCandidates() {
    updateJoinDeadlines(REJOIN_TIMEOUT);
    return membership.getAllocatedNodes().stream()
        .filter(node -> isOverdue(node) || isDraining(node))
        .toList();
  }

  private boolean isDraining(NodeId node) {
    Member member = membership.getMember(node);
    return member != null && member.status() == Status.DRAINING && !membership.isCordoned(node);
  }

  private void commit(Command command, String reason) {
    LOG.info("{}: {}", command, reason);
    uncommittedCount++;
    proposer.propose(
        command,
        _ -> {
          uncommittedCount--;
          if (command instanceof Command.AllocateWorker(NodeId node)) {
            joinDeadlines.put(node, loop.getNanoTime() + starts.recordRequest(node).toNanos());
          }
          provisioning.reconcile();
        });
  }

  private void updateJoinDeadlines(Duration timeout) {
    var absentNodes = new TreeSet<>(membership.getAllocatedNodes());
    membership.listRunningWorkers().forEach(worker -> absentNodes.remove(worker.getNodeId()));
    starts.updateStarts(membership.getAllocatedNodes(), absentNodes);
    joinDeadlines.keySet().retainAll(absentNodes);
    for (NodeId node : absentNodes) {
      joinDeadlines.putIfAbsent(node, loop.getNanoTime() + timeout.toNanos());
    }
  }

  private boolean isOverdue(NodeId node) {
    Long deadlineNanos = joinDeadlines.get(node);
    return deadlineNanos != null && loop.getNanoTime() - deadlineNanos >= 0;
  }
}

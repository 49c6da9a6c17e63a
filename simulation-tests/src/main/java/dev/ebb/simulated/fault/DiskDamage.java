package dev.ebb.simulated.fault;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.metadata.LogMetadata;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.coordinator.state.ClusterState;
import dev.ebb.simulated.cluster.SimulatedCluster;
import dev.ebb.simulated.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes disks lose or corrupt synced data, within what the log survives: no segment has more than
 * one damaged replica. State files are a cache, and may be damaged without limit.
 */
final class DiskDamage {
  private static final Logger LOG = LoggerFactory.getLogger(DiskDamage.class);

  private final SimulatedCluster cluster;
  private final Faults faults;
  private final RandomGenerator random;

  /** The incarnations that had written to a log disk when it was damaged. */
  private final Set<Incarnation> damagedReplicas = new HashSet<>();

  private @Nullable SimulatedNode damagedNode;
  private @Nullable Duration lastHaltTime;

  DiskDamage(SimulatedCluster cluster, Faults faults) {
    this.cluster = cluster;
    this.faults = faults;
    random = cluster.getSimulation().getRandom();
  }

  /** Returns an action that puts back the node's present disks. */
  static Runnable takeSnapshot(SimulatedNode node) {
    Runnable restoreLog = node.getLogDisk().takeSnapshot();
    Runnable restoreState = node.getStateDisk().takeSnapshot();
    return () -> {
      restoreLog.run();
      restoreState.run();
    };
  }

  /** Crashes the node, and runs {@code replaceDisks} if the log can survive that. */
  void crashAndReplaceDisks(SimulatedNode node, Runnable replaceDisks, Duration downtime) {
    faults.crashNode(node, downtime);
    if (tryReserve(node)) {
      LOG.info("Replacing the disks of {}", node);
      replaceDisks.run();
    }
  }

  void corruptLog(SimulatedNode node) {
    if (tryReserve(node)) {
      LOG.info("Corrupting the log files of {}", node);
      node.getLogDisk().corruptFiles(drawBitCount(), random);
    }
  }

  /** A worker halts if the only copy of a run is corrupt, and its supervisor then restarts it. */
  void corruptState(SimulatedNode node) {
    LOG.info("Corrupting the state files of {}", node);
    node.getStateDisk().corruptFiles(drawBitCount(), random);
    node.getMachine()
        .handleFailuresContaining(
            "no other copy exists",
            () -> {
              lastHaltTime = cluster.getSimulation().getElapsedTime();
              faults.crashNode(node, Duration.ofMillis(500));
            });
  }

  /**
   * Returns whether a worker has halted after {@code time}, for lack of an intact copy of a run.
   */
  boolean hasHaltedWorkerSince(Duration time) {
    return lastHaltTime != null && lastHaltTime.compareTo(time) > 0;
  }

  /** Returns whether a segment may still have a damaged replica. */
  boolean affectsLog() {
    return !Collections.disjoint(damagedReplicas, listReplicasInUse());
  }

  private int drawBitCount() {
    return 1 << random.nextInt(7);
  }

  /** Returns whether the previous damage is to the same node, or no longer matters. */
  private boolean tryReserve(SimulatedNode node) {
    if (!node.equals(damagedNode) && affectsLog()) {
      return false;
    }
    damagedNode = node;
    listReplicasInUse().stream()
        .filter(replica -> replica.node().equals(node.getId()))
        .forEach(damagedReplicas::add);
    return true;
  }

  /** Includes the live members, for which a segment may be about to be registered. */
  private List<Incarnation> listReplicasInUse() {
    ClusterState metadata = cluster.readMetadata();
    var replicas = new ArrayList<Incarnation>();
    for (LogMetadata log : metadata.listLogs()) {
      log.segments().forEach(segment -> replicas.addAll(segment.replicas()));
    }
    for (Member member : metadata.getMembership().getMembers()) {
      if (member.status() != Member.Status.FENCED) {
        replicas.add(member.getIncarnation());
      }
    }
    return replicas;
  }
}

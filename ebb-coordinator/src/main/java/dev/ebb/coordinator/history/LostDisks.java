package dev.ebb.coordinator.history;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.metadata.LogMetadata;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.NodeDescriptor;
import dev.ebb.cluster.metadata.Segment;
import dev.ebb.coordinator.state.Membership;
import dev.ebb.coordinator.state.RecoveryProgress;
import dev.ebb.log.Placement;
import dev.ebb.log.recovery.LogInventory;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The nodes that have not shown a recovery that they still have their disks. */
final class LostDisks {
  private final Membership membership;
  private final LogInventory inventory;
  private final RecoveryProgress.@Nullable Origin origin;
  private final Map<NodeId, NodeDescriptor> snapshotMembers = new HashMap<>();
  private final Set<NodeId> nodes = new TreeSet<>();

  /** {@code logs} are those from before the recovery, as the snapshot has them. */
  LostDisks(
      Membership membership,
      RecoveryProgress progress,
      LogInventory inventory,
      List<LogMetadata> logs) {
    this.membership = membership;
    this.inventory = inventory;
    origin = progress.origin();
    if (origin != null) {
      origin.members().forEach(member -> snapshotMembers.put(member.incarnation().node(), member));
    }
    var holders = new HashSet<NodeId>();
    for (LogMetadata log : logs) {
      holders.addAll(inventory.listOriginalHolders(log));
      nodes.addAll(inventory.listLostReplicas(log));
    }
    // A node that has joined after the snapshot has no task, but may have had replicas.
    Stream.concat(
            progress.nodes().stream(),
            membership.getMembers().stream().map(Member::getNodeId).filter(inventory::hasResponse))
        .filter(node -> mayBeOld(node) || !(holders.contains(node) || wasInUse(node)))
        .forEach(nodes::add);
  }

  List<NodeId> listNodes() {
    return List.copyOf(nodes);
  }

  /** Returns whether these disks may have had all replicas of a segment that the snapshot lacks. */
  boolean mayHideUnknownSegment() {
    // From feature level 5, a writer uses such a segment only if a worker is among its replicas.
    return nodes.size() >= Placement.MIN_REPLICA_COUNT
        && (origin == null
            || nodes.stream().flatMap(this::listDescriptors).anyMatch(NodeDescriptor::isWorker));
  }

  /** Returns whether these disks had all replicas of a segment of {@code log} without an end. */
  boolean hidesOpenSegment(LogMetadata log) {
    return log.segments().stream()
        .filter(Segment::isOpen)
        .anyMatch(
            segment ->
                segment.replicas().stream().map(Incarnation::node).allMatch(nodes::contains));
  }

  /** A coordinator's log replicas share a directory with its Raft log. */
  private boolean mayBeOld(NodeId node) {
    return origin != null
        && origin.hadOldRaftLog()
        && listDescriptors(node).anyMatch(NodeDescriptor::isCoordinator);
  }

  /**
   * Returns whether the snapshot's incarnation has used the disk, or for a later node, any other.
   */
  private boolean wasInUse(NodeId node) {
    List<Incarnation> users = inventory.listDiskUsers(node);
    NodeDescriptor member = snapshotMembers.get(node);
    return member != null ? users.contains(member.incarnation()) : users.size() > 1;
  }

  private Stream<NodeDescriptor> listDescriptors(NodeId node) {
    return Stream.concat(
        Stream.ofNullable(snapshotMembers.get(node)),
        Stream.ofNullable(membership.getMember(node)).map(Member::descriptor));
  }
}

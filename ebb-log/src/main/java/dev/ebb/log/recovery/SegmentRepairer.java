package dev.ebb.log.recovery;

import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.MetadataClient;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.LogCommand;
import dev.ebb.cluster.metadata.LogMetadata;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.Segment;
import dev.ebb.log.Members;
import dev.ebb.log.Placement;
import dev.ebb.log.RecoveryMessage;
import dev.ebb.log.SegmentId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Copies closed segments that have too few copies on active nodes. It waits first, because a
 * checkpoint usually makes a segment obsolete sooner and at less cost.
 */
final class SegmentRepairer implements AutoCloseable {
  private static final Duration URGENT_DELAY = Duration.ofSeconds(2);
  private static final Duration NORMAL_DELAY = Duration.ofSeconds(15);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);
  private static final int MIN_CONCURRENT_REPAIRS = 4;
  private static final int MEMBERS_PER_REPAIR = 8;

  /** A segment that lacks copies. */
  private static final class Repair {
    final long detectionNanos;
    final Set<NodeId> failedTargets = new HashSet<>();
    long retryNanos;
    boolean isRunning;
    String failure = "";

    Repair(long detectionNanos) {
      this.detectionNanos = detectionNanos;
      retryNanos = detectionNanos;
    }
  }

  private final EventLoop loop;
  private final MetadataClient metadata;
  private final RecoveryClient client;
  private final SegmentScrubber scrubber;
  private final Runnable onRepairEnded;
  private Map<SegmentId, Repair> repairs = Map.of();
  private int runningCount;

  SegmentRepairer(
      EventLoop loop,
      Network network,
      MetadataClient metadata,
      SegmentScrubber scrubber,
      Runnable onRepairEnded) {
    this.loop = loop;
    this.metadata = metadata;
    this.client = new RecoveryClient(loop, network);
    this.scrubber = scrubber;
    this.onRepairEnded = onRepairEnded;
  }

  void reconcile(List<LogMetadata> logs) {
    Set<Incarnation> activeMembers =
        metadata.getMembers().stream()
            .filter(SegmentRepairer::isActive)
            .map(Member::getIncarnation)
            .collect(Collectors.toSet());
    int maxRunningCount =
        Math.max(MIN_CONCURRENT_REPAIRS, activeMembers.size() / MEMBERS_PER_REPAIR);
    long targetCount =
        Math.clamp(activeMembers.size(), Placement.MIN_REPLICA_COUNT, Placement.REPLICA_COUNT);
    long nowNanos = loop.getNanoTime();
    var remainingRepairs = new LinkedHashMap<SegmentId, Repair>();
    for (LogMetadata log : logs) {
      for (Segment segment : log.segments()) {
        Segment.Extent extent = segment.extent();
        // Decides nearly all segments of a large cluster, at a fraction of chooseDelay's cost.
        boolean isIntact =
            segment.replicas().size() >= targetCount
                && activeMembers.containsAll(segment.replicas());
        Duration delay = extent == null || isIntact ? null : chooseDelay(segment, targetCount);
        if (extent == null || delay == null || segment.isDiscarded()) {
          continue;
        }
        var id = new SegmentId(log.writer(), segment.number());
        Repair repair = repairs.getOrDefault(id, new Repair(nowNanos));
        remainingRepairs.put(id, repair);
        if (runningCount < maxRunningCount
            && !repair.isRunning
            && nowNanos - repair.detectionNanos >= delay.toNanos()
            && nowNanos - repair.retryNanos >= 0) {
          startRepair(repair, id, segment, extent, targetCount);
        }
      }
    }
    repairs = remainingRepairs;
  }

  List<String> describeWaits() {
    return repairs.entrySet().stream()
        .filter(entry -> !entry.getValue().failure.isEmpty())
        .map(entry -> "cannot repair " + entry.getKey() + ": " + entry.getValue().failure)
        .toList();
  }

  @Override
  public void close() {
    client.close();
  }

  /** Returns how long {@code segment} may wait for its repair, or null if it needs none. */
  private @Nullable Duration chooseDelay(Segment segment, long targetCount) {
    List<Member> holders = listActiveHolders(segment);
    int holderCount = holders.size();
    boolean isPreemptible = holders.stream().allMatch(node -> node.descriptor().isPreemptible());
    if (holderCount < (isPreemptible ? targetCount : Placement.MIN_REPLICA_COUNT)) {
      return URGENT_DELAY;
    }
    boolean hasDrainingReplica =
        listNodes(segment).stream().anyMatch(node -> node.status() == Member.Status.DRAINING);
    return hasDrainingReplica || holderCount < targetCount ? NORMAL_DELAY : null;
  }

  /** Adds one copy, or removes the inactive replicas if there are enough copies without them. */
  private void startRepair(
      Repair repair, SegmentId id, Segment segment, Segment.Extent extent, long targetCount) {
    List<Member> holders = listActiveHolders(segment);
    repair.isRunning = true;
    runningCount++;
    if (holders.size() >= targetCount) {
      replaceReplicas(
          repair, id, segment, extent, holders.stream().map(Member::getIncarnation).toList());
      return;
    }
    Member target = chooseTarget(repair, id, segment, holders);
    if (target == null) {
      repair.failedTargets.clear();
      String reason = repair.failure.isEmpty() ? "no other active node exists" : repair.failure;
      loop.execute(() -> endRepair(repair, reason));
      return;
    }
    // The target is a source too: its file may have intact entries after a corrupt one.
    List<Address> sources =
        listNodes(segment).stream()
            .sorted(
                Comparator.comparing(
                    node -> node.status() == Member.Status.FENCED || node.equals(target)))
            .map(node -> node.descriptor().address())
            .toList();
    client.call(
        target.descriptor().address(),
        new RecoveryMessage.Copy(id, extent, sources, true),
        RecoveryMessage.Copied.class,
        response ->
            replaceReplicas(
                repair, id, segment, extent, addHolder(segment, response.replica(), targetCount)),
        reason -> {
          repair.failedTargets.add(target.getNodeId());
          endRepair(repair, target.getNodeId() + ": " + reason);
        });
  }

  /** Prefers a restarted replica, which usually only has to verify its file. */
  private @Nullable Member chooseTarget(
      Repair repair, SegmentId id, Segment segment, List<Member> holders) {
    var placement = new Placement(metadata.getMembers(), id.writer().node());
    Predicate<Member> isEligible =
        member -> isActive(member) && !repair.failedTargets.contains(member.getNodeId());
    int count = holders.size() + 1;
    List<Member> chosen =
        placement.chooseMembers(holders, count, isEligible.and(listNodes(segment)::contains));
    chosen = placement.chooseMembers(chosen, count, isEligible);
    return chosen.size() == count ? chosen.getLast() : null;
  }

  /** Keeps the inactive replicas as sources until there are enough copies without them. */
  private List<Incarnation> addHolder(Segment segment, Incarnation holder, long targetCount) {
    var replicas = new ArrayList<>(segment.replicas());
    replicas.removeIf(replica -> replica.node().equals(holder.node()));
    replicas.add(holder);
    List<Incarnation> active =
        replicas.stream().filter(replica -> Members.isActive(metadata, replica)).toList();
    return active.size() >= targetCount ? active : replicas;
  }

  /** A node that {@code replicas} omits may have the only intact copy of an entry. */
  private void replaceReplicas(
      Repair repair,
      SegmentId id,
      Segment segment,
      Segment.Extent extent,
      List<Incarnation> replicas) {
    List<NodeId> nodes = replicas.stream().map(Incarnation::node).toList();
    if (segment.replicas().stream().map(Incarnation::node).allMatch(nodes::contains)) {
      commitReplicas(repair, id, replicas);
    } else {
      loop.whenComplete(
          scrubber.verifyCopies(id, segment, extent),
          _ -> commitReplicas(repair, id, replicas),
          failure -> endRepair(repair, String.valueOf(failure.getMessage())));
    }
  }

  private void commitReplicas(Repair repair, SegmentId id, List<Incarnation> replicas) {
    var command = new LogCommand.ReplaceReplicas(id.writer(), id.number(), replicas);
    loop.whenSucceeded(metadata.submit(new Command.ChangeLog(command)), _ -> endRepair(repair, ""));
  }

  private void endRepair(Repair repair, String failure) {
    runningCount--;
    repair.isRunning = false;
    repair.failure = failure;
    // Also after a success, so that the next attempt sees the new metadata.
    repair.retryNanos = loop.getNanoTime() + RETRY_DELAY.toNanos();
    onRepairEnded.run();
  }

  /** Omits restarted replicas, whose disks may be old. */
  private List<Member> listActiveHolders(Segment segment) {
    return listNodes(segment).stream()
        .filter(node -> isActive(node) && segment.replicas().contains(node.getIncarnation()))
        .toList();
  }

  /** Returns the latest incarnation of each replica's node. */
  private List<Member> listNodes(Segment segment) {
    return segment.replicas().stream()
        .map(replica -> Members.getMember(metadata, replica.node()))
        .toList();
  }

  private static boolean isActive(Member member) {
    return member.status() == Member.Status.ACTIVE;
  }
}

package dev.ebb.log.recovery;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.MetadataClient;
import dev.ebb.cluster.io.Cancellable;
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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Seals one fenced writer's open segments, secures their entries, and fixes the log's end. */
final class LogSealer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LogSealer.class);
  private static final Duration POLL_PERIOD = Duration.ofMillis(100);

  /** Responses are refreshed, because a node may die, or return with another disk. */
  private static final int POLLS_PER_REFRESH = 10;

  private final EventLoop loop;
  private final MetadataClient metadata;
  private final RecoveryClient client;
  private final LogMetadata log;
  private final List<Segment> openSegments;
  private final Cancellable poller;

  /** The nodes of all replicas, and further candidates for a copy. */
  private final Set<NodeId> nodes = new TreeSet<>();

  private final Set<NodeId> pendingNodes = new HashSet<>();
  private final Map<NodeId, RecoveryMessage.Sealed> responses = new TreeMap<>();
  private final Set<Long> copyingSegments = new HashSet<>();
  private final Set<NodeId> failedTargets = new HashSet<>();
  private final List<String> waitReasons = new ArrayList<>();
  private int pollCount;
  private boolean isStopped;
  private boolean isRejected;
  private boolean isLossAccepted;

  LogSealer(EventLoop loop, Network network, MetadataClient metadata, LogMetadata log) {
    this.loop = loop;
    this.metadata = metadata;
    this.client = new RecoveryClient(loop, network);
    this.log = log;
    openSegments = listOpenSegments(log);
    openSegments.forEach(
        segment -> segment.replicas().forEach(replica -> nodes.add(replica.node())));
    poller = loop.schedulePeriodically(POLL_PERIOD, this::poll);
  }

  void start() {
    nodes.forEach(this::sendSeal);
    evaluate(false);
  }

  /** Returns whether this attempt can still seal the log, whose metadata is now {@code latest}. */
  boolean isValidFor(LogMetadata latest) {
    return !isRejected && listOpenSegments(latest).equals(openSegments);
  }

  void acceptLoss() {
    isLossAccepted = true;
  }

  List<String> describeWaits() {
    return waitReasons.stream()
        .map(reason -> "cannot seal the log of " + log.writer() + ": " + reason)
        .toList();
  }

  @Override
  public void close() {
    isStopped = true;
    poller.cancel();
    client.close();
  }

  private static List<Segment> listOpenSegments(LogMetadata log) {
    return log.segments().stream().filter(Segment::isOpen).toList();
  }

  private void poll() {
    boolean isRefreshDue = ++pollCount % POLLS_PER_REFRESH == 0;
    if (isRefreshDue) {
      failedTargets.clear();
    }
    nodes.stream()
        .filter(node -> isRefreshDue || !responses.containsKey(node))
        .forEach(this::sendSeal);
    evaluate(true);
  }

  private void sendSeal(NodeId node) {
    if (!pendingNodes.add(node)) {
      return;
    }
    client.call(
        Members.getAddress(metadata, node),
        new RecoveryMessage.Seal(log.writer(), openSegments.stream().map(Segment::number).toList()),
        RecoveryMessage.Sealed.class,
        response -> {
          pendingNodes.remove(node);
          // Another node may have taken over the address.
          if (response.replica().node().equals(node)) {
            responses.put(node, response);
            evaluate(false);
          }
        },
        _ -> {
          pendingNodes.remove(node);
          responses.remove(node);
        });
  }

  private void evaluate(boolean isPoll) {
    if (isStopped) {
      return;
    }
    waitReasons.clear();
    var closedSegments = new ArrayList<Segment>();
    for (Segment segment : openSegments) {
      Segment.Extent extent = SealRules.decideExtent(segment, responses);
      if (isLossAccepted && (extent == null || listHolders(segment, extent).isEmpty())) {
        extent = SealRules.findLongestExtent(segment, responses);
      }
      if (extent == null) {
        waitReasons.add(describeUndecided(segment));
        continue;
      }
      List<Incarnation> holders = listHolders(segment, extent);
      if (!extent.isEmpty() && holders.size() < Placement.MIN_REPLICA_COUNT) {
        waitReasons.add(
            "segment "
                + segment.number()
                + (holders.isEmpty()
                    ? " is corrupt in every copy"
                    : " is complete only on " + holders));
        // A second response usually makes a copy unnecessary.
        if (isPoll || !expectsResponse(segment)) {
          copySegment(segment, extent, listSources(segment, holders));
        }
      }
      closedSegments.add(new Segment(segment.number(), listReplicas(segment, holders), extent));
    }
    if (waitReasons.isEmpty()) {
      submitSeal(closedSegments);
    }
  }

  private boolean expectsResponse(Segment segment) {
    return segment.replicas().stream()
        .anyMatch(
            replica ->
                !responses.containsKey(replica.node()) && !Members.isFenced(metadata, replica));
  }

  private List<Incarnation> listHolders(Segment segment, Segment.Extent extent) {
    return responses.values().stream()
        .filter(
            response ->
                response
                    .extents()
                    .getOrDefault(segment.number(), Segment.Extent.EMPTY)
                    .covers(extent))
        .map(RecoveryMessage.Sealed::replica)
        .toList();
  }

  /** Keeps fenced replicas as further sources for readers. Repair does not count them as copies. */
  private List<Incarnation> listReplicas(Segment segment, List<Incarnation> holders) {
    Stream<Incarnation> fencedReplicas =
        segment.replicas().stream()
            .filter(replica -> Members.isFenced(metadata, replica))
            .filter(
                replica ->
                    holders.stream().noneMatch(holder -> holder.node().equals(replica.node())));
    return Stream.concat(holders.stream(), fencedReplicas).toList();
  }

  /** Returns the holders, then the nodes whose partial or corrupt copies may fill their gaps. */
  private List<NodeId> listSources(Segment segment, List<Incarnation> holders) {
    Stream<Incarnation> others =
        responses.values().stream()
            .filter(response -> response.extents().containsKey(segment.number()))
            .map(RecoveryMessage.Sealed::replica);
    return Stream.concat(holders.stream(), others).map(Incarnation::node).distinct().toList();
  }

  private void copySegment(Segment segment, Segment.Extent extent, List<NodeId> sources) {
    NodeId target =
        copyingSegments.contains(segment.number())
            ? null
            : chooseTarget(segment, sources.getFirst());
    if (target == null) {
      return;
    }
    copyingSegments.add(segment.number());
    client.call(
        Members.getAddress(metadata, target),
        new RecoveryMessage.Copy(
            new SegmentId(log.writer(), segment.number()),
            extent,
            sources.stream().map(source -> Members.getAddress(metadata, source)).toList(),
            false),
        RecoveryMessage.Copied.class,
        _ -> {
          copyingSegments.remove(segment.number());
          sendSeal(target);
        },
        _ -> {
          copyingSegments.remove(segment.number());
          failedTargets.add(target);
        });
  }

  /** Returns a node that has responded, or null after it has started to contact another. */
  private @Nullable NodeId chooseTarget(Segment segment, NodeId source) {
    List<NodeId> candidates =
        responses.keySet().stream()
            .filter(node -> !node.equals(source) && !failedTargets.contains(node))
            .toList();
    // A replica of the segment needs only the tail.
    for (Incarnation replica : segment.replicas()) {
      if (candidates.contains(replica.node())) {
        return replica.node();
      }
    }
    NodeId target = choosePeer(source, candidates::contains);
    if (target == null) {
      NodeId candidate = choosePeer(source, node -> !nodes.contains(node));
      if (candidate != null) {
        nodes.add(candidate);
        sendSeal(candidate);
      }
    }
    return target;
  }

  private @Nullable NodeId choosePeer(NodeId source, Predicate<NodeId> isEligible) {
    List<Member> pair =
        new Placement(metadata.getMembers(), source)
            .chooseMembers(
                List.of(Members.getMember(metadata, source)),
                2,
                member ->
                    member.status() != Member.Status.FENCED
                        && member.status() != Member.Status.STANDBY
                        && isEligible.test(member.getNodeId()));
    return pair.size() == 2 ? pair.getLast().getNodeId() : null;
  }

  private void submitSeal(List<Segment> closedSegments) {
    List<Segment.Extent> extents =
        Stream.concat(log.segments().stream(), closedSegments.stream())
            .flatMap(segment -> Stream.ofNullable(segment.extent()))
            .filter(extent -> !extent.isEmpty())
            .toList();
    long endIndex =
        isLossAccepted
            ? extents.stream()
                .mapToLong(Segment.Extent::endIndex)
                .reduce(log.startIndex(), Math::max)
            : Segment.Extent.findFirstGap(log.startIndex(), extents);
    // A segment starts at the durable end, so every entry before its start was acknowledged.
    if (extents.stream().anyMatch(extent -> extent.startIndex() > endIndex)
        || (endIndex < log.durableEndIndex() && !isLossAccepted)) {
      waitReasons.add("no replica that has responded has acknowledged entry " + endIndex);
      return;
    }
    close();
    LOG.info("Sealing the log of {} at entry {}", log.writer(), endIndex);
    loop.whenSucceeded(
        metadata.submit(
            new Command.ChangeLog(new LogCommand.SealLog(log.writer(), endIndex, closedSegments))),
        outcome -> isRejected = !outcome.isAccepted());
  }

  private String describeUndecided(Segment segment) {
    boolean hasCopy =
        responses.values().stream()
            .anyMatch(response -> response.findOriginalExtent(segment.number()) != null);
    String remedy =
        hasCopy
            ? "; start each node that does not respond, with an empty directory if its disk is lost"
            : "";
    return segment.replicas().stream()
        .map(replica -> replica.node() + " " + describeReplica(segment, replica.node()))
        .collect(
            Collectors.joining(
                ", ", "the end of segment " + segment.number() + " is unknown: ", remedy));
  }

  private String describeReplica(Segment segment, NodeId node) {
    RecoveryMessage.Sealed response = responses.get(node);
    if (response == null) {
      return "does not respond";
    }
    return response.findOriginalExtent(segment.number()) != null
        ? "has restarted and may have an old disk"
        : "has lost the segment";
  }
}

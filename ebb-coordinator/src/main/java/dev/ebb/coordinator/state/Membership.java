package dev.ebb.coordinator.state;

import static dev.ebb.coordinator.state.Outcomes.ACCEPTED;
import static dev.ebb.coordinator.state.Outcomes.reject;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.Outcome;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.Member.Status;
import dev.ebb.cluster.metadata.NodeDescriptor;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The latest incarnation of every node, and which nodes are allocated as workers. */
public final class Membership {
  private final SortedMap<NodeId, Member> members = new TreeMap<>();
  private final Set<NodeId> allocatedNodes = new TreeSet<>();
  private final Set<NodeId> releasedNodes = new TreeSet<>();
  private final Set<NodeId> cordonedNodes = new TreeSet<>();
  private final Set<NodeId> uploadedNodes = new TreeSet<>();
  private final SortedMap<NodeId, Member> changedMembers = new TreeMap<>();
  private final List<Incarnation> fencedIncarnations = new ArrayList<>();
  private int lastGeneration;

  record Snapshot(
      List<Member> members,
      List<NodeId> allocatedNodes,
      List<NodeId> releasedNodes,
      List<NodeId> cordonedNodes,
      List<NodeId> uploadedNodes) {
    static final Snapshot EMPTY =
        new Snapshot(List.of(), List.of(), List.of(), List.of(), List.of());
  }

  Membership(Snapshot snapshot) {
    for (Member member : snapshot.members()) {
      members.put(member.getNodeId(), member);
      lastGeneration = Math.max(lastGeneration, member.generation());
    }
    allocatedNodes.addAll(snapshot.allocatedNodes());
    releasedNodes.addAll(snapshot.releasedNodes());
    cordonedNodes.addAll(snapshot.cordonedNodes());
    uploadedNodes.addAll(snapshot.uploadedNodes());
  }

  /** Returns every member, fenced ones too, by ascending id. */
  public Collection<Member> getMembers() {
    return Collections.unmodifiableCollection(members.values());
  }

  public @Nullable Member getMember(NodeId node) {
    return members.get(node);
  }

  /** Returns the status of {@code incarnation}, which is fenced unless it is a member. */
  public Status getStatus(Incarnation incarnation) {
    Member member = members.get(incarnation.node());
    return member != null && member.getIncarnation().equals(incarnation)
        ? member.status()
        : Status.FENCED;
  }

  public boolean isFenced(Incarnation incarnation) {
    return getStatus(incarnation) == Status.FENCED;
  }

  /** Returns the incarnation of {@code node} if it is an active worker, and otherwise null. */
  public @Nullable Incarnation getActiveWorker(NodeId node) {
    Member member = members.get(node);
    return member != null && member.descriptor().isWorker() && member.status() == Status.ACTIVE
        ? member.getIncarnation()
        : null;
  }

  /** Returns the workers that are active or draining, by ascending id. */
  public List<Member> listRunningWorkers() {
    return members.values().stream()
        .filter(member -> member.descriptor().isWorker())
        .filter(Member::isRunning)
        .toList();
  }

  /** A log needs two nodes. If every coordinator is a worker, both of them must be workers. */
  public int countRequiredWorkers() {
    List<NodeDescriptor> coordinators =
        getMembers().stream()
            .map(Member::descriptor)
            .filter(NodeDescriptor::isCoordinator)
            .toList();
    return !coordinators.isEmpty() && coordinators.stream().allMatch(NodeDescriptor::isWorker)
        ? 2
        : 1;
  }

  /**
   * Like {@link #countRequiredWorkers}, with the coordinators' workers, which are never released.
   */
  public int getMinWorkerCount() {
    long coordinatorCount =
        getMembers().stream()
            .filter(member -> member.descriptor().isCoordinator())
            .map(Member::getNodeId)
            .filter(node -> getAllocatedNodes().contains(node) && !isCordoned(node))
            .count();
    return Math.max(countRequiredWorkers(), (int) coordinatorCount);
  }

  /** Returns the workers that are paid for: starting, running, or expected to restart. */
  public Set<NodeId> getAllocatedNodes() {
    return Collections.unmodifiableSet(allocatedNodes);
  }

  /** Returns the nodes that run or are expected to restart, and so may get tasks and segments. */
  public List<NodeId> listExpectedNodes() {
    return members.values().stream()
        .filter(
            member ->
                member.status() != Status.FENCED || allocatedNodes.contains(member.getNodeId()))
        .map(Member::getNodeId)
        .toList();
  }

  /** Adds {@code coordinators}, which are expected to restart although they are not allocated. */
  public Set<NodeId> listExpectedNodes(Set<NodeId> coordinators) {
    var nodes = new TreeSet<>(coordinators);
    nodes.addAll(listExpectedNodes());
    return nodes;
  }

  /** Returns the highest feature level of each expected node that has ever joined. */
  public SortedMap<NodeId, Integer> listMaxFeatureLevels(Set<NodeId> coordinators) {
    var levels = new TreeMap<NodeId, Integer>();
    listExpectedNodes(coordinators).stream()
        .flatMap(node -> Stream.ofNullable(members.get(node)))
        .forEach(member -> levels.put(member.getNodeId(), member.descriptor().maxFeatureLevel()));
    return levels;
  }

  /** Returns why {@code level} would exclude an expected node, or nothing if it would not. */
  public Optional<String> findLevelRefusal(int level, Set<NodeId> coordinators) {
    SortedMap<NodeId, Integer> outdated = listMaxFeatureLevels(coordinators);
    outdated.values().removeIf(maxLevel -> maxLevel >= level);
    return outdated.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "the releases of %s do not support feature level %d"
                .formatted(outdated.keySet(), level));
  }

  /** Returns the nodes that were released and not allocated again. */
  public Set<NodeId> getReleasedNodes() {
    return Collections.unmodifiableSet(releasedNodes);
  }

  /**
   * Returns the nodes that an uploaded snapshot expects, and that have been expected ever since.
   * The object store's present snapshot therefore expects them too.
   */
  public Set<NodeId> getUploadedNodes() {
    return Collections.unmodifiableSet(uploadedNodes);
  }

  public int getLastGeneration() {
    return lastGeneration;
  }

  /** Returns what {@link Command.RecordUpload} adds: those that have not been fenced since then. */
  public List<NodeId> listUnrecordedNodes(int uploadedGeneration) {
    return members.values().stream()
        .filter(member -> member.status() != Status.FENCED)
        .filter(member -> member.generation() <= uploadedGeneration)
        .map(Member::getNodeId)
        .filter(node -> !uploadedNodes.contains(node))
        .toList();
  }

  /** Returns whether {@code node} drains on request, so that no plan may activate or release it. */
  public boolean isCordoned(NodeId node) {
    return cordonedNodes.contains(node);
  }

  /** Returns why the other nodes cannot take over from {@code member}, or nothing if they can. */
  public Optional<String> findDrainRefusal(Incarnation member) {
    Status status = getStatus(member);
    if (status == Status.FENCED || status == Status.STANDBY) {
      return Optional.of(member.node() + " is not active");
    }
    List<NodeDescriptor> others =
        members.values().stream()
            .filter(other -> other.status() == Status.ACTIVE)
            .filter(other -> !other.getIncarnation().equals(member))
            .map(Member::descriptor)
            .toList();
    if (others.stream().noneMatch(NodeDescriptor::isWorker)) {
      return Optional.of("no other worker is active");
    }
    return others.size() < 2
        ? Optional.of("a log needs two active nodes, and only one would be left")
        : Optional.empty();
  }

  Outcome cordon(Incarnation member) {
    Optional<String> refusal = findDrainRefusal(member);
    if (refusal.isPresent()) {
      return reject(refusal.get());
    }
    cordonedNodes.add(member.node());
    return setStatus(member, Status.DRAINING);
  }

  Outcome uncordon(Incarnation member) {
    if (getStatus(member) != Status.DRAINING) {
      return reject(member + " is not draining");
    }
    cordonedNodes.remove(member.node());
    return setStatus(member, Status.ACTIVE);
  }

  Outcome join(Command.Join join) {
    NodeDescriptor descriptor = join.descriptor();
    NodeId node = descriptor.incarnation().node();
    Member previous = members.get(node);
    if (previous != null && previous.getIncarnation().equals(descriptor.incarnation())) {
      return previous.status() == Status.FENCED
          ? reject(descriptor.incarnation() + " is fenced")
          : ACCEPTED;
    }
    int generation = previous == null ? 0 : previous.generation();
    if (generation != join.previousGeneration()) {
      return reject(node + " has generation " + generation + ", not " + join.previousGeneration());
    }
    // A coordinator's process is not the provisioner's to stop, so its release does not last.
    boolean isReleased = releasedNodes.contains(node) && !descriptor.isCoordinator();
    boolean isStandby = !allocatedNodes.contains(node) && (join.isStandby() || isReleased);
    if (!descriptor.isWorker()) {
      allocatedNodes.remove(node);
    } else if (!isStandby) {
      markAllocated(node);
    }
    put(
        new Member(
            descriptor,
            ++lastGeneration,
            isStandby ? Status.STANDBY : Status.ACTIVE,
            previous != null && descriptor.hasMovedFrom(previous.descriptor()),
            hasNoOutage(descriptor)));
    return ACCEPTED;
  }

  Outcome setStatus(Incarnation incarnation, Status status) {
    Status currentStatus = getStatus(incarnation);
    if (currentStatus == status) {
      return ACCEPTED;
    }
    if (currentStatus == Status.FENCED) {
      return reject(incarnation + " is fenced");
    }
    if (status == Status.STANDBY) {
      return reject(incarnation + " can become a standby only by joining");
    }
    if (status == Status.ACTIVE && isCordoned(incarnation.node())) {
      return reject(incarnation + " drains on request");
    }
    Member member = Objects.requireNonNull(members.get(incarnation.node()));
    if (status != Status.FENCED
        && member.descriptor().isWorker()
        && !allocatedNodes.contains(incarnation.node())) {
      return reject(incarnation.node() + " is not allocated");
    }
    put(
        new Member(
            member.descriptor(),
            member.generation(),
            status,
            member.hasMoved(),
            member.hasNoOutage() && status != Status.FENCED));
    return ACCEPTED;
  }

  void recordUpload(int uploadedGeneration) {
    uploadedNodes.addAll(listUnrecordedNodes(uploadedGeneration));
  }

  void fenceAll(int skippedGenerationCount) {
    lastGeneration += skippedGenerationCount;
    List.copyOf(members.values())
        .forEach(member -> put(new Member(member.descriptor(), ++lastGeneration, Status.FENCED)));
  }

  Outcome allocate(NodeId node) {
    // A leader selects a coordinator that has not joined yet, since that may be a worker too.
    Member member = members.get(node);
    if (member != null && member.status() != Status.FENCED && !member.descriptor().isWorker()) {
      return reject(node + " is not a worker");
    }
    markAllocated(node);
    return ACCEPTED;
  }

  void release(NodeId node) {
    if (allocatedNodes.remove(node)) {
      releasedNodes.add(node);
      uploadedNodes.remove(node);
      Member member = members.get(node);
      if (member != null && member.status() != Status.FENCED) {
        put(
            new Member(
                member.descriptor(),
                member.generation(),
                Status.FENCED,
                member.hasMoved(),
                /* hasNoOutage= */ member.status() == Status.DRAINING));
      }
    }
  }

  List<Member> drainChanges() {
    List<Member> changes = List.copyOf(changedMembers.values());
    changedMembers.clear();
    return changes;
  }

  /** Returns the incarnations that were fenced or replaced since the previous call. */
  List<Incarnation> drainFencedIncarnations() {
    List<Incarnation> fenced = List.copyOf(fencedIncarnations);
    fencedIncarnations.clear();
    return fenced;
  }

  Snapshot createSnapshot() {
    return new Snapshot(
        List.copyOf(members.values()),
        List.copyOf(allocatedNodes),
        List.copyOf(releasedNodes),
        List.copyOf(cordonedNodes),
        List.copyOf(uploadedNodes));
  }

  /** librdkafka keeps its backoff for an address, also if that gets another node id. */
  private boolean hasNoOutage(NodeDescriptor joining) {
    return members.values().stream()
        .filter(
            member ->
                member.getNodeId().equals(joining.incarnation().node())
                    || Objects.equals(member.descriptor().kafkaAddress(), joining.kafkaAddress()))
        .allMatch(member -> member.status() == Status.FENCED && member.hasNoOutage());
  }

  private void markAllocated(NodeId node) {
    allocatedNodes.add(node);
    releasedNodes.remove(node);
  }

  private void put(Member member) {
    Member previous = members.put(member.getNodeId(), member);
    if (previous != null && isFenced(previous.getIncarnation())) {
      fencedIncarnations.add(previous.getIncarnation());
    }
    changedMembers.put(member.getNodeId(), member);
    if (member.status() == Status.FENCED && !allocatedNodes.contains(member.getNodeId())) {
      uploadedNodes.remove(member.getNodeId());
    }
    if (member.status() != Status.DRAINING) {
      cordonedNodes.remove(member.getNodeId());
    }
  }
}

package dev.ebb.coordinator.failure;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.NodeDescriptor;
import dev.ebb.coordinator.state.Membership;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Fences nodes that run but do harm, and keeps them from joining again. It never excludes a node
 * that the cluster needs to make progress. A new leader starts without any quarantine.
 */
public final class Quarantine {
  private static final long MIN_DURATION_NANOS = Duration.ofSeconds(30).toNanos();
  private static final long MAX_DURATION_NANOS = Duration.ofMinutes(16).toNanos();

  /** A symptom that many workers have, such as long collections, gets worse with fewer of them. */
  private static final int WORKERS_PER_TIMED_ENTRY = 3;

  private static final int MAX_CHECKED_PEERS = 16;

  /** How long the status names a node that is cut off, which may never return. */
  private static final long CUT_OFF_NOTICE_NANOS = Duration.ofMinutes(5).toNanos();

  private final EventLoop loop;
  private final Membership membership;
  private final BiConsumer<Incarnation, String> fencer;
  private final Predicate<Incarnation> isAlive;
  private final Map<NodeId, Entry> entries = new TreeMap<>();

  /** A node's latest quarantine. With {@code peers}, the node itself tests when it may join. */
  private static final class Entry {
    final NodeDescriptor node;
    final String reason;
    final List<NodeId> peers;
    final long durationNanos;
    long startNanos;
    @Nullable Runnable deferredJoin;
    boolean isLifted;

    Entry(NodeDescriptor node, String reason, List<NodeId> peers, long durationNanos) {
      this.node = node;
      this.reason = reason;
      this.peers = peers;
      this.durationNanos = durationNanos;
    }
  }

  /**
   * Creates an empty quarantine.
   *
   * @param fencer takes an incarnation and the reason
   * @param isAlive whether the leader has heard from an incarnation lately
   */
  public Quarantine(
      EventLoop loop,
      Membership membership,
      BiConsumer<Incarnation, String> fencer,
      Predicate<Incarnation> isAlive) {
    this.loop = loop;
    this.membership = membership;
    this.fencer = fencer;
    this.isAlive = isAlive;
  }

  /** Excludes {@code node} until its links to {@code peers} are stable, if it can be spared. */
  public void evictUntilReachable(Incarnation node, Collection<NodeId> peers, String reason) {
    if (canSpare(node)) {
      addEntry(
          node, reason, peers.stream().limit(MAX_CHECKED_PEERS).toList(), CUT_OFF_NOTICE_NANOS);
    }
  }

  /** Returns the peers that {@code node} must reach before it joins. */
  public List<NodeId> listCutOffPeers(NodeId node) {
    Entry entry = entries.get(node);
    return entry != null && isLatestIncarnation(entry) ? entry.peers : List.of();
  }

  /** Runs {@code join} when the node's quarantine is over. A restart of its process ends that. */
  public void whenAdmitted(NodeDescriptor node, Runnable join) {
    Entry entry = entries.get(node.incarnation().node());
    if (entry != null && defersJoins(entry) && entry.node.isSameProcess(node)) {
      entry.deferredJoin = join;
    } else {
      join.run();
    }
  }

  /** Admits the nodes whose time is over, or that the cluster now needs. Call it often. */
  public void admitNodes() {
    for (Entry entry : entries.values()) {
      Runnable join = entry.deferredJoin;
      if (join != null && !(defersJoins(entry) && canProgress(_ -> true))) {
        entry.deferredJoin = null;
        entry.isLifted = true;
        join.run();
      }
    }
  }

  public List<String> describeWaits() {
    return entries.values().stream()
        .filter(this::isInForce)
        .map(entry -> entry.node.incarnation().node() + " is quarantined: " + entry.reason)
        .toList();
  }

  /** Excludes {@code worker}, if it can be spared, for a time that doubles with each relapse. */
  void evictTemporarily(Incarnation worker, String reason) {
    long timedCount = entries.values().stream().filter(this::defersJoins).count();
    long workerCount = timedCount + membership.listRunningWorkers().size();
    if (timedCount < Math.max(1, workerCount / WORKERS_PER_TIMED_ENTRY) && canSpare(worker)) {
      Entry previous = entries.get(worker.node());
      long durationNanos =
          previous != null
                  && previous.peers.isEmpty()
                  && loop.getNanoTime() - previous.startNanos < 2 * MAX_DURATION_NANOS
              ? Math.min(2 * previous.durationNanos, MAX_DURATION_NANOS)
              : MIN_DURATION_NANOS;
      addEntry(worker, reason, List.of(), durationNanos);
    }
  }

  /** Starts the time of a temporary eviction again, if {@code node} has one. */
  void restartTimer(NodeId node) {
    Entry entry = entries.get(node);
    if (entry != null && defersJoins(entry)) {
      entry.startNanos = loop.getNanoTime();
    }
  }

  boolean containsNode(NodeId node) {
    Entry entry = entries.get(node);
    return entry != null && isInForce(entry);
  }

  /** Also returns true while the fencing is not committed yet. */
  boolean isFenced(Incarnation node) {
    Entry entry = entries.get(node.node());
    return membership.isFenced(node) || (entry != null && entry.node.incarnation().equals(node));
  }

  boolean canSpare(Incarnation node) {
    return !isFenced(node) && canProgress(other -> !other.equals(node) && isAlive.test(other));
  }

  /** Tasks need a worker, and its log needs a second node. */
  private boolean canProgress(Predicate<Incarnation> isAvailable) {
    List<Member> available =
        membership.getMembers().stream()
            .filter(member -> member.status() == Member.Status.ACTIVE)
            .filter(member -> !isFenced(member.getIncarnation()))
            .filter(member -> isAvailable.test(member.getIncarnation()))
            .toList();
    return available.size() >= 2
        && available.stream().anyMatch(member -> member.descriptor().isWorker());
  }

  private void addEntry(Incarnation node, String reason, List<NodeId> peers, long durationNanos) {
    Member member = Objects.requireNonNull(membership.getMember(node.node()));
    var entry = new Entry(member.descriptor(), reason, peers, durationNanos);
    entry.startNanos = loop.getNanoTime();
    entries.put(node.node(), entry);
    fencer.accept(node, reason);
  }

  private boolean defersJoins(Entry entry) {
    return entry.peers.isEmpty() && isInForce(entry);
  }

  private boolean isInForce(Entry entry) {
    return !entry.isLifted
        && isLatestIncarnation(entry)
        && loop.getNanoTime() - entry.startNanos < entry.durationNanos;
  }

  private boolean isLatestIncarnation(Entry entry) {
    Member member = membership.getMember(entry.node.incarnation().node());
    return member != null && member.getIncarnation().equals(entry.node.incarnation());
  }
}

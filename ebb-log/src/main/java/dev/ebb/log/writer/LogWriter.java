package dev.ebb.log.writer;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.MetadataClient;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.metadata.MetadataDelta;
import dev.ebb.cluster.metadata.Segment;
import dev.ebb.log.AppendMessage;
import dev.ebb.log.DeltaParts;
import dev.ebb.log.Entry;
import dev.ebb.log.LogPart;
import dev.ebb.log.Members;
import dev.ebb.log.Placement;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends to the log of one incarnation, which must have joined.
 *
 * <p>It writes to one segment at a time, and starts each at the durable end of the log. Entries
 * that are in flight when it leaves a segment are written again, under the same indexes.
 */
public final class LogWriter implements AutoCloseable {

  /** Planning also runs periodically, because quarantines end without an event. */
  private static final Duration PLAN_INTERVAL = Duration.ofMillis(250);

  private final EventLoop loop;
  private final MetadataClient metadata;
  private final Incarnation self;
  private final LongConsumer onDurable;
  private final Peers peers;
  private final Spares spares;
  private final NewMembers newMembers;
  private final StallReporter stalls;
  private final LagDetector lagDetector = new LagDetector();
  private final ArrayDeque<Entry> unsentEntries = new ArrayDeque<>();
  private final DurableEndRecorder recorder;
  private Cancellable ticker;
  private @Nullable OpenSegment segment;
  private @Nullable Placement placement;
  private NodeId slowestReplica;

  /** The entries below this index have waited for a replica of an earlier segment. */
  private long resentEndIndex;

  private long nextIndex;
  private long durableEndIndex;
  private long unacknowledgedBytes;
  private long lastPlanNanos;
  private boolean haveMembersChanged = true;
  private boolean isClosed;

  /**
   * Creates a writer, which prepares its first segments unless the node is on standby.
   *
   * @param onDurable receives an index below which all entries are durable on all their replicas
   */
  public LogWriter(
      EventLoop loop,
      Network network,
      MetadataClient metadata,
      Incarnation self,
      LongConsumer onDurable) {
    this.loop = loop;
    this.metadata = metadata;
    this.self = self;
    this.onDurable = onDurable;
    slowestReplica = self.node();
    newMembers = new NewMembers(self);
    stalls = new StallReporter(metadata);
    peers = new Peers(loop, network, metadata, new PeerListener());
    spares = new Spares(loop, metadata, self, peers, this::getPlacement, this::advance);
    ticker = loop.schedule(LagDetector.TICK, this::onTick);
    recorder = new DurableEndRecorder(loop, metadata, self, this::getDurableEndIndex);
    loop.execute(this::updatePlan);
  }

  /**
   * Queues an entry, and returns its index. The payloads must not be modified afterwards. The
   * caller bounds {@link #getUnacknowledgedBytes}.
   *
   * @throws IllegalArgumentException if the entry exceeds {@link Entry#MAX_BYTES}
   */
  public long append(List<LogPart> parts) {
    MetadataDelta delta = metadata.takeDelta();
    Entry entry = Entry.of(delta == null ? parts : DeltaParts.appendPart(parts, delta));
    long byteCount = entry.countBytes();
    if (byteCount > Entry.MAX_BYTES) {
      throw new IllegalArgumentException(
          "a log entry of " + byteCount + " bytes exceeds the limit of " + Entry.MAX_BYTES);
    }
    if (durableEndIndex == nextIndex) {
      scheduleTick(LagDetector.TICK);
      stalls.recordProgress(loop.getNanoTime());
    }
    unsentEntries.add(entry);
    unacknowledgedBytes += byteCount;
    long index = nextIndex++;
    advance();
    return index;
  }

  public long getNextIndex() {
    return nextIndex;
  }

  public long getDurableEndIndex() {
    return durableEndIndex;
  }

  /** Returns the node for which the latest durable entry has waited. */
  public NodeId getSlowestReplica() {
    return slowestReplica;
  }

  /** Returns the size of the entries that are not yet durable. */
  public long getUnacknowledgedBytes() {
    return unacknowledgedBytes;
  }

  /** Moves away from the replicas that are now draining or fenced, and makes use of new ones. */
  public void onMembersChanged() {
    placement = null;
    haveMembersChanged = true;
    updatePlan();
  }

  /** Stops writing. The open segments stay open until the log is sealed. */
  @Override
  public void close() {
    isClosed = true;
    ticker.cancel();
    recorder.close();
    spares.close();
    peers.close();
  }

  private void scheduleTick(Duration delay) {
    ticker.cancel();
    if (!isClosed) {
      ticker = loop.schedule(delay, this::onTick);
    }
  }

  /**
   * Also runs when all entries have become durable, so a healthy log's timer never wakes the loop.
   */
  private void onTick() {
    scheduleTick(durableEndIndex == nextIndex ? PLAN_INTERVAL : LagDetector.TICK);
    OpenSegment current = segment;
    if (current != null) {
      for (Incarnation replica :
          lagDetector.findSlowReplicas(current, slow -> isReplaceable(current, slow))) {
        peers.reportFailure(replica, "it is slow to acknowledge entries");
      }
      stalls.checkSegment(current, loop.getNanoTime());
    }
    if (loop.getNanoTime() - lastPlanNanos >= PLAN_INTERVAL.toNanos()) {
      updatePlan();
    }
  }

  private boolean isReplaceable(OpenSegment current, Incarnation replica) {
    return spares.listUsable().stream()
        .map(Segment::replicas)
        .anyMatch(set -> !set.contains(replica) && set.size() >= current.getReplicas().size());
  }

  private Placement getPlacement() {
    if (placement == null) {
      placement = new Placement(metadata.getMembers(), self.node(), newMembers::shouldAvoid);
    }
    return placement;
  }

  private void updatePlan() {
    if (isClosed) {
      return;
    }
    boolean needsSpares =
        switch (Members.getStatus(metadata, self)) {
          case ACTIVE, DRAINING -> true;
          case STANDBY -> nextIndex > 0;
          case FENCED -> false;
        };
    lastPlanNanos = loop.getNanoTime();
    if (haveMembersChanged) {
      haveMembersChanged = false;
      newMembers.update(metadata.getMembers(), lastPlanNanos);
    }
    newMembers.setTime(lastPlanNanos);
    spares.setPlan(
        needsSpares ? SparePlan.planReplicaSets(getPlacement(), self, peers) : List.of());
    advance();
    Set<Incarnation> replicasInUse = spares.collectReplicas();
    if (segment != null) {
      replicasInUse.addAll(segment.getReplicas());
    }
    peers.retainPeers(replicasInUse);
  }

  /** Changes the segment if that is due and possible, and sends what the window allows. */
  private void advance() {
    if (isClosed) {
      return;
    }
    if (segment != null) {
      boolean hasFailed = !peers.areUsable(segment.getReplicas());
      if (hasFailed && !spares.listUsable().isEmpty()) {
        leaveSegment(segment);
      } else if (isRollDue(segment)) {
        if (segment.hasInFlightEntries()) {
          return;
        }
        leaveSegment(segment);
      }
    }
    if (segment == null && !unsentEntries.isEmpty()) {
      Segment spare = spares.takeBest();
      if (spare != null) {
        segment = new OpenSegment(peers, self, spare, durableEndIndex, loop.getNanoTime());
      }
    }
    while (segment != null && !segment.isWindowFull() && !unsentEntries.isEmpty()) {
      segment.sendEntry(unsentEntries.remove());
    }
  }

  /** A roll needs the preferred spare, so the others remain while the coordinators are down. */
  private boolean isRollDue(OpenSegment current) {
    Segment preferred = spares.findPreferred();
    if (preferred == null) {
      return false;
    }
    for (Incarnation replica : current.getReplicas()) {
      if (!Members.isActive(metadata, replica) && !preferred.replicas().contains(replica)) {
        return true;
      }
    }
    return current.hasReachedLimit(loop.getNanoTime())
        || preferred.replicas().size() > current.getReplicas().size()
        || spares.isLessSpreadThanPreferred(current.getReplicas());
  }

  private void leaveSegment(OpenSegment current) {
    slowestReplica =
        Collections.min(
                current.getReplicas(), Comparator.comparingLong(current::getAcknowledgedEndIndex))
            .node();
    resentEndIndex = current.getSentEndIndex();
    current.getInFlightEntries().reversed().forEach(unsentEntries::addFirst);
    spares.closeSegment(current.getNumber(), current.getDurableExtent());
    lagDetector.reset();
    segment = null;
  }

  private void onAppended(Incarnation replica, long number, long endIndex) {
    if (segment == null || segment.getNumber() != number) {
      return;
    }
    if (!segment.getReplicas().contains(replica) || endIndex > segment.getSentEndIndex()) {
      peers.reportFailure(replica, "it acknowledged entries that it was not sent");
      return;
    }
    unacknowledgedBytes -= segment.recordAcknowledgement(replica, endIndex);
    long newEndIndex = segment.getDurableExtent().endIndex();
    if (newEndIndex > durableEndIndex) {
      if (durableEndIndex >= resentEndIndex) {
        slowestReplica = replica.node();
      }
      durableEndIndex = newEndIndex;
      stalls.recordProgress(loop.getNanoTime());
      advance();
      onDurable.accept(newEndIndex);
      if (durableEndIndex == nextIndex) {
        onTick();
      }
    }
  }

  private void onRefused(Incarnation replica, long number, String reason) {
    if (segment != null && segment.getNumber() == number) {
      // Even without a spare: a full disk is freed only after its segments are closed.
      leaveSegment(segment);
    } else if (!spares.isCreating(number)) {
      return;
    }
    peers.reportFailure(replica, "it refused segment " + number + ": " + reason);
    advance();
  }

  private final class PeerListener implements Peers.Listener {
    @Override
    public void onMessage(Incarnation replica, AppendMessage message) {
      switch (message) {
        case AppendMessage.Appended(long number, long endIndex) ->
            onAppended(replica, number, endIndex);
        case AppendMessage.Created(long number) -> spares.onCreated(replica, number);
        case AppendMessage.Refused(long number, String reason) ->
            onRefused(replica, number, reason);
        default -> peers.reportFailure(replica, "it sent a request");
      }
    }

    @Override
    public void onFailure(Incarnation replica) {
      updatePlan();
    }

    @Override
    public void onUnwritable(Incarnation replica) {
      // As after a refusal. The segment itself may be what fills the disk.
      if (segment != null && segment.getReplicas().contains(replica)) {
        leaveSegment(segment);
        advance();
      }
    }

    @Override
    public void onRecovery(Incarnation replica) {
      if (segment != null && segment.getReplicas().contains(replica)) {
        segment.resendEntries(replica);
      }
      updatePlan();
    }
  }
}

package dev.ebb.log.writer;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.Outcome;
import dev.ebb.cluster.control.MetadataClient;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.LogCommand;
import dev.ebb.cluster.metadata.Segment;
import dev.ebb.log.Members;
import dev.ebb.log.Placement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A writer's registered, unused segments. It prepares one at a time: first on the disks of all its
 * replicas, then through Raft. A replica that lacks a registered segment has thus lost its disk.
 *
 * <p>A spare without a worker among its replicas is used only once the object store's snapshot
 * names it. A recovery can thus rule out that a segment has vanished with the dedicated
 * coordinators' disks.
 */
final class Spares implements AutoCloseable {
  private static final Duration MIN_CREATION_TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_TIMEOUT_FACTOR = 16;
  private static final Duration REJECTION_DELAY = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final MetadataClient metadata;
  private final Incarnation writer;
  private final Peers peers;
  private final Supplier<Placement> placement;
  private final Runnable onSpareAdded;
  private final List<Segment> spares = new ArrayList<>();
  private final Set<Long> numbersAwaitingUpload = new HashSet<>();
  private List<List<Incarnation>> plan = List.of();
  private @Nullable SegmentCreation creation;
  private Cancellable timer = () -> {};
  private int timeoutFactor = 1;
  private long nextNumber;
  private boolean isRegistering;
  private boolean isClosed;

  Spares(
      EventLoop loop,
      MetadataClient metadata,
      Incarnation writer,
      Peers peers,
      Supplier<Placement> placement,
      Runnable onSpareAdded) {
    this.loop = loop;
    this.metadata = metadata;
    this.writer = writer;
    this.peers = peers;
    this.placement = placement;
    this.onSpareAdded = onSpareAdded;
  }

  /** Sets the replica sets that should have a spare, the preferred one first. */
  void setPlan(List<List<Incarnation>> newPlan) {
    plan = newPlan;
    reconcile();
  }

  /** Returns the spare on the preferred replicas, or null if it is not ready. */
  @Nullable Segment findPreferred() {
    Segment spare = plan.isEmpty() ? null : findSpare(plan.getFirst());
    return spare != null && isUsable(spare) ? spare : null;
  }

  /** Returns the spares that the writer may move to, the best one first. */
  List<Segment> listUsable() {
    return spares.stream()
        .filter(spare -> isUsable(spare) && !isLessSpreadThanPreferred(spare.replicas()))
        .sorted(
            Comparator.comparingInt(
                spare ->
                    plan.contains(spare.replicas()) ? plan.indexOf(spare.replicas()) : plan.size()))
        .toList();
  }

  /** Such a set was planned before a node of another zone or machine became usable. */
  boolean isLessSpreadThanPreferred(List<Incarnation> replicas) {
    return !plan.isEmpty()
        && !plan.contains(replicas)
        && placement.get().isLessSpread(replicas, plan.getFirst());
  }

  /** Removes and returns the best usable spare, or null if there is none. */
  @Nullable Segment takeBest() {
    Segment best = listUsable().stream().findFirst().orElse(null);
    if (best != null) {
      spares.remove(best);
      reconcile();
    }
    return best;
  }

  /** Returns the replicas of all spares, including the planned and unfinished ones. */
  Set<Incarnation> collectReplicas() {
    var replicas = new HashSet<Incarnation>();
    plan.forEach(replicas::addAll);
    spares.forEach(spare -> replicas.addAll(spare.replicas()));
    if (creation != null) {
      replicas.addAll(creation.getSegment().replicas());
    }
    return replicas;
  }

  /** Fixes the extent of a segment that the writer will not use again. */
  void closeSegment(long number, Segment.Extent extent) {
    // A rejection means that the writer is fenced, and then the seal fixes the extent.
    loop.whenSucceeded(submit(new LogCommand.CloseSegment(writer, number, extent)), _ -> {});
  }

  boolean isCreating(long number) {
    return creation != null && creation.getSegment().number() == number;
  }

  void onCreated(Incarnation replica, long number) {
    if (creation != null && isCreating(number) && creation.recordCreation(replica)) {
      Segment segment = creation.getSegment();
      endCreation();
      timeoutFactor = 1;
      isRegistering = true;
      loop.whenSucceeded(
          submit(new LogCommand.RegisterSegment(writer, number, segment.replicas())),
          outcome -> onRegistrationEnded(segment, outcome));
    }
  }

  @Override
  public void close() {
    isClosed = true;
    endCreation();
  }

  private void reconcile() {
    if (creation != null && !isUsable(creation.getSegment())) {
      endCreation();
    }
    List<List<Incarnation>> missing = plan.stream().filter(set -> findSpare(set) == null).toList();
    // An unplanned spare stays until it is replaced, since the coordinators may be down.
    boolean isPlanComplete = !plan.isEmpty() && missing.isEmpty();
    for (Segment spare : List.copyOf(spares)) {
      if (!plan.contains(spare.replicas())
          && (isPlanComplete
              || hasInactiveReplica(spare)
              || isLessSpreadThanPreferred(spare.replicas()))) {
        spares.remove(spare);
        closeSegment(spare.number(), Segment.Extent.EMPTY);
      }
    }
    if (!missing.isEmpty() && creation == null && !isRegistering) {
      startCreation(missing.getFirst());
    }
  }

  private void startCreation(List<Incarnation> replicas) {
    var started = new SegmentCreation(peers, writer, new Segment(nextNumber++, replicas, null));
    creation = started;
    timer =
        loop.schedule(
            MIN_CREATION_TIMEOUT.multipliedBy(timeoutFactor),
            // The second step lets the responses in that arrived while this process was paused.
            () -> timer = loop.schedule(LagDetector.TICK, () -> onCreationTimeout(started)));
  }

  private void onCreationTimeout(SegmentCreation timedOut) {
    timeoutFactor = Math.min(2 * timeoutFactor, MAX_TIMEOUT_FACTOR);
    endCreation();
    for (Incarnation replica : timedOut.getPendingReplicas()) {
      peers.reportFailure(replica, "it did not create a segment in time");
    }
  }

  private void endCreation() {
    timer.cancel();
    creation = null;
  }

  private void onRegistrationEnded(Segment segment, Outcome outcome) {
    if (isClosed) {
      return;
    }
    if (outcome.isAccepted()) {
      isRegistering = false;
      spares.add(segment);
      if (segment.replicas().stream().noneMatch(this::isWorker)) {
        suspendUntilUpload(segment.number());
      }
      reconcile();
      onSpareAdded.run();
    } else {
      timer = loop.schedule(REJECTION_DELAY, () -> isRegistering = false);
    }
  }

  private boolean isWorker(Incarnation replica) {
    return Members.getMember(metadata, replica.node()).descriptor().isWorker();
  }

  private void suspendUntilUpload(long number) {
    numbersAwaitingUpload.add(number);
    loop.whenSucceeded(
        metadata.awaitUpload(),
        _ -> {
          numbersAwaitingUpload.remove(number);
          onSpareAdded.run();
        });
  }

  private @Nullable Segment findSpare(List<Incarnation> replicas) {
    for (Segment spare : spares) {
      if (spare.replicas().equals(replicas)) {
        return spare;
      }
    }
    return null;
  }

  private boolean isUsable(Segment segment) {
    return !numbersAwaitingUpload.contains(segment.number()) && peers.areUsable(segment.replicas());
  }

  private boolean hasInactiveReplica(Segment segment) {
    return !segment.replicas().stream().allMatch(replica -> Members.isActive(metadata, replica));
  }

  private CompletableFuture<Outcome> submit(LogCommand command) {
    return metadata.submit(new Command.ChangeLog(command));
  }
}

package dev.ebb.coordinator;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.control.ControlMessage.Migrate;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.coordinator.state.ClusterState;
import dev.ebb.coordinator.state.Membership;
import dev.ebb.coordinator.state.OwnershipTable;
import dev.ebb.planner.schedule.ArrivalLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves tasks toward the planned placement, within the {@link ArrivalLimits}. Each attempt has one
 * deadline, which its source enforces. A task whose attempt has failed waits before the next one.
 */
final class MigrationScheduler implements AutoCloseable {
  /** The fixed cost of a migration, in bytes of its copy. */
  private static final double MIGRATION_OVERHEAD_BYTES = 512 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(MigrationScheduler.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(45);

  /** How long after the deadline the source's report of an abort may arrive. */
  private static final Duration REPORT_MARGIN = Duration.ofSeconds(2);

  private static final Duration MIN_BACKOFF = Duration.ofMillis(500);
  private static final Duration MAX_BACKOFF = Duration.ofSeconds(16);

  /**
   * A handover is undone after 600 ms, so one would probably fail if commands wait longer than
   * this.
   */
  private static final Duration MAX_COMMIT_DELAY = Duration.ofMillis(300);

  private static final int MAX_IMMEDIATE_MOVES = 100;
  private static final Duration START_DELAY_PER_MOVE = Duration.ofNanos(50_000);

  private final EventLoop loop;
  private final Membership membership;
  private final OwnershipTable ownerships;
  private final Reports reports;
  private final ArrivalLimits limits;
  private final StandbyPlacement standbys;
  private final BiConsumer<Incarnation, ControlMessage> sender;
  private final Supplier<Duration> commitDelay;
  private final List<Move> plannedMoves = new ArrayList<>();
  private final SortedMap<TaskId, Migration> migrations = new TreeMap<>();

  private final SortedMap<TaskId, Failure> failures = new TreeMap<>();
  private @Nullable Cancellable scheduledStart;

  private record Move(Route source, Incarnation target) {}

  private record Migration(Move move, long attemptId, long deadlineNanos) {}

  /** The latest of a task's consecutive failed attempts. */
  private record Failure(Move move, String reason, Duration backoff, long retryNanos) {}

  /** {@code commitDelay} returns the time for which the entry in flight has waited. */
  MigrationScheduler(
      EventLoop loop,
      ClusterState state,
      Reports reports,
      ArrivalLimits limits,
      StandbyPlacement standbys,
      BiConsumer<Incarnation, ControlMessage> sender,
      Supplier<Duration> commitDelay) {
    this.commitDelay = commitDelay;
    this.loop = loop;
    this.membership = state.getMembership();
    this.ownerships = state.getOwnerships();
    this.reports = reports;
    this.limits = limits;
    this.standbys = standbys;
    this.sender = sender;
  }

  static ArrivalLimits createLimits(EventLoop loop, ClusterState state) {
    Membership membership = state.getMembership();
    return new ArrivalLimits(
        loop::getNanoTime,
        worker -> !membership.isFenced(worker) && membership.isCordoned(worker.node()),
        state.getOwnerships().listLiveRoutes());
  }

  void updateLimits() {
    limits.updateLimits(
        membership.listRunningWorkers().stream()
            .map(Member::getIncarnation)
            .collect(Collectors.toSet()),
        ownerships.getRecords().size());
  }

  int getMigrationCount() {
    return migrations.size();
  }

  /** Returns the node that {@code task} is migrating to, or null. */
  @Nullable NodeId findTarget(TaskId task) {
    Migration migration = migrations.get(task);
    return migration == null ? null : migration.move().target().node();
  }

  /**
   * Replaces the moves that have not started. Those from the busiest workers go first, except that
   * draining workers wait for the room that the others make, and are emptied one after another.
   * Each source starts with its moves to ready standbys.
   */
  void adoptPlacement(Map<TaskId, NodeId> placement) {
    plannedMoves.clear();
    for (Route route : ownerships.listLiveRoutes()) {
      NodeId node = placement.get(route.task());
      Incarnation target = node == null ? null : membership.getActiveWorker(node);
      if (target != null && !target.equals(route.owner())) {
        plannedMoves.add(new Move(route, target));
      }
    }
    Map<Incarnation, Long> moveCounts =
        plannedMoves.stream()
            .collect(Collectors.groupingBy(move -> move.source().owner(), Collectors.counting()));
    plannedMoves.sort(
        Comparator.<Move, Boolean>comparing(move -> isDraining(move.source().owner()))
            .thenComparingDouble(
                move -> {
                  Incarnation owner = move.source().owner();
                  return isDraining(owner)
                      ? moveCounts.getOrDefault(owner, 0L)
                      : -reports.getWorkerLoad(owner);
                })
            .thenComparing(this::needsSeed)
            .thenComparingDouble(move -> -computeLoadPerByte(move.source())));
  }

  void recordAbort(ControlMessage.MigrationAborted abort) {
    Migration migration = migrations.get(abort.task());
    if (migration != null && migration.attemptId() == abort.attemptId()) {
      recordFailure(migration.move(), abort.reason());
      scheduleStart();
    }
  }

  List<String> describeWaits() {
    return failures.values().stream()
        .filter(
            failure ->
                isBackingOff(failure.move().source().task())
                    || migrations.containsKey(failure.move().source().task()))
        .map(
            failure ->
                "the move of %s to %s has failed, and is retried: %s"
                    .formatted(
                        failure.move().source().task(),
                        failure.move().target().node(),
                        failure.reason()))
        .toList();
  }

  /** Asks again, since a request or the report of an abort is lost when a session changes. */
  void repeatRequests() {
    retireMigrations();
    migrations.values().forEach(this::sendRequest);
  }

  /** Calls {@link #startMigrations} soon. Its time grows with the plan, and so do its intervals. */
  void scheduleStart() {
    if (plannedMoves.size() <= MAX_IMMEDIATE_MOVES) {
      startMigrations();
    } else if (scheduledStart == null) {
      scheduledStart =
          loop.schedule(
              START_DELAY_PER_MOVE.multipliedBy(plannedMoves.size()),
              () -> {
                scheduledStart = null;
                startMigrations();
              });
    }
  }

  @Override
  public void close() {
    if (scheduledStart != null) {
      scheduledStart.cancel();
    }
  }

  /** Retires the migrations that have ended, and starts those that have room. */
  void startMigrations() {
    retireMigrations();
    plannedMoves.removeIf(this::isObsolete);
    if (commitDelay.get().compareTo(MAX_COMMIT_DELAY) > 0) {
      return;
    }
    for (Move move : plannedMoves) {
      if (isFreeToMove(move.source())
          && isListening(move.target())
          && limits.tryStartMove(move.source(), move.target(), needsSeed(move))) {
        startMigration(move);
      }
    }
  }

  /** Starts a move to the task's ready standby, outside the plan and the limits. */
  boolean tryStartUrgentMove(Route source, Incarnation target) {
    var move = new Move(source, target);
    boolean canStart = isFreeToMove(source) && !isObsolete(move);
    if (canStart) {
      startMigration(move);
    }
    return canStart;
  }

  private boolean needsSeed(Move move) {
    return !move.target().equals(standbys.findReadyStandby(move.source()));
  }

  private boolean isFreeToMove(Route route) {
    return !migrations.containsKey(route.task()) && !isBackingOff(route.task()) && isMovable(route);
  }

  private void startMigration(Move move) {
    var migration =
        new Migration(move, loop.getRandom().nextLong(), loop.getNanoTime() + TIMEOUT.toNanos());
    migrations.put(move.source().task(), migration);
    sendRequest(migration);
  }

  private void endMigration(Move move) {
    migrations.remove(move.source().task());
    limits.endMove(move.source().task(), move.target());
  }

  private boolean isDraining(Incarnation worker) {
    return membership.getStatus(worker) == Member.Status.DRAINING;
  }

  /** A source that first loses the tasks that are quick to copy has more room to copy the rest. */
  private double computeLoadPerByte(Route route) {
    TaskReport report = reports.getTaskReport(route);
    return report == null
        ? 0
        : report.executionNanos() / (report.cachedBytes() + MIGRATION_OVERHEAD_BYTES);
  }

  /** A task that does not run repeats its recovery on the target, so only a drain moves it. */
  private boolean isMovable(Route route) {
    TaskReport report = reports.getTaskReport(route);
    return report != null
        && (report.phase() == TaskReport.Phase.RUNNING
            || report.phase() == TaskReport.Phase.MIGRATING
            || isDraining(route.owner()));
  }

  /** A worker starts to listen after its join, and before its first report. */
  private boolean isListening(Incarnation worker) {
    return reports.getWorkerReport(worker) != null;
  }

  private boolean isObsolete(Move move) {
    Route source = move.source();
    return Objects.requireNonNull(ownerships.getRecord(source.task())).epoch() != source.epoch()
        || membership.isFenced(source.owner())
        || membership.getStatus(move.target()) != Member.Status.ACTIVE;
  }

  private void retireMigrations() {
    for (Migration migration : List.copyOf(migrations.values())) {
      Move move = migration.move();
      if (isObsolete(move)) {
        endMigration(move);
      } else if (getRemainingTime(migration).plus(REPORT_MARGIN).isNegative()) {
        recordFailure(move, "its source has not answered");
      }
    }
    failures.values().removeIf(failure -> hasLeftSource(failure.move().source()));
  }

  private boolean hasLeftSource(Route source) {
    return !source
        .owner()
        .equals(Objects.requireNonNull(ownerships.getRecord(source.task())).owner());
  }

  private void recordFailure(Move move, String reason) {
    TaskId task = move.source().task();
    Failure previous = failures.get(task);
    migrations.remove(task);
    limits.abortMove(task, move.target(), /* isRepeated= */ previous != null);
    Duration backoff =
        previous == null
            ? MIN_BACKOFF
            : Collections.min(List.of(previous.backoff().multipliedBy(2), MAX_BACKOFF));
    failures.put(task, new Failure(move, reason, backoff, loop.getNanoTime() + backoff.toNanos()));
    LOG.warn("The move of {} to {} has failed: {}", task, move.target().node(), reason);
  }

  private boolean isBackingOff(TaskId task) {
    Failure failure = failures.get(task);
    return failure != null && loop.getNanoTime() - failure.retryNanos() < 0;
  }

  private Duration getRemainingTime(Migration migration) {
    return Duration.ofNanos(migration.deadlineNanos() - loop.getNanoTime());
  }

  private void sendRequest(Migration migration) {
    Route source = migration.move().source();
    sender.accept(
        source.owner(),
        new Migrate(
            source.task(),
            source.epoch(),
            migration.move().target(),
            migration.attemptId(),
            getRemainingTime(migration).toMillis()));
  }
}

package dev.ebb.coordinator;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.coordinator.state.OwnershipTable;
import dev.ebb.planner.UrgentMove;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves tasks from a worker that reports an overload to those of their standbys that have room. It
 * waits for no plan, and looks only at that worker's tasks and their standbys' workers. Each move
 * must leave its target less loaded than its source was, so noise does not pass tasks around. See
 * journal/decisions/overload-relief.md.
 */
final class OverloadRelief {
  private static final Logger LOG = LoggerFactory.getLogger(OverloadRelief.class);

  /**
   * No target exceeds this load. With 0.75, a busy cluster had more late windows than without
   * moves.
   */
  private static final double MAX_LOAD = 0.9;

  /** A queue counts as the load that would clear it within this time. */
  private static final double CATCH_UP_MS = 2000;

  /** A task of less load does not repay its move. */
  private static final double MIN_TASK_LOAD = 0.015;

  /** What a further chain costs a worker, in links and commits. */
  private static final double CHAIN_LOAD = 0.05;

  /** For this time, both ends of a move are catching up, and an overload is likely to last. */
  private static final long SETTLING_NANOS = Duration.ofMillis(500).toNanos();

  /** A failover's replays and compilations briefly saturate all the workers that share it. */
  private static final long RECOVERY_NANOS = Duration.ofSeconds(2).toNanos();

  /** {@code taskLoad} is a fraction of the source, and {@code targetLoad} includes the task. */
  private record Candidate(Route route, Incarnation target, double taskLoad, double targetLoad) {}

  private final EventLoop loop;
  private final OwnershipTable ownerships;
  private final Reports reports;
  private final RecentLoads loads;
  private final MigrationScheduler migrations;
  private final Function<Route, @Nullable Incarnation> readyStandbys;
  private final Exclusions excludedSources = new Exclusions();
  private final Exclusions excludedTargets = new Exclusions();
  private final List<UrgentMove> moves = new ArrayList<>();

  OverloadRelief(
      EventLoop loop,
      OwnershipTable ownerships,
      Reports reports,
      MigrationScheduler migrations,
      Function<Route, @Nullable Incarnation> readyStandbys) {
    this.loop = loop;
    this.ownerships = ownerships;
    this.reports = reports;
    this.migrations = migrations;
    this.readyStandbys = readyStandbys;
    loads = reports.getRecentLoads();
  }

  void relieveWorker(Incarnation source, Duration queueDelay) {
    excludedTargets.addWorker(source, SETTLING_NANOS);
    WorkerReport report = reports.getWorkerReport(source);
    if (report == null || excludedSources.containsWorker(source)) {
      return;
    }
    double sourceLoad = loads.getWorkerLoad(source) + queueDelay.toMillis() / CATCH_UP_MS;
    while (true) {
      Candidate move = findBestCandidate(source, report, Math.min(sourceLoad, MAX_LOAD));
      if (move == null || !migrations.canStartUrgentMove(source)) {
        return;
      }
      LOG.info(
          "Moving {} from {}, where inputs have waited {} ms, to {}",
          move.route.task(),
          source.node(),
          queueDelay.toMillis(),
          move.target.node());
      startMove(move.route, move.target);
      sourceLoad -= move.taskLoad;
    }
  }

  /** Follows an applied entry, which has changed {@code routes}. */
  void recordChanges(List<Command> commands, List<Route> routes) {
    routes.forEach(route -> loads.moveTask(route.task(), route.owner()));
    for (Command command : commands) {
      if (command instanceof Command.AssignTask(_, _, Incarnation successor)) {
        excludedSources.addWorker(successor, RECOVERY_NANOS);
        excludedTargets.addWorker(successor, RECOVERY_NANOS);
      }
    }
  }

  /** Returns the moves that have started since the last call. */
  List<UrgentMove> takeMoves() {
    excludedSources.removeExpired();
    excludedTargets.removeExpired();
    List<UrgentMove> taken = List.copyOf(moves);
    moves.clear();
    return taken;
  }

  private void startMove(Route route, Incarnation target) {
    migrations.startUrgentMove(route, target);
    loads.moveTask(route.task(), target);
    excludedSources.addWorker(route.owner(), SETTLING_NANOS);
    excludedSources.addWorker(target, SETTLING_NANOS);
    moves.add(new UrgentMove(route.task(), route.owner().node(), target.node()));
  }

  /** Prefers a move that relieves much, and leaves its target much room. */
  private @Nullable Candidate findBestCandidate(
      Incarnation source, WorkerReport report, double maxTargetLoad) {
    return report.tasks().stream()
        .map(task -> Objects.requireNonNull(ownerships.getRecord(task.task())))
        .filter(record -> source.equals(record.owner()))
        .map(record -> new Route(record.task(), record.epoch(), source))
        .filter(migrations::isFreeToMove)
        .flatMap(route -> Stream.ofNullable(createCandidate(route, report.coreCount())))
        .filter(move -> move.taskLoad >= MIN_TASK_LOAD && move.targetLoad <= maxTargetLoad)
        .max(Comparator.comparingDouble(move -> move.taskLoad * (1 - move.targetLoad)))
        .orElse(null);
  }

  private @Nullable Candidate createCandidate(Route route, int sourceCoreCount) {
    Incarnation target = readyStandbys.apply(route);
    WorkerReport report = target == null ? null : reports.getWorkerReport(target);
    if (target == null || report == null || excludedTargets.containsWorker(target)) {
      return null;
    }
    double coreLoad = loads.getTaskLoad(route.task());
    boolean hostsChain =
        report.tasks().stream().anyMatch(other -> other.task().chain() == route.task().chain());
    double targetLoad =
        loads.getWorkerLoad(target) + coreLoad / report.coreCount() + (hostsChain ? 0 : CHAIN_LOAD);
    // A task runs on one core, however many its worker has.
    return new Candidate(route, target, coreLoad / sourceCoreCount, Math.max(targetLoad, coreLoad));
  }

  /** A set of workers, each of which expires. */
  private final class Exclusions {
    private final Map<Incarnation, Long> endTimes = new HashMap<>();

    void addWorker(Incarnation worker, long durationNanos) {
      endTimes.merge(worker, loop.getNanoTime() + durationNanos, Math::max);
    }

    boolean containsWorker(Incarnation worker) {
      return endTimes.getOrDefault(worker, Long.MIN_VALUE) > loop.getNanoTime();
    }

    void removeExpired() {
      long nowNanos = loop.getNanoTime();
      endTimes.values().removeIf(endNanos -> endNanos <= nowNanos);
    }
  }
}

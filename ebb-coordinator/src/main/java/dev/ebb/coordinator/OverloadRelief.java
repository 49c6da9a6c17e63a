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

  /** No target exceeds this load. */
  private static final double MAX_LOAD = 0.8;

  /** A target must end up this far below its source, since a move itself takes CPU time. */
  private static final double MIN_GAIN = 0.1;

  /** A queue counts as the load that would clear it within this time. */
  private static final double CATCH_UP_MS = 2000;

  /** A longer queue says no more about the time after a move. */
  private static final double MAX_QUEUE_LOAD = 0.15;

  /** A task of less load does not repay its move. */
  private static final double MIN_TASK_LOAD = 0.03;

  /**
   * For this time, the workers of a move or a failover are catching up, and an overload is likely
   * to return.
   */
  private static final long SETTLING_NANOS = Duration.ofSeconds(2).toNanos();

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
    excludedTargets.addWorker(source);
    WorkerReport report = reports.getWorkerReport(source);
    if (report == null || excludedSources.containsWorker(source)) {
      return;
    }
    double sourceLoad =
        loads.getWorkerLoad(source) + Math.min(queueDelay.toMillis() / CATCH_UP_MS, MAX_QUEUE_LOAD);
    while (true) {
      Candidate move = findBestCandidate(source, report, Math.min(sourceLoad - MIN_GAIN, MAX_LOAD));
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
        excludedSources.addWorker(successor);
        excludedTargets.addWorker(successor);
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
    excludedSources.addWorker(route.owner());
    excludedSources.addWorker(target);
    excludedTargets.addWorker(target);
    moves.add(new UrgentMove(route.task(), route.owner().node(), target.node()));
  }

  /** Prefers a move that relieves much, and leaves its target much room. */
  private @Nullable Candidate findBestCandidate(
      Incarnation source, WorkerReport report, double maxTargetLoad) {
    return report.tasks().stream()
        .filter(task -> loads.getTaskLoad(task.task()) / report.coreCount() >= MIN_TASK_LOAD)
        .map(task -> Objects.requireNonNull(ownerships.getRecord(task.task())))
        .filter(record -> source.equals(record.owner()))
        .map(record -> new Route(record.task(), record.epoch(), source))
        .filter(migrations::isFreeToMove)
        .flatMap(route -> Stream.ofNullable(createCandidate(route, report.coreCount())))
        .filter(move -> move.targetLoad <= maxTargetLoad)
        .max(Comparator.comparingDouble(move -> move.taskLoad * (1 - move.targetLoad)))
        .orElse(null);
  }

  private @Nullable Candidate createCandidate(Route route, int sourceCoreCount) {
    Incarnation target = readyStandbys.apply(route);
    WorkerReport report = target == null ? null : reports.getWorkerReport(target);
    if (target == null || report == null || excludedTargets.containsWorker(target)) {
      return null;
    }
    // A further chain would cost the target its compilation, and all workers a link.
    if (report.tasks().stream().noneMatch(other -> other.task().chain() == route.task().chain())) {
      return null;
    }
    double coreLoad = loads.getTaskLoad(route.task());
    double targetLoad = loads.getWorkerLoad(target) + coreLoad / report.coreCount();
    // A task runs on one core, however many its worker has.
    return new Candidate(route, target, coreLoad / sourceCoreCount, Math.max(targetLoad, coreLoad));
  }

  /** A set of workers, each of which expires after {@link #SETTLING_NANOS}. */
  private final class Exclusions {
    private final Map<Incarnation, Long> endTimes = new HashMap<>();

    void addWorker(Incarnation worker) {
      endTimes.put(worker, loop.getNanoTime() + SETTLING_NANOS);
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

package dev.ebb.coordinator;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.control.ControlMessage.Overloaded;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Ownership;
import dev.ebb.coordinator.state.OwnershipTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves tasks from a worker whose queue grows to those of their standbys that have room. It waits
 * for no plan, and looks only at that worker's tasks. See journal/decisions/load-shedding.md.
 */
final class LoadShedder {
  private static final Logger LOG = LoggerFactory.getLogger(LoadShedder.class);

  /** Beyond this, a host may throttle a VM, and the task would only overload its target. */
  private static final double MAX_TARGET_LOAD = 0.75;

  /**
   * The CPU time that a move takes from its source. An overload is expected to last as long again
   * as it has, so a task moves once it has executed for this time during the overload.
   */
  private static final double MOVE_COST_MS = 15;

  /** A source sheds the load that clears its queue within this time. */
  private static final double CATCH_UP_MS = 1500;

  private static final double MIN_SHED_LOAD = 0.05;
  private static final double MAX_SHED_LOAD = 0.3;

  /** For this time after an overload or an arrival, a worker's report overstates its room. */
  private static final long SETTLING_NANOS = Duration.ofMillis(1500).toNanos();

  /** {@code taskLoad} is in cores. */
  private record Candidate(Route route, double taskLoad, Incarnation target, int targetCoreCount) {}

  private final EventLoop loop;
  private final OwnershipTable ownerships;
  private final Reports reports;
  private final StandbyPlacement standbys;
  private final MigrationScheduler migrations;
  private final Map<Incarnation, Long> settlingEndNanos = new HashMap<>();

  LoadShedder(
      EventLoop loop,
      OwnershipTable ownerships,
      Reports reports,
      StandbyPlacement standbys,
      MigrationScheduler migrations) {
    this.loop = loop;
    this.ownerships = ownerships;
    this.reports = reports;
    this.standbys = standbys;
    this.migrations = migrations;
  }

  void shedLoad(Incarnation source, Overloaded overload) {
    long nowNanos = loop.getNanoTime();
    settlingEndNanos.values().removeIf(endNanos -> nowNanos - endNanos >= 0);
    settlingEndNanos.put(source, nowNanos + SETTLING_NANOS);
    WorkerReport report = reports.getWorkerReport(source);
    if (report == null || isRecovering(report)) {
      return;
    }
    List<Candidate> candidates = listCandidates(source, report, overload);
    var addedLoads = new HashMap<Incarnation, Double>();
    double excessLoad =
        Math.clamp(overload.queueDelayMs() / CATCH_UP_MS, MIN_SHED_LOAD, MAX_SHED_LOAD)
            * report.coreCount();
    while (excessLoad > 0 && !candidates.isEmpty()) {
      Candidate best =
          Collections.min(
              candidates, Comparator.comparingDouble(move -> predictLoad(move, addedLoads)));
      candidates.remove(best);
      if (predictLoad(best, addedLoads) <= MAX_TARGET_LOAD
          && migrations.tryStartUrgentMove(best.route, best.target)) {
        LOG.info(
            "Moving {} from {}, which has been behind for {} ms, to {}",
            best.route.task(),
            source.node(),
            overload.durationMs(),
            best.target.node());
        addedLoads.merge(best.target, best.taskLoad, Double::sum);
        settlingEndNanos.put(best.target, nowNanos + SETTLING_NANOS);
        excessLoad -= best.taskLoad;
      }
    }
  }

  private List<Candidate> listCandidates(
      Incarnation source, WorkerReport report, Overloaded overload) {
    var candidates = new ArrayList<Candidate>();
    for (TaskReport task : report.tasks()) {
      double taskLoad = reports.getTaskLoad(task.task());
      Ownership record = Objects.requireNonNull(ownerships.getRecord(task.task()));
      var route = new Route(task.task(), record.epoch(), source);
      Incarnation target = standbys.findReadyStandby(route);
      WorkerReport targetReport = target == null ? null : reports.getWorkerReport(target);
      if (taskLoad * overload.durationMs() >= MOVE_COST_MS
          && source.equals(record.owner())
          && target != null
          && targetReport != null
          && !settlingEndNanos.containsKey(target)
          && !isRecovering(targetReport)
          && targetReport.throttledBatches() == 0 // In a bulk load, idle time is no room.
          && runsChain(targetReport, task.task().chain())) {
        candidates.add(new Candidate(route, taskLoad, target, targetReport.coreCount()));
      }
    }
    return candidates;
  }

  /** A task runs on one core, however many its worker has. */
  private double predictLoad(Candidate move, Map<Incarnation, Double> addedLoads) {
    double addedLoad = addedLoads.getOrDefault(move.target, 0.0) + move.taskLoad;
    return Math.max(
        reports.getWorkerLoad(move.target) + addedLoad / move.targetCoreCount, move.taskLoad);
  }

  /** A failover's replays overload every survivor, and moves would only prolong that. */
  private static boolean isRecovering(WorkerReport report) {
    return report.tasks().stream().anyMatch(task -> task.phase() == TaskReport.Phase.RECOVERING);
  }

  /** A further chain would cost the target its compilation, and other workers a link. */
  private static boolean runsChain(WorkerReport report, int chain) {
    return report.tasks().stream().anyMatch(task -> task.task().chain() == chain);
  }
}

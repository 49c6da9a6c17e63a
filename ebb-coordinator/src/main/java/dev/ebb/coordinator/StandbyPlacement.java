package dev.ebb.coordinator;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.control.ControlMessage.AssignStandbys;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.WorkerReport;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.NodeDescriptor;
import dev.ebb.cluster.metadata.Ownership;
import dev.ebb.coordinator.state.ClusterState;
import dev.ebb.coordinator.state.Membership;
import dev.ebb.coordinator.state.OwnershipTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the worker that keeps each task's standby, and knows which standbys are ready. Raft
 * records neither: a new leader learns them from the workers that hold the standbys.
 */
final class StandbyPlacement {
  /** Bounds the seeds that wait at one owner, so that each is sent within the timeout. */
  private static final int MAX_PENDING_COUNT = 8;

  /** An owner of many tasks has small ones, and seeds that many times more of them at once. */
  private static final int MAX_SEED_ROUND_COUNT = 12;

  /** A pass visits every task, so with a multiple of this many, calls are skipped. */
  private static final int TASKS_PER_CALL = 3000;

  /** After this time without a ready standby, a task tries another worker. */
  private static final long READY_TIMEOUT_NANOS = Duration.ofSeconds(60).toNanos();

  /** For this time after its start or a task's arrival, a worker compiles code and catches up. */
  private static final long SETTLING_NANOS = Duration.ofSeconds(10).toNanos();

  private record Assignment(Route source, Incarnation worker, long deadlineNanos) {}

  private final EventLoop loop;
  private final Membership membership;
  private final OwnershipTable ownerships;
  private final Reports reports;
  private final BiConsumer<Incarnation, ControlMessage> sender;
  private final Map<TaskId, Assignment> assignments = new HashMap<>();
  private final Map<TaskId, Incarnation> lastOwners = new HashMap<>();
  private final Map<Incarnation, Long> changeNanosByWorker = new HashMap<>();
  private final Map<Incarnation, Set<Route>> readyByWorker = new LinkedHashMap<>();
  private final Map<Incarnation, AssignStandbys> sentMessages = new HashMap<>();
  private int callCount;

  StandbyPlacement(
      EventLoop loop,
      ClusterState state,
      Reports reports,
      BiConsumer<Incarnation, ControlMessage> sender) {
    this.loop = loop;
    this.membership = state.getMembership();
    this.ownerships = state.getOwnerships();
    this.reports = reports;
    this.sender = sender;
  }

  /** Replaces the standbys that {@code worker} holds, and adopts those of unassigned tasks. */
  void recordReadyStandbys(Incarnation worker, List<Route> sources) {
    readyByWorker.put(worker, new HashSet<>(sources));
    for (Route source : sources) {
      Ownership record = ownerships.getRecord(source.task());
      Assignment assignment = assignments.get(source.task());
      if (record != null
          && record.epoch() == source.epoch()
          && (assignment == null || assignment.source.epoch() < source.epoch())) {
        assignStandby(source, worker);
      }
    }
  }

  /** Returns the active worker whose standby follows the owner and epoch of {@code source}. */
  @Nullable Incarnation findReadyStandby(Route source) {
    Assignment assignment = assignments.get(source.task());
    return assignment != null
            && isActive(assignment.worker)
            && readyByWorker.getOrDefault(assignment.worker, Set.of()).contains(source)
        ? assignment.worker
        : null;
  }

  /**
   * Replaces lost standbys, evens out the others, and tells the owners.
   *
   * @param placement the plan's, since a task that is about to move needs no new standby
   * @param migrationTargets returns the node to which a task is migrating, or null
   */
  void assignStandbys(
      Map<TaskId, NodeId> placement, Function<TaskId, @Nullable NodeId> migrationTargets) {
    if (++callCount < ownerships.getRecords().size() / TASKS_PER_CALL) {
      return;
    }
    callCount = 0;
    readyByWorker.keySet().removeIf(membership::isFenced);
    sentMessages.keySet().removeIf(membership::isFenced);
    var routesByOwner = new LinkedHashMap<Incarnation, List<Route>>();
    StandbySpread spread = createSpread();
    for (Route route : ownerships.listLiveRoutes()) {
      routesByOwner.computeIfAbsent(route.owner(), _ -> new ArrayList<>()).add(route);
      NodeId targetNode = migrationTargets.apply(route.task());
      Assignment assignment = updateAssignment(route, targetNode);
      if (assignment != null) {
        spread.addStandby(route.owner(), assignment.worker, reports.getTaskLoad(route.task()));
        if (targetNode != null || findReadyStandby(route) == null) {
          spread.markBusy(assignment.worker);
        }
      }
    }
    routesByOwner.forEach(
        (owner, routes) -> {
          Predicate<Route> isStaying =
              route ->
                  migrationTargets.apply(route.task()) == null
                      && owner.node().equals(placement.getOrDefault(route.task(), owner.node()));
          placeStandbys(routes.stream().filter(isStaying).filter(this::isRunning).toList(), spread);
          sendAssignments(owner, routes);
        });
  }

  private StandbySpread createSpread() {
    long nowNanos = loop.getNanoTime();
    changeNanosByWorker.keySet().removeIf(membership::isFenced);
    for (Route route : ownerships.listLiveRoutes()) {
      if (!route.owner().equals(lastOwners.put(route.task(), route.owner()))) {
        changeNanosByWorker.put(route.owner(), nowNanos);
      }
    }
    List<NodeDescriptor> candidates = listCandidates();
    var spread = new StandbySpread(candidates, loop.getRandom());
    for (NodeDescriptor worker : candidates) {
      long changeNanos = changeNanosByWorker.computeIfAbsent(worker.incarnation(), _ -> nowNanos);
      if (nowNanos - changeNanos < SETTLING_NANOS) {
        spread.markBusy(worker.incarnation());
      }
    }
    return spread;
  }

  private @Nullable Assignment updateAssignment(Route route, @Nullable NodeId targetNode) {
    Assignment assignment = assignments.get(route.task());
    Incarnation target = targetNode == null ? null : membership.getActiveWorker(targetNode);
    if (target != null) {
      assignStandby(route, target); // A migration makes its target the standby.
    } else if (assignment != null
        && assignment.source.owner().equals(route.owner())
        && isActive(assignment.worker)) {
      if (findReadyStandby(route) != null) {
        assignStandby(route, assignment.worker);
      }
    } else if (assignment != null
        && !assignment.source.owner().equals(route.owner())
        && isActive(assignment.source.owner())) {
      assignStandby(route, assignment.source.owner()); // The source of a migration keeps its store.
    } else {
      assignments.remove(route.task());
    }
    return assignments.get(route.task());
  }

  /** Gives standbys to the busiest of one owner's {@code routes} first, or moves one standby. */
  private void placeStandbys(List<Route> routes, StandbySpread spread) {
    List<Route> unready = routes.stream().filter(route -> findReadyStandby(route) == null).toList();
    long pendingCount = unready.stream().filter(this::isPending).count();
    unready.stream()
        .filter(route -> !isPending(route))
        .sorted(Comparator.comparingDouble(route -> -reports.getTaskLoad(route.task())))
        .limit(
            Math.max(
                Math.max(MAX_PENDING_COUNT, routes.size() / MAX_SEED_ROUND_COUNT) - pendingCount,
                0))
        .forEach(route -> placeStandby(route, spread));
    if (unready.isEmpty() && !routes.isEmpty()) {
      Route route = routes.get(loop.getRandom().nextInt(routes.size()));
      Incarnation current = Objects.requireNonNull(findReadyStandby(route));
      Incarnation next =
          spread.improveStandby(getOwner(route), current, reports.getTaskLoad(route.task()));
      if (!next.equals(current)) {
        assignStandby(route, next);
        spread.markBusy(next);
      }
    }
  }

  private void placeStandby(Route route, StandbySpread spread) {
    Assignment expired = assignments.remove(route.task());
    Incarnation worker =
        spread.chooseWorker(
            getOwner(route),
            reports.getTaskLoad(route.task()),
            expired == null ? null : expired.worker);
    if (worker != null) {
      assignStandby(route, worker);
    }
  }

  private void assignStandby(Route source, Incarnation worker) {
    assignments.put(
        source.task(), new Assignment(source, worker, loop.getNanoTime() + READY_TIMEOUT_NANOS));
  }

  /** Repeats the message while it has not taken effect, since a change of session loses it. */
  private void sendAssignments(Incarnation owner, List<Route> routes) {
    var workersByTask = new TreeMap<TaskId, Incarnation>();
    for (Route route : routes) {
      Assignment assignment = assignments.get(route.task());
      if (assignment != null) {
        workersByTask.put(route.task(), assignment.worker);
      }
    }
    var message = new AssignStandbys(workersByTask);
    if (!message.equals(sentMessages.put(owner, message))
        || routes.stream().anyMatch(route -> isPending(route) && findReadyStandby(route) == null)) {
      sender.accept(owner, message);
    }
  }

  private boolean isPending(Route route) {
    Assignment assignment = assignments.get(route.task());
    return assignment != null && loop.getNanoTime() - assignment.deadlineNanos < 0;
  }

  private boolean isRunning(Route route) {
    TaskReport report = reports.getTaskReport(route);
    return report != null && report.phase() == TaskReport.Phase.RUNNING;
  }

  private boolean isActive(Incarnation worker) {
    return membership.getStatus(worker) == Member.Status.ACTIVE;
  }

  private NodeDescriptor getOwner(Route route) {
    return Objects.requireNonNull(membership.getMember(route.owner().node())).descriptor();
  }

  /** A worker reports empty intervals during its warm-up, which a seed would slow down. */
  private List<NodeDescriptor> listCandidates() {
    return membership.listRunningWorkers().stream()
        .filter(member -> member.status() == Member.Status.ACTIVE)
        .filter(member -> hasMeasurements(reports.getWorkerReport(member.getIncarnation())))
        .map(Member::descriptor)
        .toList();
  }

  private static boolean hasMeasurements(@Nullable WorkerReport report) {
    return report != null && report.intervalNanos() > 0;
  }
}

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
import dev.ebb.planner.Explanation;
import dev.ebb.planner.Plan;
import dev.ebb.planner.schedule.ArrivalLimits;
import dev.ebb.planner.schedule.ArrivalLimits.SeedPurpose;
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
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the worker that keeps each task's standby, and knows which standbys are ready. Raft
 * records neither: a new leader learns them from the workers that hold the standbys.
 */
final class StandbyPlacement {
  /** A pass visits every task, so with a multiple of this many, calls are skipped. */
  private static final int TASKS_PER_CALL = 3000;

  /** After this time without a ready standby, a task tries another worker. */
  private static final long READY_TIMEOUT_NANOS = Duration.ofSeconds(60).toNanos();

  /** After this time, a task's next standby no longer waits until the workers have settled. */
  private static final long MAX_DEFERRAL_NANOS = Duration.ofSeconds(20).toNanos();

  /** The most by which a task's links and clients multiply its execution time. */
  private static final double MAX_OVERHEAD_FACTOR = 3;

  private record Assignment(Route source, Incarnation worker, long deadlineNanos) {}

  private final EventLoop loop;
  private final Membership membership;
  private final OwnershipTable ownerships;
  private final Reports reports;
  private final ArrivalLimits limits;
  private final BiConsumer<Incarnation, ControlMessage> sender;
  private final Map<TaskId, Assignment> assignments = new HashMap<>();
  private final Map<TaskId, Long> deferralStartNanos = new HashMap<>();
  private final Map<Incarnation, Set<Route>> readyByWorker = new LinkedHashMap<>();
  private final Map<Incarnation, AssignStandbys> sentMessages = new HashMap<>();
  private int callCount;

  StandbyPlacement(
      EventLoop loop,
      ClusterState state,
      Reports reports,
      ArrivalLimits limits,
      BiConsumer<Incarnation, ControlMessage> sender) {
    this.loop = loop;
    this.membership = state.getMembership();
    this.ownerships = state.getOwnerships();
    this.reports = reports;
    this.limits = limits;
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
      limits.endSeed(source.task(), worker);
    }
  }

  /** Returns the worker whose standby follows the owner and epoch of {@code source}. */
  @Nullable Incarnation findReadyStandby(Route source) {
    Assignment assignment = assignments.get(source.task());
    return assignment != null
            && mayHoldStandbys(assignment.worker)
            && readyByWorker.getOrDefault(assignment.worker, Set.of()).contains(source)
        ? assignment.worker
        : null;
  }

  /**
   * Prepares the moves of {@code plan} to workers without tasks, replaces the standbys that are
   * lost or on draining workers, improves the others, and tells the owners.
   *
   * @param migrationTargets returns the node to which a task is migrating, or null
   */
  void assignStandbys(Plan plan, Function<TaskId, @Nullable NodeId> migrationTargets) {
    if (++callCount < ownerships.getRecords().size() / TASKS_PER_CALL) {
      return;
    }
    callCount = 0;
    readyByWorker.keySet().removeIf(membership::isFenced);
    sentMessages.keySet().removeIf(membership::isFenced);
    List<Route> routes = ownerships.listLiveRoutes();
    routes.forEach(route -> updateAssignment(route, migrationTargets.apply(route.task())));
    var pass = new Pass(plan, routes);
    Map<Incarnation, List<Route>> routesByOwner =
        routes.stream()
            .collect(Collectors.groupingBy(Route::owner, LinkedHashMap::new, Collectors.toList()));
    routesByOwner.forEach(
        (owner, owned) -> {
          pass.placeStandbys(
              owned.stream()
                  .filter(route -> migrationTargets.apply(route.task()) == null && isRunning(route))
                  .toList());
          sendAssignments(owner, owned);
        });
  }

  private void updateAssignment(Route route, @Nullable NodeId targetNode) {
    Assignment assignment = assignments.get(route.task());
    Incarnation target = targetNode == null ? null : membership.getActiveWorker(targetNode);
    if (target != null) {
      assignStandby(route, target); // A migration makes its target the standby.
    } else if (assignment != null
        && assignment.source.owner().equals(route.owner())
        && mayHoldStandbys(assignment.worker)) {
      if (findReadyStandby(route) != null) {
        assignStandby(route, assignment.worker);
      }
    } else if (assignment != null
        && !assignment.source.owner().equals(route.owner())
        && mayHoldStandbys(assignment.source.owner())) {
      assignStandby(route, assignment.source.owner()); // The source of a migration keeps its store.
    } else if (assignment != null) {
      assignments.remove(route.task());
      limits.endSeed(route.task(), assignment.worker);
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

  /** A worker that the planner releases keeps its standbys until they are replaced. */
  private boolean mayHoldStandbys(Incarnation worker) {
    return isActive(worker)
        || (membership.getStatus(worker) == Member.Status.DRAINING
            && !membership.isCordoned(worker.node()));
  }

  private NodeDescriptor getOwner(Route route) {
    return Objects.requireNonNull(membership.getMember(route.owner().node())).descriptor();
  }

  /** A worker reports empty intervals during its warm-up, which a seed would slow down. */
  private boolean hasMeasurements(Incarnation worker) {
    WorkerReport report = reports.getWorkerReport(worker);
    return report != null && report.intervalNanos() > 0;
  }

  /** The choices of holders for one plan. */
  private final class Pass {
    private final Map<TaskId, Incarnation> moveTargets = new HashMap<>();
    private final Set<Incarnation> receivingWorkers = new HashSet<>();
    private final Map<NodeId, Explanation.WorkerLoad> predictions = new HashMap<>();
    private final Map<Incarnation, Double> executionLoads = new HashMap<>();
    private final StandbySpread spread;

    Pass(Plan plan, List<Route> routes) {
      if (plan.explanation() != null) {
        plan.explanation()
            .workers()
            .forEach(each -> predictions.put(new NodeId(each.node()), each));
      }
      var chainsByNode = new HashMap<NodeId, Set<Integer>>();
      for (Route route : routes) {
        TaskId task = route.task();
        NodeId node = plan.placement().getOrDefault(task, route.owner().node());
        chainsByNode.computeIfAbsent(node, _ -> new HashSet<>()).add(task.chain());
        executionLoads.merge(route.owner(), reports.getTaskLoad(task), Double::sum);
        Incarnation target = membership.getActiveWorker(node);
        if (target != null && !target.equals(route.owner())) {
          moveTargets.put(task, target);
          receivingWorkers.add(target);
        }
      }
      spread = new StandbySpread(listCandidates(plan, chainsByNode), loop.getRandom());
      for (Route route : routes) {
        Assignment assignment = assignments.get(route.task());
        if (assignment != null && !moveTargets.containsKey(route.task())) {
          spread.addStandby(describeTask(route), assignment.worker);
        }
      }
    }

    /** Gives standbys to the busiest of one owner's {@code routes} first, or moves one standby. */
    void placeStandbys(List<Route> routes) {
      List<Route> unplaced = new ArrayList<>();
      for (Route route : routes) {
        if (prepareMove(route) || hasLastingAssignment(route)) {
          deferralStartNanos.remove(route.task());
        } else {
          unplaced.add(route);
        }
      }
      // Tasks that have no standby precede those whose holder drains.
      unplaced.sort(
          Comparator.<Route, Boolean>comparing(route -> findReadyStandby(route) != null)
              .thenComparingDouble(route -> -reports.getTaskLoad(route.task())));
      unplaced.forEach(this::replaceStandby);
      if (!routes.isEmpty() && routes.stream().allMatch(route -> findReadyStandby(route) != null)) {
        relocateStandby(routes.get(loop.getRandom().nextInt(routes.size())));
      }
    }

    /** Returns whether the task's standby is now on its next owner, which has no task yet. */
    private boolean prepareMove(Route route) {
      Incarnation target = moveTargets.get(route.task());
      Assignment assignment = assignments.get(route.task());
      return target != null
          && !limits.isServing(target)
          && reports.getWorkerReport(target) != null
          && (assignment == null || !assignment.worker.equals(target))
          && tryStartSeed(route, target, SeedPurpose.PREPARATION);
    }

    private boolean hasLastingAssignment(Route route) {
      Assignment assignment = assignments.get(route.task());
      return assignment != null && isPending(route) && isActive(assignment.worker);
    }

    private void replaceStandby(Route route) {
      long nowNanos = loop.getNanoTime();
      boolean isOverdue =
          nowNanos - deferralStartNanos.computeIfAbsent(route.task(), _ -> nowNanos)
              >= MAX_DEFERRAL_NANOS;
      SeedPurpose purpose = isOverdue ? SeedPurpose.OVERDUE_REPLACEMENT : SeedPurpose.REPLACEMENT;
      Incarnation target = moveTargets.get(route.task());
      if (target != null) {
        // A task that will move needs a standby only there, unless that move is long in coming.
        if (isOverdue && hasMeasurements(target)) {
          tryStartSeed(route, target, purpose);
        }
        return;
      }
      Assignment previous = assignments.get(route.task());
      StandbySpread.Task task = describeTask(route);
      Incarnation holder = spread.chooseHolder(task, previous == null ? null : previous.worker);
      if (holder != null) {
        // A holder that is not free yet still counts, so that the next tasks choose others.
        spread.addStandby(task, holder);
        if (isOverdue || !awaitsTasks(task, holder)) {
          tryStartSeed(route, holder, purpose);
        }
      } else if (previous != null && !isPending(route)) {
        assignments.remove(route.task()); // The only other worker gets another attempt.
      }
    }

    private void relocateStandby(Route route) {
      if (moveTargets.containsKey(route.task())) {
        return;
      }
      Incarnation current = Objects.requireNonNull(findReadyStandby(route));
      StandbySpread.Task task = describeTask(route);
      spread.removeStandby(task, current);
      Incarnation next = spread.findBetterHolder(task, current);
      boolean isRelocating =
          next != null
              && !receivingWorkers.contains(next)
              && tryStartSeed(route, next, SeedPurpose.RELOCATION);
      spread.addStandby(task, isRelocating ? Objects.requireNonNull(next) : current);
    }

    /** Returns whether the seed would delay the moves to {@code holder}. */
    private boolean awaitsTasks(StandbySpread.Task task, Incarnation holder) {
      return task.isLarge() && receivingWorkers.contains(holder);
    }

    private boolean tryStartSeed(Route route, Incarnation holder, SeedPurpose purpose) {
      boolean isAdmitted = limits.tryStartSeed(route, holder, purpose);
      if (isAdmitted) {
        assignStandby(route, holder);
      }
      return isAdmitted;
    }

    private StandbySpread.Task describeTask(Route route) {
      Explanation.WorkerLoad prediction = predictions.get(route.owner().node());
      double executionLoad = executionLoads.getOrDefault(route.owner(), 0.0);
      double overheadFactor =
          prediction == null || executionLoad == 0
              ? 1
              : Math.clamp(
                  prediction.predictedLoad() * prediction.speed() / executionLoad,
                  1,
                  MAX_OVERHEAD_FACTOR);
      return new StandbySpread.Task(
          getOwner(route),
          route.task().chain(),
          overheadFactor * reports.getTaskLoad(route.task()),
          limits.hasLargeSeed(route.task()));
    }

    private List<StandbySpread.Candidate> listCandidates(
        Plan plan, Map<NodeId, Set<Integer>> chainsByNode) {
      var candidates = new ArrayList<StandbySpread.Candidate>();
      for (Member member : membership.listRunningWorkers()) {
        Incarnation worker = member.getIncarnation();
        Explanation.WorkerLoad prediction = predictions.get(worker.node());
        if (isActive(worker)
            && hasMeasurements(worker)
            && !plan.workersToRelease().contains(worker.node())) {
          candidates.add(
              new StandbySpread.Candidate(
                  member.descriptor(),
                  prediction == null ? 0 : prediction.predictedLoad(),
                  prediction == null ? 1 : prediction.speed(),
                  chainsByNode.getOrDefault(worker.node(), Set.of()),
                  limits.isNew(worker)));
        }
      }
      return candidates;
    }
  }
}

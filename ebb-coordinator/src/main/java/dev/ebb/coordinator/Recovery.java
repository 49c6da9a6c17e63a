package dev.ebb.coordinator;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.ControlMessage;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.Ownership;
import dev.ebb.coordinator.FailoverSpread.Candidate;
import dev.ebb.coordinator.state.ClusterState;
import dev.ebb.coordinator.state.Membership;
import dev.ebb.coordinator.state.OwnershipTable;
import dev.ebb.coordinator.state.RecoveryState;
import dev.ebb.planner.Plan;
import dev.ebb.planner.ScalingPolicy;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives an owner to each task that has none, as soon as its previous owner's log is sealed. */
final class Recovery {
  private static final Duration RESTART_TIMEOUT = Duration.ofSeconds(10);

  /** Each worker that joins extends the wait to this, as a large cluster takes longer to start. */
  private static final Duration NEXT_JOIN_TIMEOUT = Duration.ofSeconds(5);

  /** Workers that an operator starts together join a new cluster within this time of another. */
  private static final Duration FIRST_START_JOIN_TIMEOUT = Duration.ofSeconds(2);

  private final EventLoop loop;
  private final Membership membership;
  private final OwnershipTable ownerships;
  private final RecoveryState recoveryState;
  private final Proposer proposer;
  private final Sessions sessions;
  private final FailureDetector detector;
  private final Reports reports;
  private final StandbyPlacement standbys;
  private final Predicate<NodeId> mayGetTasks;
  private final List<Incarnation> workersAtElection;
  private final Set<TaskId> tasksBeingAssigned = new HashSet<>();
  private final Map<Route, Incarnation> preparedSuccessors = new HashMap<>();
  private final Set<NodeId> expectedNodes = new HashSet<>();
  private long restartDeadlineNanos;
  private long firstStartDeadlineNanos;
  private long maxWorkerCount;
  private boolean isClusterRunning;

  Recovery(
      EventLoop loop,
      ClusterState state,
      Proposer proposer,
      Sessions sessions,
      FailureDetector detector,
      Reports reports,
      StandbyPlacement standbys,
      Predicate<NodeId> mayGetTasks) {
    this.mayGetTasks = mayGetTasks;
    this.loop = loop;
    this.membership = state.getMembership();
    this.ownerships = state.getOwnerships();
    this.recoveryState = state.getRecovery();
    this.proposer = proposer;
    this.sessions = sessions;
    this.detector = detector;
    this.reports = reports;
    this.standbys = standbys;
    this.workersAtElection =
        membership.listRunningWorkers().stream().map(Member::getIncarnation).toList();
    this.restartDeadlineNanos = loop.getNanoTime() + RESTART_TIMEOUT.toNanos();
    this.firstStartDeadlineNanos = loop.getNanoTime();
  }

  /** Returns whether the wait for the workers of a new or restarted cluster is over. */
  boolean isClusterRunning() {
    return isClusterRunning;
  }

  /** Returns the tasks that can be assigned now. */
  List<Ownership> listAssignableTasks(ScalingPolicy policy) {
    if (findStartupWait(policy).isPresent()) {
      return List.of();
    }
    return ownerships.getRecords().stream()
        .filter(record -> ownerships.isAssignable(record))
        .filter(record -> !tasksBeingAssigned.contains(record.task()))
        .toList();
  }

  /**
   * Returns a task's live owner, or else the worker with its standby, or else its node's new
   * incarnation, which has the task's files.
   */
  @Nullable Incarnation findOwnerOrSuccessor(Ownership record) {
    Incarnation owner = record.owner();
    if (owner == null || !membership.isFenced(owner)) {
      return owner;
    }
    Incarnation standby = findStandby(new Route(record.task(), record.epoch(), owner));
    return standby != null ? standby : membership.getActiveWorker(owner.node());
  }

  /** Assigns each task to its owner's successor, or else as near to {@code plan} as is quick. */
  void assignTasks(List<Ownership> records, Plan plan) {
    if (records.isEmpty()) {
      return;
    }
    FailoverSpread spread = createSpread(plan);
    records.stream()
        .sorted(compareByFallingLoad(Ownership::task))
        .forEach(record -> assignTask(record, plan, spread));
  }

  /**
   * Has the tasks of {@code suspects} loaded and replayed elsewhere, while their timeouts run. A
   * standby has little to replay, and would be used up by a false suspicion, so its task waits.
   */
  void prepareFailover(Set<Incarnation> suspects, Plan plan) {
    FailoverSpread spread = createSpread(plan);
    for (Route route :
        ownerships.listLiveRoutes().stream()
            .filter(each -> suspects.contains(each.owner()) && findStandby(each) == null)
            .sorted(compareByFallingLoad(Route::task))
            .toList()) {
      if (!preparedSuccessors.containsKey(route)) {
        Incarnation successor =
            membership.getActiveWorker(
                spread.chooseWorker(reports.getTaskLoad(route.task()), route.owner().node()));
        if (successor != null) {
          preparedSuccessors.put(route, successor);
          sessions.send(successor, new ControlMessage.PrepareRecovery(route.task(), route.epoch()));
        }
      }
    }
  }

  private FailoverSpread createSpread(Plan plan) {
    preparedSuccessors
        .entrySet()
        .removeIf(entry -> !isStillPrepared(entry.getKey(), entry.getValue()));
    var candidates = new TreeMap<NodeId, Candidate>();
    membership.listRunningWorkers().stream()
        .map(Member::getIncarnation)
        .filter(this::canRecoverTasks)
        .forEach(worker -> candidates.put(worker.node(), Candidate.UNMEASURED));
    Stream.ofNullable(plan.explanation())
        .flatMap(explanation -> explanation.workers().stream())
        .forEach(
            worker ->
                candidates.replace(
                    new NodeId(worker.node()),
                    new Candidate(worker.observedLoad(), worker.speed())));
    var spread = new FailoverSpread(candidates);
    preparedSuccessors.forEach(
        (route, successor) -> spread.addTask(reports.getTaskLoad(route.task()), successor.node()));
    return spread;
  }

  private boolean isStillPrepared(Route route, Incarnation successor) {
    return Objects.requireNonNull(ownerships.getRecord(route.task())).epoch() == route.epoch()
        && (membership.isFenced(route.owner()) || detector.isAwaitingProbe(route.owner()))
        && canRecoverTasks(successor);
  }

  private @Nullable Incarnation findStandby(Route source) {
    Incarnation standby = standbys.findReadyStandby(source);
    return standby != null && isAvailable(standby) ? standby : null;
  }

  private boolean canRecoverTasks(Incarnation worker) {
    return membership.getStatus(worker) == Member.Status.ACTIVE && isAvailable(worker);
  }

  private boolean isAvailable(Incarnation worker) {
    return sessions.isConnected(worker)
        && mayGetTasks.test(worker.node())
        && !detector.isAwaitingProbe(worker);
  }

  private <T> Comparator<T> compareByFallingLoad(Function<T, TaskId> taskOf) {
    return Comparator.comparingDouble(each -> -reports.getTaskLoad(taskOf.apply(each)));
  }

  private void assignTask(Ownership record, Plan plan, FailoverSpread spread) {
    TaskId task = record.task();
    Incarnation owner = chooseOwner(record, plan.placement().get(task), spread);
    if (owner != null && mayGetTasks.test(owner.node())) {
      tasksBeingAssigned.add(task);
      proposer.propose(
          new Command.AssignTask(task, record.epoch(), owner),
          _ -> tasksBeingAssigned.remove(task));
    }
  }

  private @Nullable Incarnation chooseOwner(
      Ownership record, @Nullable NodeId plannedNode, FailoverSpread spread) {
    Incarnation previous = record.owner();
    if (previous == null) {
      return plannedNode == null ? null : membership.getActiveWorker(plannedNode);
    }
    Incarnation owner = findOwnerOrSuccessor(record);
    if (owner == null) {
      owner = preparedSuccessors.remove(new Route(record.task(), record.epoch(), previous));
    }
    if (owner == null) {
      NodeId preferred = Objects.requireNonNullElse(plannedNode, previous.node());
      owner =
          membership.getActiveWorker(
              spread.chooseWorker(reports.getTaskLoad(record.task()), preferred));
    }
    return owner;
  }

  /**
   * Returns why no task is assigned yet. Without this wait, the first worker of a new or restarted
   * cluster would get all of them.
   */
  Optional<String> findStartupWait(ScalingPolicy policy) {
    if (recoveryState.isPending()) {
      return Optional.of("the metadata is being recovered");
    }
    if (isClusterRunning) {
      return Optional.empty();
    }
    boolean isFirstStart = ownerships.listRoutes().isEmpty();
    int expectedCount = isFirstStart ? policy.minWorkers() : membership.getAllocatedNodes().size();
    long workerCount =
        membership.listRunningWorkers().stream()
            .filter(member -> sessions.isConnected(member.getIncarnation()))
            .count();
    if (workerCount > maxWorkerCount) {
      maxWorkerCount = workerCount;
      restartDeadlineNanos =
          Math.max(restartDeadlineNanos, loop.getNanoTime() + NEXT_JOIN_TIMEOUT.toNanos());
    }
    boolean mayMoreJoin = isFirstStart && expectsFurtherJoins();
    if (mayMoreJoin && workerCount >= expectedCount && workerCount < policy.maxWorkers()) {
      return Optional.of("%d workers have joined, and more may follow".formatted(workerCount));
    }
    boolean isRestartOver =
        workersAtElection.stream().anyMatch(sessions::isConnected)
            || loop.getNanoTime() - restartDeadlineNanos >= 0;
    isClusterRunning = workerCount >= expectedCount || (!isFirstStart && isRestartOver);
    return isClusterRunning
        ? Optional.empty()
        : Optional.of("%d of %d workers have joined".formatted(workerCount, expectedCount));
  }

  /** Returns whether a worker has just joined that is no coordinator, and was not requested. */
  private boolean expectsFurtherJoins() {
    for (Member member : membership.getMembers()) {
      if (expectedNodes.add(member.getNodeId())
          && member.status() == Member.Status.ACTIVE
          && !member.descriptor().isCoordinator()) {
        firstStartDeadlineNanos = loop.getNanoTime() + FIRST_START_JOIN_TIMEOUT.toNanos();
      }
    }
    expectedNodes.addAll(membership.getAllocatedNodes());
    return loop.getNanoTime() - firstStartDeadlineNanos < 0;
  }
}

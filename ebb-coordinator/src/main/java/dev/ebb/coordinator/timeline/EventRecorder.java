package dev.ebb.coordinator.timeline;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.CallDescriptions;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.coordinator.state.ClusterState;
import dev.ebb.planner.Plan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Turns the changes that one leader sees into {@link Event events}. */
public final class EventRecorder {
  /** A failover is shorter than a dashboard's refresh interval, so its cause counts for longer. */
  private static final Duration FAILURE_LIFETIME = Duration.ofMinutes(1);

  /** A follower applies a command within this time of its leader. */
  private static final long MAX_APPLY_DELAY_MS = 5000;

  private final EventLoop loop;
  private final ClusterState state;
  private final Timeline timeline;
  private final Function<Incarnation, Optional<String>> fencingReasons;
  private final Map<NodeId, Member> members = new HashMap<>();
  private final Set<TaskId> stoppedTasks = new HashSet<>();
  private final Set<NodeId> failedNodes = new HashSet<>();

  /**
   * The members from before this leader's start, until one of them connects. If none does, the
   * whole cluster was stopped, and their absence is no failure.
   */
  private final Set<Incarnation> unconfirmedMembers = new HashSet<>();

  private final List<Event> unconfirmedEvents = new ArrayList<>();
  private boolean isRecovering;
  private int version;
  private @Nullable String deployFailure;
  private int plannedWorkerCount;
  private @Nullable String latestFailure;
  private long failureNanos;

  public EventRecorder(
      EventLoop loop,
      ClusterState state,
      Timeline timeline,
      Function<Incarnation, Optional<String>> fencingReasons) {
    this.fencingReasons = fencingReasons;
    this.loop = loop;
    this.state = state;
    this.timeline = timeline;
    state.getMembership().getMembers().forEach(member -> members.put(member.getNodeId(), member));
    version = getVersion();
    deployFailure = state.getDeploymentState().getFailure();
    plannedWorkerCount = state.getMembership().getAllocatedNodes().size();
  }

  public Optional<String> findRecentFailure() {
    return Optional.ofNullable(latestFailure)
        .filter(_ -> loop.getNanoTime() - failureNanos < FAILURE_LIFETIME.toNanos());
  }

  /** {@code observedFailures} precede the election. After a start they are from an old log. */
  public void recordElection(
      NodeId leader,
      @Nullable NodeId previousLeader,
      List<ObservedFailures.Failure> observedFailures) {
    if (previousLeader == null) {
      members.values().forEach(member -> unconfirmedMembers.add(member.getIncarnation()));
    } else {
      observedFailures.forEach(this::adoptFailure);
    }
    timeline.addEvent(
        Event.ELECTION,
        leader
            + " became the leader"
            + (previousLeader == null ? " after its start" : ", following " + previousLeader));
  }

  public void recordLostQuorum(NodeId leader, Duration duration) {
    recordEvent(
        new Event(
            loop.getWallTimeMs(),
            Event.FAILURE,
            "the coordinators had no quorum for about %d s, as far as %s has seen"
                .formatted(duration.toSeconds(), leader)));
  }

  /** Records the end of a failure or of a restart of the whole cluster. Call it periodically. */
  public void recordProgress(
      Predicate<Incarnation> isConnected, BooleanSupplier areAllTasksRunning) {
    if (unconfirmedMembers.stream().anyMatch(isConnected)) {
      unconfirmedMembers.clear();
      unconfirmedEvents.forEach(this::recordEvent);
      unconfirmedEvents.clear();
    }
    if (!unconfirmedEvents.isEmpty() && areAllTasksRunning.getAsBoolean()) {
      unconfirmedEvents.clear();
      unconfirmedMembers.forEach(member -> failedNodes.remove(member.node()));
      timeline.addEvent(Event.RESTART, "the whole cluster was down; all tasks run again");
    }
    if (isRecovering && areAllTasksRunning.getAsBoolean()) {
      isRecovering = false;
      timeline.addEvent(Event.RECOVERY, "all tasks run");
    }
  }

  /**
   * Records the effects of {@code commands}, which have just been applied, and returns the members
   * that they have fenced without a request.
   */
  public List<Incarnation> recordChanges(List<Command> commands, List<Member> changedMembers) {
    var failedMembers = new ArrayList<Incarnation>();
    for (Member member : changedMembers) {
      Member previous = members.put(member.getNodeId(), member);
      if (previous == null) {
        continue;
      }
      Incarnation subject = previous.getIncarnation();
      if (previous.isRunning() && state.getMembership().isFenced(subject)) {
        Optional<String> cause =
            findFailureCause(subject, member, commands, fencingReasons.apply(subject));
        if (cause.isPresent()) {
          failedMembers.add(subject);
          failedNodes.add(subject.node());
          recordMemberEvent(subject, Event.FAILURE, cause.get());
        }
      }
      if (member.status() != Member.Status.FENCED && failedNodes.remove(subject.node())) {
        recordMemberEvent(subject, Event.RECOVERY, "joined again");
      }
    }
    recordDeploy();
    return failedMembers;
  }

  /** Adds a failure of the previous term to the history, unless its leader has stored it. */
  private void adoptFailure(ObservedFailures.Failure failure) {
    Event event = failure.event();
    if (state.getMembership().getActiveWorker(failure.node()) == null) {
      failedNodes.add(failure.node());
    }
    Predicate<Event> isSameFailure =
        stored ->
            stored.kind().equals(Event.FAILURE)
                && stored.description().startsWith(failure.node() + " ");
    loop.whenComplete(
        timeline.readHistory(
            event.timeMs() - MAX_APPLY_DELAY_MS, event.timeMs() + MAX_APPLY_DELAY_MS),
        history -> {
          if (history.events().stream().noneMatch(isSameFailure)) {
            timeline.addEvent(event);
          }
        },
        _ -> timeline.addEvent(event));
  }

  private void recordDeploy() {
    if (version != getVersion()) {
      version = getVersion();
      timeline.addEvent(Event.DEPLOY, "version " + version + " was deployed");
    }
    String failure = state.getDeploymentState().getFailure();
    if (failure != null && !failure.equals(deployFailure)) {
      timeline.addEvent(Event.DEPLOY, failure);
    }
    deployFailure = failure;
  }

  public void recordTask(TaskReport report) {
    if (report.phase() == TaskReport.Phase.RUNNING) {
      stoppedTasks.remove(report.task());
    } else if (report.phase() == TaskReport.Phase.STOPPED && stoppedTasks.add(report.task())) {
      String description =
          report.task()
              + " stopped: "
              + CallDescriptions.redactUserData(report.detail()).lines().findFirst().orElse("");
      recordEvent(new Event(loop.getWallTimeMs(), Event.FAILURE, description));
    }
  }

  public void recordPlan(Plan plan) {
    if (plan.workerCount() != plannedWorkerCount) {
      timeline.addEvent(
          Event.SCALING,
          "from %d to %d workers: %s"
              .formatted(plannedWorkerCount, plan.workerCount(), plan.reason()));
      plannedWorkerCount = plan.workerCount();
    }
  }

  private void recordMemberEvent(Incarnation subject, String kind, String change) {
    var event = new Event(loop.getWallTimeMs(), kind, subject.node() + " " + change);
    if (unconfirmedMembers.contains(subject)) {
      unconfirmedEvents.add(event);
    } else {
      recordEvent(event);
    }
  }

  private void recordEvent(Event event) {
    if (event.kind().equals(Event.FAILURE)) {
      latestFailure = event.description();
      failureNanos = loop.getNanoTime();
      isRecovering = true;
    }
    timeline.addEvent(event.kind(), event.description());
  }

  /** Returns nothing if {@code fenced} has left on request. */
  static Optional<String> findFailureCause(
      Incarnation fenced, Member current, List<Command> commands, Optional<String> fencingReason) {
    for (Command command : commands) {
      if (command.equals(new Command.ReleaseWorker(fenced.node()))
          || command.equals(new Command.DrainMember(fenced, /* isStopping= */ true))) {
        return Optional.empty();
      }
      if (command instanceof Command.RecordCrash crash && crash.owner().equals(fenced)) {
        return Optional.of(
            "crashed in " + crash.task() + ": " + CallDescriptions.redactUserData(crash.error()));
      }
    }
    return Optional.of(
        current.getIncarnation().equals(fenced)
            ? "was fenced" + fencingReason.map(": "::concat).orElse("")
            : "restarted without a drain");
  }

  private int getVersion() {
    return Objects.requireNonNull(state.getDeployment()).getVersion();
  }
}

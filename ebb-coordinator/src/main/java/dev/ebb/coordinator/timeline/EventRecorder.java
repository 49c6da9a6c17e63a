package dev.ebb.coordinator.timeline;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.coordinator.state.ClusterState;
import dev.ebb.planner.Plan;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns the changes that one leader sees into {@link Event events}. */
public final class EventRecorder {
  /** A failover is shorter than a dashboard's refresh interval, so its cause counts for longer. */
  private static final Duration FAILURE_LIFETIME = Duration.ofMinutes(1);

  private final EventLoop loop;
  private final ClusterState state;
  private final Timeline timeline;
  private final Function<Incarnation, Optional<String>> fencingReasons;
  private final Map<NodeId, Member> members = new HashMap<>();
  private final Set<TaskId> stoppedTasks = new HashSet<>();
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

  public void recordElection(NodeId leader, @Nullable NodeId previousLeader) {
    timeline.addEvent(
        Event.ELECTION,
        leader
            + " became the leader"
            + (previousLeader == null ? " after its start" : ", following " + previousLeader));
  }

  /** Records the effects of {@code commands}, which have just been applied. */
  public void recordChanges(List<Command> commands, List<Member> changedMembers) {
    for (Member member : changedMembers) {
      Member previous = members.put(member.getNodeId(), member);
      if (previous != null
          && previous.isRunning()
          && state.getMembership().isFenced(previous.getIncarnation())) {
        findFailureCause(previous.getIncarnation(), member, commands)
            .ifPresent(cause -> recordFailure(member.getNodeId() + " " + cause));
      }
    }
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
      recordFailure(report.task() + " stopped: " + report.detail().lines().findFirst().orElse(""));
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

  private void recordFailure(String description) {
    latestFailure = description;
    failureNanos = loop.getNanoTime();
    timeline.addEvent(Event.FAILURE, description);
  }

  /** Returns nothing if {@code fenced} has left on request. */
  private Optional<String> findFailureCause(
      Incarnation fenced, Member current, List<Command> commands) {
    for (Command command : commands) {
      if (command.equals(new Command.ReleaseWorker(fenced.node()))
          || command.equals(new Command.DrainMember(fenced, /* isStopping= */ true))) {
        return Optional.empty();
      }
      if (command instanceof Command.RecordCrash crash && crash.owner().equals(fenced)) {
        return Optional.of("crashed in " + crash.task() + ": " + crash.error());
      }
    }
    return Optional.of(
        current.getIncarnation().equals(fenced)
            ? "was fenced" + fencingReasons.apply(fenced).map(": "::concat).orElse("")
            : "restarted without a drain");
  }

  private int getVersion() {
    return Objects.requireNonNull(state.getDeployment()).getVersion();
  }
}

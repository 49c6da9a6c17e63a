package dev.ebb.coordinator;

import dev.ebb.api.compat.Revision;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.Outcome;
import dev.ebb.cluster.catalog.CatalogChange;
import dev.ebb.cluster.catalog.ConnectorChange;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.control.TaskReport;
import dev.ebb.cluster.control.TaskReport.Phase;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.LogMetadata;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.Ownership;
import dev.ebb.cluster.metadata.RecoveryOverride;
import dev.ebb.coordinator.state.ClusterState;
import dev.ebb.coordinator.state.Membership;
import dev.ebb.log.recovery.LogMaintenance;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks an operator's requests against what the leader knows, and commits them. */
final class OperatorService implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(OperatorService.class);

  private final ClusterState state;
  private final Proposer proposer;
  private final Reports reports;
  private final LogMaintenance logMaintenance;
  private final Supplier<Set<NodeId>> coordinators;
  private final CoordinatorConfig config;
  private final Queue<CompletableFuture<Void>> uncommitted = new ArrayDeque<>();

  OperatorService(
      ClusterState state,
      Proposer proposer,
      Reports reports,
      LogMaintenance logMaintenance,
      Supplier<Set<NodeId>> coordinators,
      CoordinatorConfig config) {
    this.state = state;
    this.proposer = proposer;
    this.reports = reports;
    this.logMaintenance = logMaintenance;
    this.coordinators = coordinators;
    this.config = config;
  }

  /** Completes {@code result} when the request is stored, or fails it. */
  void submit(OperatorRequest request, CompletableFuture<Void> result) {
    Command command;
    try {
      command = createCommand(request);
    } catch (IllegalArgumentException refusal) {
      result.completeExceptionally(refusal);
      return;
    }
    LOG.info("The operator requests {}", command);
    uncommitted.add(result);
    proposer.propose(
        command,
        outcome -> {
          if (outcome instanceof Outcome.Rejected(String reason)) {
            uncommitted.remove().completeExceptionally(new IllegalArgumentException(reason));
            return;
          }
          // Only now, so that no task replays the shortened log without its waiver.
          if (command instanceof Command.AcceptLoss(Incarnation writer)) {
            logMaintenance.acceptLoss(writer);
          }
          uncommitted.remove().complete(null);
        });
  }

  @Override
  public void close() {
    uncommitted.forEach(result -> result.completeExceptionally(new NotLeaderException(null)));
    uncommitted.clear();
  }

  private Command createCommand(OperatorRequest request) {
    return switch (request) {
      case OperatorRequest.Scale(Integer workerCount) -> createScale(workerCount);
      case OperatorRequest.ResumeTask(String task, RecoveryOverride waiver) ->
          createResume(task, waiver);
      case OperatorRequest.SkipRecord(String task) -> createSkip(task);
      case OperatorRequest.AcceptLoss(String log) -> createAcceptLoss(log);
      case OperatorRequest.Drain(NodeId node, boolean isCancelled) ->
          createDrain(node, isCancelled);
      case OperatorRequest.Deploy(Deployment deployment, boolean mayChangeKeys) ->
          new Command.ProposeDeployment(deployment, mayChangeKeys);
      case OperatorRequest.ChangeConnector(String name, ConnectorChange change) ->
          createConnectorChange(name, change);
      case OperatorRequest.RaiseFeatureLevel(int level) -> createRaise(level);
      case OperatorRequest.ConfigureTopic(var change) -> new Command.ChangeCatalog(change);
    };
  }

  /** The members' levels do not cover a leader that has not joined yet. */
  private Command createRaise(int level) {
    int maxLevel = Revision.LATEST.getNumber();
    if (level > maxLevel) {
      throw new IllegalArgumentException(
          "the leader's release supports feature levels up to " + maxLevel + ", and not " + level);
    }
    Optional<String> refusal = state.getMembership().findLevelRefusal(level, coordinators.get());
    if (level > state.getFeatureLevel() && refusal.isPresent()) {
      throw new IllegalArgumentException(refusal.get());
    }
    return new Command.RaiseFeatureLevel(level);
  }

  private Command createConnectorChange(String name, ConnectorChange change) {
    Deployment deployment = state.getDeployment();
    if (change instanceof ConnectorChange.Rewind rewind
        && !rewind.allowsDuplicates()
        && deployment != null) {
      state.getCatalog().listConnectors().stream()
          .filter(connector -> connector.getName().equals(name))
          .forEach(
              connector ->
                  RewindCheck.checkRewind(deployment.layout(), connector.definition().topic()));
    }
    return new Command.ChangeCatalog(new CatalogChange.ChangeConnector(name, change));
  }

  private Command createScale(@Nullable Integer workerCount) {
    // Workers beyond the number of tasks would have nothing to do.
    int limit = Math.max(config.maxWorkers(), state.getOwnerships().getRecords().size());
    if (workerCount != null && (workerCount < 1 || workerCount > limit)) {
      throw new IllegalArgumentException(
          "the worker count must be from 1 to " + limit + ", but is " + workerCount);
    }
    int minCount = state.getMembership().getMinWorkerCount();
    if (workerCount != null && workerCount < minCount) {
      throw new IllegalArgumentException(
          ("the worker count must be at least %d, but is %d: a coordinator's worker is never"
                  + " released, and a log needs two nodes. To need fewer, restart coordinators with"
                  + " --roles coordinator")
              .formatted(minCount, workerCount));
    }
    return new Command.SetWorkerCount(workerCount);
  }

  private Command createDrain(NodeId node, boolean isCancelled) {
    Membership membership = state.getMembership();
    Member member = membership.getMember(node);
    if (member == null) {
      throw new IllegalArgumentException(node + " is not a member");
    }
    if (isCancelled) {
      if (!membership.isCordoned(node)) {
        throw new IllegalArgumentException("no drain of " + node + " was requested");
      }
      return new Command.CancelDrain(member.getIncarnation());
    }
    Optional<String> refusal = membership.findDrainRefusal(member.getIncarnation());
    if (refusal.isPresent()) {
      throw new IllegalArgumentException("cannot drain " + node + ": " + refusal.get());
    }
    return new Command.DrainMember(member.getIncarnation(), false);
  }

  private Ownership getRecord(String taskName) {
    return state.getOwnerships().getRecords().stream()
        .filter(candidate -> candidate.task().toString().equals(taskName))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("no task is named '" + taskName + "'"));
  }

  private Command createSkip(String taskName) {
    Ownership record = getRecord(taskName);
    if (!record.faults().isCrashLimitReached() || record.faults().failedRecord() == null) {
      throw new IllegalArgumentException("no record has stopped " + taskName);
    }
    return new Command.SkipRecord(record.task());
  }

  private Command createResume(String taskName, RecoveryOverride waiver) {
    Ownership record = getRecord(taskName);
    Phase phase = findPhase(record);
    if (phase != Phase.STOPPED && !(phase == Phase.RECOVERING && waiver == RecoveryOverride.LOSS)) {
      throw new IllegalArgumentException(taskName + " is not stopped");
    }
    if (waiver == RecoveryOverride.NONE && !record.faults().isCrashLimitReached()) {
      throw new IllegalArgumentException(
          taskName + " resumes only if its divergence or loss is accepted");
    }
    return new Command.ResumeTask(record.task(), waiver);
  }

  private Command createAcceptLoss(String logName) {
    LogMetadata log =
        state.listLogs().stream()
            .filter(candidate -> candidate.writer().toString().equals(logName))
            .findFirst()
            .orElseThrow(() -> new IllegalArgumentException("no log is named '" + logName + "'"));
    boolean isAwaitingSeal = !log.isSealed() && state.getMembership().isFenced(log.writer());
    boolean isAwaitingRead =
        state.getOwnerships().listReplayingTasks(log.writer()).stream()
            .map(this::findPhase)
            .anyMatch(phase -> phase == Phase.RECOVERING || phase == Phase.STOPPED);
    if (!isAwaitingSeal && !isAwaitingRead) {
      throw new IllegalArgumentException("nothing waits for the log of " + logName);
    }
    return new Command.AcceptLoss(log.writer());
  }

  private @Nullable Phase findPhase(Ownership record) {
    TaskReport report =
        record.owner() == null
            ? null
            : reports.getTaskReport(new Route(record.task(), record.epoch(), record.owner()));
    return report == null ? null : report.phase();
  }
}

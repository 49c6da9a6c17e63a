package dev.ebb.coordinator.state;

import static dev.ebb.coordinator.state.Outcomes.ACCEPTED;
import static dev.ebb.coordinator.state.Outcomes.reject;

import dev.ebb.api.compat.FeatureLevel;
import dev.ebb.api.compat.Revision;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.Outcome;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.catalog.Catalog;
import dev.ebb.cluster.catalog.CatalogChange;
import dev.ebb.cluster.catalog.Connector;
import dev.ebb.cluster.catalog.ConnectorChange;
import dev.ebb.cluster.catalog.Renumbering;
import dev.ebb.cluster.control.Route;
import dev.ebb.cluster.io.VersionedCodec;
import dev.ebb.cluster.metadata.Candidate;
import dev.ebb.cluster.metadata.ClusterSeed;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.Command.RecordUsage;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.HistoryPosition;
import dev.ebb.cluster.metadata.LogCommand;
import dev.ebb.cluster.metadata.LogMetadata;
import dev.ebb.cluster.metadata.LogRange;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.Ownership;
import dev.ebb.cluster.metadata.RecoveryStep;
import dev.ebb.cluster.metadata.Segment;
import dev.ebb.log.LogDirectory;
import dev.ebb.planner.RateHistory;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cluster's metadata. The same commands in the same order give the same state. */
public final class ClusterState {
  private static final VersionedCodec<Snapshot> SNAPSHOT_CODEC =
      new VersionedCodec<>("coordinator snapshot", 10, Snapshot.class);

  private static final String RECOVERY_REASON = "the metadata is being recovered";

  private final Membership membership;
  private final LogDirectory logs;
  private final OwnershipTable ownerships;
  private final TermHistory terms;
  private final Catalog catalog;
  private final DeploymentState deployments;
  private final RecoveryState recovery;
  private long version;
  private String clusterId;
  private @Nullable Integer fixedWorkerCount;
  private RecordUsage usage;
  private RateHistory rateHistory;
  private Command.RecordCosts costs;
  private RetentionClock retentionClock;

  /** It is 0 until the first leader sets it. */
  private int featureLevel;

  /** The latest value of each member, route and ownership record that has changed. */
  public record Changes(List<Member> members, List<Route> routes, List<Ownership> records) {
    /** Returns whether no member and no route has changed. */
    public boolean isEmpty() {
      return members.isEmpty() && routes.isEmpty();
    }
  }

  record Snapshot(
      long version,
      List<TermHistory.Term> terms,
      String clusterId,
      DeploymentState.Snapshot deployments,
      Membership.Snapshot membership,
      List<LogMetadata> logs,
      OwnershipTable.Snapshot ownerships,
      Catalog.Snapshot catalog,
      @Nullable Integer fixedWorkerCount,
      RecordUsage usage,
      RateHistory rateHistory,
      Command.RecordCosts costs,
      RetentionClock retentionClock,
      Renumbering renumbering,
      @Nullable RecoveryProgress recovery,
      List<RecoveryStep.AddSnapshotPart> snapshotParts,
      int featureLevel,
      List<Incarnation> deletedLogWriters) {}

  /** Creates the state of a new cluster. */
  public ClusterState() {
    this(
        new Snapshot(
            0,
            List.of(),
            "",
            DeploymentState.Snapshot.EMPTY,
            Membership.Snapshot.EMPTY,
            List.of(),
            OwnershipTable.Snapshot.EMPTY,
            Catalog.Snapshot.EMPTY,
            null,
            new RecordUsage(0, 0),
            RateHistory.EMPTY,
            new Command.RecordCosts(Map.of()),
            RetentionClock.EMPTY,
            Renumbering.NONE,
            null,
            List.of(),
            0,
            List.of()));
  }

  private ClusterState(Snapshot snapshot) {
    version = snapshot.version();
    terms = new TermHistory(snapshot.terms());
    clusterId = snapshot.clusterId();
    membership = new Membership(snapshot.membership());
    logs = new LogDirectory(snapshot.logs(), snapshot.deletedLogWriters());
    ownerships = new OwnershipTable(snapshot.ownerships(), membership, logs);
    catalog = new Catalog(snapshot.catalog(), snapshot.renumbering());
    deployments = new DeploymentState(snapshot.deployments(), membership, ownerships);
    recovery =
        new RecoveryState(
            snapshot.recovery(),
            snapshot.snapshotParts(),
            membership,
            logs,
            ownerships,
            deployments);
    fixedWorkerCount = snapshot.fixedWorkerCount();
    usage = snapshot.usage();
    rateHistory = snapshot.rateHistory();
    costs = snapshot.costs();
    retentionClock = snapshot.retentionClock();
    featureLevel = snapshot.featureLevel();
  }

  /** Restores the result of {@link #createSnapshot}. */
  public static ClusterState fromSnapshot(byte[] snapshot) {
    return new ClusterState(SNAPSHOT_CODEC.fromByteArray(snapshot));
  }

  /**
   * Returns the commands that give a new Raft log the state of a migrated cluster, at the highest
   * feature level.
   *
   * @param connectors with the settings that {@code snapshot} omits
   */
  public static List<Command> createImportCommands(byte[] snapshot, List<Connector> connectors) {
    ClusterState state = fromSnapshot(snapshot);
    state.featureLevel = Revision.LATEST.getNumber();
    for (Connector connector : connectors) {
      if (connector.isRunning()
          && state.catalog.listConnectors().contains(connector.withoutSettings())) {
        var restore = new ConnectorChange.Restore(connector);
        var change = new CatalogChange.ChangeConnector(connector.getName(), restore);
        state.catalog.apply(state.clusterId, change);
      }
    }
    List<RecoveryStep> parts = RecoveryStep.splitSnapshot(state.createSnapshot());
    return Stream.concat(parts.stream(), Stream.of(new RecoveryStep.ImportSnapshot(parts.size())))
        .<Command>map(Command.Recover::new)
        .toList();
  }

  public byte[] createSnapshot() {
    return encodeSnapshot(catalog.createSnapshot());
  }

  /** Like {@link #createSnapshot}, for a copy outside the coordinators' disks. */
  public byte[] createSnapshotWithoutCredentials() {
    return encodeSnapshot(catalog.createSnapshot().withoutCredentials());
  }

  private byte[] encodeSnapshot(Catalog.Snapshot catalogSnapshot) {
    return SNAPSHOT_CODEC.toByteArray(
        new Snapshot(
            version,
            terms.createSnapshot(),
            clusterId,
            deployments.createSnapshot(),
            membership.createSnapshot(),
            listLogs(),
            ownerships.createSnapshot(),
            catalogSnapshot,
            fixedWorkerCount,
            usage,
            rateHistory,
            costs,
            retentionClock,
            catalog.getRenumbering(),
            recovery.getProgress(),
            recovery.getSnapshotParts(),
            featureLevel,
            logs.getDeletedWriters()));
  }

  public Outcome apply(Command command) {
    version++;
    Outcome outcome = execute(command);
    membership.drainFencedIncarnations().forEach(ownerships::truncateLog);
    deployments.activateIfLoaded();
    return outcome;
  }

  private Outcome execute(Command command) {
    return switch (command) {
      case Command.BeginTerm(long termId) -> {
        terms.beginTerm(termId, version);
        yield ACCEPTED;
      }
      case Command.Deploy deploy -> deploy(deploy.clusterId(), deploy.deployment(), false);
      case Command.Restore restore -> deploy(restore.clusterId(), restore.deployment(), true);
      case Command.ProposeDeployment(Deployment proposed, boolean mayChangeKeys) ->
          recovery.isPending()
              ? reject(RECOVERY_REASON)
              : deployments.proposeCandidate(new Candidate(version, proposed, mayChangeKeys));

      case Command.RecordLoad load -> deployments.recordLoad(load);
      case Command.Join join -> join(join);
      case Command.SetStatus change -> membership.setStatus(change.member(), change.status());
      case Command.DrainMember drain -> drainMember(drain.member(), drain.isStopping());
      case Command.CancelDrain cancel -> membership.uncordon(cancel.member());
      case Command.ChangeLog change -> changeLog(change.change());
      case Command.ChangeCatalog change -> catalog.apply(clusterId, change.change());
      case Command.AssignTask assign -> ownerships.assign(assign);
      case Command.TransferTask transfer -> ownerships.transfer(transfer);
      case Command.RetainTask retain -> ownerships.retain(retain);
      case Command.CommitCheckpoint commit -> commitCheckpoint(commit);
      case Command.CommitCheckpoints(var commits) -> commitCheckpoints(commits);
      case Command.AdvanceOpenRanges advance -> ownerships.advanceOpenRanges(advance);
      case Command.AllocateWorker allocate -> membership.allocate(allocate.node());
      case Command.ReleaseWorker release -> releaseWorker(release.node());
      case Command.SetWorkerCount change -> setWorkerCount(change.workerCount());
      case Command.RecordCrash crash -> ownerships.recordCrash(crash);
      case Command.RecordFailedCall call -> ownerships.recordFailedCall(call);
      case Command.SkipRecord skip -> ownerships.skipRecord(skip.task());
      case Command.ResumeTask resume -> ownerships.resume(resume);
      case Command.AcceptLoss accept -> {
        recovery.acceptLoss(accept.writer());
        yield ownerships.acceptLoss(accept.writer());
      }
      case Command.Recover(RecoveryStep step) -> {
        recovery.applyStep(step);
        if (step instanceof RecoveryStep.Finish(int level)) {
          featureLevel = Math.max(featureLevel, level);
        }
        yield ACCEPTED;
      }
      case Command.RaiseFeatureLevel(int level) -> raiseFeatureLevel(level);
      case Command.RecordUpload(int lastGeneration) -> {
        membership.recordUpload(lastGeneration);
        yield ACCEPTED;
      }
      case RecordUsage totals -> recordUsage(totals);
      case Command.RecordRate sample -> recordRate(sample);
      case Command.RecordClock(long uptimeMs, long offsetMs) -> {
        retentionClock = retentionClock.addSample(uptimeMs, offsetMs);
        yield ACCEPTED;
      }
      case Command.RecordCosts fitted -> {
        costs = fitted;
        yield ACCEPTED;
      }
    };
  }

  /** Returns what changed since the previous call. */
  public Changes drainChanges() {
    return new Changes(
        membership.drainChanges(), ownerships.drainChanges(), ownerships.drainChangedRecords());
  }

  public HistoryPosition getPosition() {
    return new HistoryPosition(clusterId, terms.getCurrentTermId(), version);
  }

  /** Returns whether this state is at {@code position}, or has passed through it. */
  public boolean containsPosition(HistoryPosition position) {
    return position.clusterId().equals(clusterId) && terms.contains(position, version);
  }

  /** Returns an empty string until the cluster has a deployment. */
  public String getClusterId() {
    return clusterId;
  }

  public @Nullable Deployment getDeployment() {
    return deployments.getCurrent();
  }

  public DeploymentState getDeploymentState() {
    return deployments;
  }

  public RecoveryState getRecovery() {
    return recovery;
  }

  public Membership getMembership() {
    return membership;
  }

  public Catalog getCatalog() {
    return catalog;
  }

  public OwnershipTable getOwnerships() {
    return ownerships;
  }

  public @Nullable LogMetadata getLog(Incarnation writer) {
    return logs.getLog(writer).orElse(null);
  }

  public List<Incarnation> listDeletedLogWriters() {
    return logs.getDeletedWriters();
  }

  public List<LogMetadata> listLogs() {
    return logs.getLogs();
  }

  /** Returns the operator's worker count, or null if the planner chooses it. */
  public @Nullable Integer getFixedWorkerCount() {
    return fixedWorkerCount;
  }

  public int getFeatureLevel() {
    return Math.max(featureLevel, FeatureLevel.FIRST.getNumber());
  }

  public RateHistory getRateHistory() {
    return rateHistory;
  }

  /** Returns the costs that the planner has fitted, by the name of their term. */
  public Map<String, Double> getUnitCosts() {
    return costs.unitCosts();
  }

  public RetentionClock getRetentionClock() {
    return retentionClock;
  }

  public RecordUsage getUsage() {
    return usage;
  }

  /** Returns why {@code node} cannot be released yet, or nothing if it can. */
  public Optional<String> findReleaseBlocker(NodeId node) {
    if (recovery.isPending()) {
      return Optional.of(RECOVERY_REASON);
    }
    Member member = membership.getMember(node);
    if (member == null) {
      return Optional.empty();
    }
    if (member.status() == Member.Status.ACTIVE) {
      return Optional.of(node + " is active");
    }
    // A running node stays until its own log is obsolete. A task that has failed since it left may
    // never checkpoint, so for that one it suffices that the needed part is on other nodes.
    Incarnation runningWriter =
        member.status() == Member.Status.FENCED ? null : member.getIncarnation();
    if (runningWriter != null
        && ownerships.isLogNeeded(runningWriter)
        && !(ownerships.haveAllSuccessorsFailed(runningWriter) && isLogEvacuated(runningWriter))) {
      return Optional.of(node + " has tasks, or tasks that left it have not checkpointed yet");
    }
    return logs.getLogs().stream()
        .filter(log -> !log.writer().equals(runningWriter) && hasReplicaOn(log, node))
        .findFirst()
        .map(log -> node + " has replicas of the log of " + log.writer());
  }

  void beginRecovery(RecoveryStep.InstallSnapshot install, boolean hadOldRaftLog) {
    // The gap belongs to a new term, so that this history contains no lost position.
    terms.beginTerm(install.termId(), version + 1);
    recovery.beginRecovery(
        version,
        install.timeMs(),
        new RecoveryProgress.Origin(
            membership.getMembers().stream().map(Member::descriptor).toList(), hadOldRaftLog));
    version = recovery.getFirstVersion();
  }

  /** Returns whether {@code writer} has no task, and only other nodes store its needed entries. */
  private boolean isLogEvacuated(Incarnation writer) {
    LogMetadata log = logs.getLog(writer).orElseThrow();
    List<LogRange> ranges = ownerships.listNeededRanges(writer);
    return ranges.stream().allMatch(range -> log.isClosedBefore(range.endIndex()))
        && log.segments().stream()
            .filter(
                segment -> {
                  Segment.Extent extent = segment.extent();
                  return extent != null && ranges.stream().anyMatch(extent::overlaps);
                })
            .flatMap(segment -> segment.replicas().stream())
            .noneMatch(replica -> replica.node().equals(writer.node()));
  }

  private static boolean hasReplicaOn(LogMetadata log, NodeId node) {
    return log.segments().stream()
        .flatMap(segment -> segment.replicas().stream())
        .anyMatch(replica -> replica.node().equals(node));
  }

  private Outcome deploy(String proposedId, Deployment proposed, boolean isRestored) {
    Deployment deployment = deployments.getCurrent();
    if (deployment == null) {
      clusterId = proposedId;
      deployments.setFirstDeployment(proposed);
      for (TaskId task : proposed.listTasks()) {
        ownerships.createTask(task, isRestored ? ClusterSeed.getCheckpointName(task) : null);
      }
    }
    return deployment == null || deployment.equals(proposed)
        ? ACCEPTED
        : reject("the cluster already has a deployment, of " + deployment.pipelineName());
  }

  private Outcome commitCheckpoints(List<Command.CommitCheckpoint> commits) {
    Outcome result = ACCEPTED;
    for (Command.CommitCheckpoint commit : commits) {
      Outcome outcome = commitCheckpoint(commit);
      result = outcome.isAccepted() ? result : outcome;
    }
    return result;
  }

  private Outcome commitCheckpoint(Command.CommitCheckpoint commit) {
    Outcome outcome = ownerships.commitCheckpoint(commit);
    if (outcome.isAccepted()) {
      deployments.recordCheckpoint(commit.task(), commit.version());
    }
    return outcome;
  }

  private Outcome join(Command.Join join) {
    Incarnation incarnation = join.descriptor().incarnation();
    boolean hasLog = logs.getLog(incarnation).isPresent();
    if (hasLog && membership.isFenced(incarnation)) {
      return reject(incarnation + " is fenced");
    }
    if (join.descriptor().maxFeatureLevel() < featureLevel) {
      return reject(incarnation.node() + " does not support feature level " + featureLevel);
    }
    Outcome outcome = membership.join(join);
    if (outcome.isAccepted() && join.descriptor().isWorker() && !hasLog) {
      logs.createLog(incarnation);
    }
    return outcome;
  }

  private Outcome changeLog(LogCommand change) {
    if (change instanceof LogCommand.ConfirmDeletion && recovery.isPending()) {
      return reject(RECOVERY_REASON);
    }
    Outcome outcome = logs.apply(change, membership::isFenced);
    ownerships.truncateLog(change.writer());
    return outcome;
  }

  private Outcome drainMember(Incarnation member, boolean isStopping) {
    Outcome outcome = membership.cordon(member);
    return isStopping && findReleaseBlocker(member.node()).isEmpty()
        ? membership.setStatus(member, Member.Status.FENCED)
        : outcome;
  }

  private Outcome releaseWorker(NodeId node) {
    Optional<String> blocker = findReleaseBlocker(node);
    if (blocker.isPresent()) {
      return reject(blocker.get());
    }
    membership.release(node);
    return ACCEPTED;
  }

  private Outcome raiseFeatureLevel(int level) {
    if (level < getFeatureLevel()) {
      return reject("the feature level is " + getFeatureLevel() + ", and cannot be lowered");
    }
    if (level == getFeatureLevel()) {
      featureLevel = level;
      return ACCEPTED;
    }
    // The Raft configuration is no part of this state, so the leader checks absent coordinators.
    Optional<String> refusal = membership.findLevelRefusal(level, Set.of());
    if (refusal.isPresent()) {
      return reject(refusal.get());
    }
    FeatureLevel.adopt(level);
    featureLevel = level;
    return ACCEPTED;
  }

  private Outcome setWorkerCount(@Nullable Integer workerCount) {
    if (workerCount != null && workerCount < 1) {
      return reject("workerCount must be positive, but is " + workerCount);
    }
    fixedWorkerCount = workerCount;
    return ACCEPTED;
  }

  private Outcome recordRate(Command.RecordRate sample) {
    rateHistory = rateHistory.addRate(sample.timeMs(), sample.recordsPerSecond());
    return ACCEPTED;
  }

  private Outcome recordUsage(RecordUsage totals) {
    usage =
        new RecordUsage(
            Math.max(usage.workerMillis(), totals.workerMillis()),
            Math.max(usage.maxMigrationPauseMs(), totals.maxMigrationPauseMs()));
    return ACCEPTED;
  }
}

package dev.ebb.cluster.metadata;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.catalog.CatalogChange;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A change to the cluster's metadata. Callers retry when the outcome is unknown, so a command that
 * has just taken effect is accepted again without a second effect.
 */
public sealed interface Command {
  /**
   * Is a leader's first command, and names its part of the history: see {@link HistoryPosition}.
   */
  record BeginTerm(long termId) implements Command {}

  /** Sets the id and the pipeline of a new cluster. Rejected if it has another pipeline. */
  record Deploy(String clusterId, Deployment deployment) implements Command {}

  /** Sets the {@link Candidate}. Rejected unless {@code deployment} is the next version. */
  record ProposeDeployment(Deployment deployment, boolean mayChangeKeys) implements Command {
    /** Omits the parameters, which may be secrets. */
    @Override
    public String toString() {
      return "ProposeDeployment[version=" + deployment.getVersion() + "]";
    }
  }

  /**
   * Reports that a worker has loaded a {@link Candidate}, or drops that if there is an {@code
   * error}.
   */
  record RecordLoad(long candidateId, Incarnation worker, @Nullable String error)
      implements Command {}

  /** Like {@link Deploy}, with each task at its {@link ClusterSeed#getCheckpointName}. */
  record Restore(String clusterId, Deployment deployment) implements Command {}

  /**
   * Admits a new incarnation, and fences the node's previous one.
   *
   * @param previousGeneration the node's present generation, or 0; a delayed copy of an earlier
   *     join thus fails
   */
  record Join(NodeDescriptor descriptor, int previousGeneration, boolean isStandby)
      implements Command {}

  /** Changes the status of a member that is not fenced. */
  record SetStatus(Incarnation member, Member.Status status) implements Command {}

  /**
   * Drains a member whatever the plan says, until it joins again. Rejected if too few other nodes
   * are active to take over.
   *
   * @param isStopping whether to fence the member if nothing depends on it any more
   */
  record DrainMember(Incarnation member, boolean isStopping) implements Command {}

  /** Undoes {@link DrainMember}. */
  record CancelDrain(Incarnation member) implements Command {}

  /** Changes the metadata of a log. */
  record ChangeLog(LogCommand change) implements Command {}

  /** Changes a consumer group, or the settings of a topic. */
  record ChangeCatalog(CatalogChange change) implements Command {}

  /** Gives a task to {@code owner}, if it has no owner or its owner's log is sealed. */
  record AssignTask(TaskId task, int expectedEpoch, Incarnation owner) implements Command {}

  /**
   * Completes a migration: closes the source's range at {@code sourceEndIndex}, and opens the
   * target's at {@code targetStartIndex}. Rejected if {@code target} is fenced.
   */
  record TransferTask(
      TaskId task,
      int expectedEpoch,
      Incarnation target,
      long sourceEndIndex,
      long targetStartIndex)
      implements Command {}

  /** Abandons a migration: advances the epoch under the same owner, so that the transfer fails. */
  record RetainTask(TaskId task, int expectedEpoch, Incarnation owner) implements Command {}

  /**
   * Replaces a task's checkpoint, and its ranges by the owner's log from {@code startIndex}. An
   * idle task commits the same checkpoint again, to let the log be truncated.
   *
   * @param version the earliest version of the pipeline that a replay from there can need
   * @param keepsFaults whether the record that stopped the task is still ahead of the checkpoint
   */
  record CommitCheckpoint(
      TaskId task,
      int expectedEpoch,
      Incarnation owner,
      @Nullable String parent,
      @Nullable String checkpoint,
      long startIndex,
      int version,
      boolean keepsFaults)
      implements Command {
    /** Creates the commit of a task that has no record to skip, and is not stopped. */
    public CommitCheckpoint(
        TaskId task,
        int expectedEpoch,
        Incarnation owner,
        @Nullable String parent,
        @Nullable String checkpoint,
        long startIndex,
        int version) {
      this(task, expectedEpoch, owner, parent, checkpoint, startIndex, version, false);
    }

    public CommitCheckpoint withCheckpoint(String name) {
      return new CommitCheckpoint(
          task, expectedEpoch, owner, parent, name, startIndex, version, keepsFaults);
    }
  }

  /** Counts {@code node} as a worker that is paid for, before it is asked to start. */
  record AllocateWorker(NodeId node) implements Command {}

  /**
   * Ends an allocation and fences the node, which can rejoin only as a standby. Rejected while the
   * node is active, or has a task or log entries that are needed.
   */
  record ReleaseWorker(NodeId node) implements Command {}

  /** Fixes the number of workers, or leaves it to the planner if {@code workerCount} is null. */
  record SetWorkerCount(@Nullable Integer workerCount) implements Command {}

  /** Stores the leader's totals, so that they survive an election. */
  record RecordUsage(long workerMillis, int maxMigrationPauseMs) implements Command {}

  /** Adds the ingress rate at {@code timeMs} to the history that the planner finds a pattern in. */
  record RecordRate(long timeMs, double recordsPerSecond) implements Command {}

  /**
   * Fences {@code owner}, which caught a JVM error while it ran {@code task}, and counts the crash.
   */
  record RecordCrash(TaskId task, Incarnation owner, String error) implements Command {}

  /** Clears a task's crashes, and grants {@code waiver} until its next checkpoint. */
  record ResumeTask(TaskId task, RecoveryOverride waiver) implements Command {}

  /**
   * Grants {@link RecoveryOverride#LOSS} to each task whose recovery would read {@code writer}'s
   * log.
   */
  record AcceptLoss(Incarnation writer) implements Command {}

  /**
   * Like {@link RecordCrash}, for a failure within a call of user code. It also counts if {@code
   * owner} is fenced already, since a full heap or an endless call may have silenced it.
   *
   * @param recordsToSkip the skips that {@code owner} had not completed for the task
   */
  record RecordFailedCall(
      TaskId task,
      Incarnation owner,
      String error,
      FailedRecord record,
      Action action,
      List<FailedRecord> recordsToSkip)
      implements Command {
    /** What becomes of the task. */
    public enum Action {
      /** It recovers, unless it has crashed before. */
      RETRY,
      STOP,
      /** It recovers, and the record becomes a dead letter. */
      SKIP,
      /** Like {@link #SKIP}, but the record replaces the last of {@code recordsToSkip}. */
      REPLACE_SKIP
    }
  }

  /** Resumes a stopped task, and turns the record that stopped it into a dead letter. */
  record SkipRecord(TaskId task) implements Command {}

  /** Applies each of a worker's {@code commits}. Rejected if any is, and the others still apply. */
  record CommitCheckpoints(List<CommitCheckpoint> commits) implements Command {}

  /** Stores the planner's fitted costs by the name of their term, for the next leader. */
  record RecordCosts(Map<String, Double> unitCosts) implements Command {}

  /**
   * Starts the open ranges of recovering tasks at {@code startIndex}, so that {@code owner}'s log
   * can be truncated. The tasks have no entry in that log before it.
   *
   * @param tasks each is ignored unless {@code owner} has it in that epoch
   */
  record AdvanceOpenRanges(Incarnation owner, List<TaskEpoch> tasks, long startIndex)
      implements Command {
    /** A task, and the epoch in which it has logged nothing. */
    public record TaskEpoch(TaskId task, int epoch) {}
  }

  /** Advances the retention's clock. The workers' clocks were {@code offsetMs} ahead, or more. */
  record RecordClock(long uptimeMs, long offsetMs) implements Command {}

  /** Takes one step from a snapshot in the object store to the current metadata. */
  record Recover(RecoveryStep step) implements Command {}

  /** Raises the feature level. Rejected unless each node that is expected to run supports it. */
  record RaiseFeatureLevel(int level) implements Command {}

  /** Notes that the object store has a snapshot with the members up to {@code lastGeneration}. */
  record RecordUpload(int lastGeneration) implements Command {}
}

package dev.ebb.coordinator.state;

import static dev.ebb.coordinator.state.Outcomes.ACCEPTED;
import static dev.ebb.coordinator.state.Outcomes.reject;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.Outcome;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.metadata.Candidate;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.RecoveryOverride;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The pipeline's current version, and the progress of a deploy. */
public final class DeploymentState {
  private final Membership membership;
  private final OwnershipTable ownerships;
  private final Set<Incarnation> loadedWorkers;

  /** The tasks that have committed no checkpoint of the current version. */
  private final Set<TaskId> outdatedTasks;

  private @Nullable Deployment current;
  private @Nullable Candidate candidate;
  private @Nullable String failure;

  record Snapshot(
      @Nullable Deployment current,
      @Nullable Candidate candidate,
      @Nullable String failure,
      List<Incarnation> loadedWorkers,
      List<TaskId> outdatedTasks) {
    static final Snapshot EMPTY = new Snapshot(null, null, null, List.of(), List.of());
  }

  DeploymentState(Snapshot snapshot, Membership membership, OwnershipTable ownerships) {
    this.membership = membership;
    this.ownerships = ownerships;
    current = snapshot.current();
    candidate = snapshot.candidate();
    failure = snapshot.failure();
    loadedWorkers = new LinkedHashSet<>(snapshot.loadedWorkers());
    outdatedTasks = new TreeSet<>(snapshot.outdatedTasks());
  }

  public @Nullable Candidate getCandidate() {
    return candidate;
  }

  /** Returns why the latest candidate was dropped, or null if it was not. */
  public @Nullable String getFailure() {
    return failure;
  }

  public int getOutdatedTaskCount() {
    return outdatedTasks.size();
  }

  /** Returns the workers that the candidate waits for. */
  public List<NodeId> listLoadingWorkers() {
    return candidate == null
        ? List.of()
        : membership.listRunningWorkers().stream()
            .filter(worker -> !loadedWorkers.contains(worker.getIncarnation()))
            .map(Member::getNodeId)
            .toList();
  }

  @Nullable Deployment getCurrent() {
    return current;
  }

  void setFirstDeployment(Deployment deployment) {
    current = deployment;
  }

  Outcome proposeCandidate(Candidate proposed) {
    int version = proposed.deployment().getVersion();
    if (current == null || version != current.getVersion() + 1) {
      return reject("version " + version + " is not the next one; another deploy has come first");
    }
    if (!current.listTasks().stream().allMatch(proposed.deployment().layout()::hasTask)) {
      return reject("version " + version + " lacks tasks of the current version");
    }
    candidate = proposed;
    failure = null;
    loadedWorkers.clear();
    return ACCEPTED;
  }

  Outcome recordLoad(Command.RecordLoad load) {
    if (candidate == null || candidate.id() != load.candidateId()) {
      return reject("candidate " + load.candidateId() + " is not the current one");
    }
    if (load.error() == null) {
      loadedWorkers.add(load.worker());
    } else {
      failure = load.worker().node() + " " + load.error();
      candidate = null;
    }
    return ACCEPTED;
  }

  void recordCheckpoint(TaskId task, int version) {
    if (current != null && version == current.getVersion()) {
      outdatedTasks.remove(task);
    }
  }

  /**
   * Makes the candidate the current version, if no running worker is still to load it. One that
   * needs no comparison of keys needs no worker, so it can replace a version that none can load.
   */
  void activateIfLoaded() {
    if (candidate == null
        || (loadedWorkers.isEmpty() && !candidate.mayChangeKeys())
        || !listLoadingWorkers().isEmpty()) {
      return;
    }
    activateIfLater(candidate.deployment());
  }

  void dropCandidate(String reason) {
    if (candidate != null) {
      failure = reason;
      candidate = null;
    }
  }

  void activateIfLater(Deployment deployment) {
    if (current != null && deployment.getVersion() <= current.getVersion()) {
      return;
    }
    current = deployment;
    candidate = null;
    loadedWorkers.clear();
    for (TaskId task : current.listTasks()) {
      outdatedTasks.add(task);
      if (ownerships.getRecord(task) == null) {
        ownerships.createTask(task, null);
      } else {
        // The new version may be the fix for the task's crashes.
        ownerships.resume(new Command.ResumeTask(task, RecoveryOverride.NONE));
      }
    }
  }

  Snapshot createSnapshot() {
    return new Snapshot(
        current, candidate, failure, List.copyOf(loadedWorkers), List.copyOf(outdatedTasks));
  }
}

package dev.ebb.worker.ownership;

import dev.ebb.cluster.Outcome;
import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.state.StoredState;
import dev.ebb.state.storage.Bundle;
import dev.ebb.worker.ownership.TaskCheckpointer.Capture;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The checkpoints of several tasks, which share one bundle and one commit. A task with changes
 * stays locked from its capture until the outcome of that commit.
 */
final class CheckpointRound {
  private enum Phase {
    CAPTURING,
    FLUSHING,
    COMMITTING
  }

  private record Participant(TaskCheckpointer checkpointer, Capture capture) {}

  private record Commit(
      TaskCheckpointer checkpointer, Command.CommitCheckpoint command, Runnable onAccepted) {}

  private final WorkerServices worker;
  private final BundleCollector collector;
  private final long number;
  private final Bundle bundle;
  private final Map<String, Boolean> sparsenessByBundle = new HashMap<>();
  private final List<Participant> idleTasks = new ArrayList<>();
  private final Set<OwnedTask> flushingTasks = new HashSet<>();
  private final List<BundleEntry> entries = new ArrayList<>();
  private final List<Commit> commits = new ArrayList<>();
  private Phase phase = Phase.CAPTURING;
  private int outcomeCount;

  CheckpointRound(WorkerServices worker, BundleCollector collector, long number) {
    this.worker = worker;
    this.collector = collector;
    this.number = number;
    bundle = new Bundle(BundleCollector.getBundlePrefix(worker.getIncarnation()) + number);
  }

  void captureTask(TaskCheckpointer checkpointer) {
    OwnedTask owned = checkpointer.getOwnedTask();
    Capture capture =
        checkpointer.captureTask(
            name -> sparsenessByBundle.computeIfAbsent(name, collector::isSparse));
    var participant = new Participant(checkpointer, capture);
    if (capture.hasChanges()) {
      flushingTasks.add(owned);
      worker
          .loop()
          .whenSucceeded(
              owned.getTask().getStore().checkpoint(bundle),
              state -> appendManifest(participant, state));
    } else {
      idleTasks.add(participant);
      owned.unlock();
    }
  }

  void endCaptures() {
    phase = Phase.FLUSHING;
    uploadIfComplete();
  }

  /** Uploads and commits, once every task has appended its state or is closed. */
  void uploadIfComplete() {
    flushingTasks.removeIf(OwnedTask::isClosed);
    if (phase != Phase.FLUSHING || !flushingTasks.isEmpty()) {
      return;
    }
    phase = Phase.COMMITTING;
    if (entries.isEmpty()) {
      bundle.releaseSections();
      commitAllTasks();
    } else {
      bundle.appendIndex(BundleEntry.encodeIndex(entries));
      bundle.whenUploaded(() -> collector.addBundle(bundle.getName(), entries));
      worker.stateEngine().uploadBundle(bundle, this::commitAllTasks);
    }
  }

  boolean isFinished() {
    return phase == Phase.COMMITTING && outcomeCount == commits.size();
  }

  private void appendManifest(Participant participant, StoredState state) {
    TaskCheckpointer checkpointer = participant.checkpointer;
    if (!flushingTasks.remove(checkpointer.getOwnedTask())) {
      return;
    }
    var manifest = new Manifest(participant.capture.snapshot(), state.runs(), state.workingSet());
    ObjectRange location = bundle.appendBytes(manifest.encode());
    Command.CommitCheckpoint command =
        participant.capture.command().withCheckpoint(location.toString());
    var entry =
        new BundleEntry(
            command.task(), command.expectedEpoch(), number, manifest.sumBytesByBundle(location));
    entries.add(entry);
    commits.add(
        new Commit(
            checkpointer,
            command,
            () -> {
              collector.recordCommit(entry);
              checkpointer.getOwnedTask().getTask().getStore().confirmCheckpoint(state);
              checkpointer.recordManifest(location.toString(), manifest);
            }));
  }

  /** An idle task commits only a new log index, so that it never prevents the log's truncation. */
  private void commitAllTasks() {
    for (Participant idle : idleTasks) {
      Command.CommitCheckpoint command = idle.capture.command();
      if (idle.checkpointer.canStart() && idle.checkpointer.advancesLogIndex(command)) {
        idle.checkpointer
            .getOwnedTask()
            .lock(() -> commits.add(new Commit(idle.checkpointer, command, () -> {})));
      }
    }
    if (!commits.isEmpty()) {
      submitCommits(commits);
    }
  }

  private void submitCommits(List<Commit> batch) {
    var command = new Command.CommitCheckpoints(batch.stream().map(Commit::command).toList());
    worker
        .loop()
        .whenSucceeded(
            worker.control().submit(command),
            outcome -> {
              if (outcome.isAccepted() || batch.size() == 1) {
                batch.forEach(commit -> finishCommit(commit, outcome));
                collector.deleteReleasedBundles();
              } else {
                // Those that have taken effect are accepted again.
                batch.forEach(commit -> submitCommits(List.of(commit)));
              }
            });
  }

  /** A rejection means that this worker has lost the task, which it is about to learn. */
  private void finishCommit(Commit commit, Outcome outcome) {
    outcomeCount++;
    if (outcome.isAccepted()) {
      commit.checkpointer.recordLogIndex(commit.command.startIndex());
      commit.onAccepted.run();
    }
    commit.checkpointer.getOwnedTask().unlock();
  }
}

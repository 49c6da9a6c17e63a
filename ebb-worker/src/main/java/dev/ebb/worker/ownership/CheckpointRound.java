package dev.ebb.worker.ownership;

import dev.ebb.cluster.DataMigration;
import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.cluster.metadata.Command;
import dev.ebb.state.StoredState;
import dev.ebb.state.storage.Bundle;
import dev.ebb.worker.ownership.TaskCheckpointer.Capture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The checkpoints of several tasks, which share one bundle and one commit. A task with changes
 * stays locked from its capture until the outcome of that commit.
 */
final class CheckpointRound {
  private static final Duration HANDOVER_POLL_INTERVAL = Duration.ofMillis(20);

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
  private final List<Runnable> uploadActions = new ArrayList<>();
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
      owned.recordCapture(capture.snapshot());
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
    if (phase != Phase.FLUSHING || !flushingTasks.stream().allMatch(OwnedTask::isClosed)) {
      return;
    }
    flushingTasks.clear();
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
    // The next engine need not know the format of a working set, which is only a hint.
    List<ObjectRange> workingSet = DataMigration.isActive() ? List.of() : state.workingSet();
    var manifest = new Manifest(participant.capture.snapshot(), state.runs(), workingSet);
    ObjectRange location = bundle.appendBytes(manifest.encode());
    Command.CommitCheckpoint command =
        participant.capture.command().withCheckpoint(location.toString());
    var entry =
        new BundleEntry(
            command.task(), command.expectedEpoch(), number, manifest.sumBytesByBundle(location));
    entries.add(entry);
    var checkpoint = new Checkpoint(location.toString(), state);
    uploadActions.add(() -> checkpointer.getOwnedTask().recordUpload(checkpoint));
    commits.add(
        new Commit(
            checkpointer,
            command,
            () -> {
              collector.recordCommit(entry);
              checkpointer.getOwnedTask().getTask().getStore().confirmCheckpoint(state);
              checkpointer.recordManifest(location.toString(), manifest, command.expectedEpoch());
            }));
  }

  /** An idle task commits only a new log index, so that it never prevents the log's truncation. */
  private void commitAllTasks() {
    // The target of a handover would have to load the new indexes while its task is paused.
    if (commits.stream().anyMatch(each -> each.checkpointer.getOwnedTask().getTask().isFrozen())) {
      worker.loop().schedule(HANDOVER_POLL_INTERVAL, this::commitAllTasks);
      return;
    }
    uploadActions.forEach(Runnable::run);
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
              if (outcome.isAccepted()) {
                batch.forEach(commit -> finishCommit(commit, /* isAccepted= */ true));
                deleteBundlesIfFinished();
              } else if (batch.size() == 1) {
                checkRejection(batch.getFirst());
              } else {
                // Those that have taken effect are accepted again.
                submitCommits(batch.subList(0, batch.size() / 2));
                submitCommits(batch.subList(batch.size() / 2, batch.size()));
              }
            });
  }

  /**
   * The task is in a later epoch, and may still be here after an aborted migration. The command may
   * then have been a repeat of one that took effect, which only the record shows.
   */
  private void checkRejection(Commit commit) {
    Command.CommitCheckpoint command = commit.command;
    worker
        .loop()
        .whenSucceeded(
            worker.control().describeTask(command.task()),
            record -> {
              finishCommit(
                  commit,
                  !Objects.equals(command.checkpoint(), command.parent())
                      && Objects.equals(command.checkpoint(), record.checkpoint()));
              deleteBundlesIfFinished();
            });
  }

  private void deleteBundlesIfFinished() {
    if (isFinished()) {
      collector.deleteReleasedBundles();
    }
  }

  private void finishCommit(Commit commit, boolean isAccepted) {
    outcomeCount++;
    if (isAccepted) {
      commit.checkpointer.recordLogIndex(commit.command.startIndex());
      commit.onAccepted.run();
    } else {
      commit.checkpointer.recordRejection();
    }
    commit.checkpointer.getOwnedTask().unlock();
  }
}

package dev.ebb.backup;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.worker.ownership.CutService;
import dev.ebb.worker.ownership.CutService.Step;
import dev.ebb.worker.ownership.CutService.TaskProgress;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One attempt to checkpoint all tasks consistently. It drives the workers' {@link CutService}s. */
final class Cut {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** A locked task neither checkpoints nor migrates, so it must not wait long for the others. */
  private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(10);

  /** Applies while all tasks run. A checkpoint holds its lock until its upload has ended. */
  private static final Duration BUSY_LOCK_TIMEOUT = Duration.ofMinutes(1);

  /** Starts again at each progress, since a block of slow calls can take minutes. */
  private static final Duration COMMIT_TIMEOUT = Duration.ofMinutes(1);

  private final SourceCluster cluster;
  private final List<TaskId> tasks;
  private final int pipelineVersion;
  private final long id;
  private final Step suspendStep;
  private boolean hasExceededSuspensionTimeout;

  /**
   * A slow call delays its worker's answers. If that may have ended the suspension of the {@code
   * previous} attempt, this one extends its own.
   */
  Cut(SourceCluster cluster, Deployment deployment, @Nullable Cut previous) {
    this.cluster = cluster;
    hasExceededSuspensionTimeout = previous != null && previous.hasExceededSuspensionTimeout;
    suspendStep = hasExceededSuspensionTimeout ? Step.SUSPEND_EXTENDED : Step.SUSPEND;
    tasks = deployment.listTasks();
    pipelineVersion = deployment.getVersion();
    id = cluster.getRandom().nextLong();
  }

  /** Returns the name of each task's committed manifest. */
  SortedMap<TaskId, String> takeCheckpoints() throws IOException, InterruptedException {
    try {
      lockTasks();
      startCaptures();
      return awaitCommits();
    } finally {
      deferDeletions();
    }
  }

  /** Releases any task that is still locked, and has the workers keep their objects for a while. */
  void deferDeletions() throws InterruptedException {
    try {
      cluster.runSteps(id, List.of(Step.RELEASE));
    } catch (IOException _) {
      // The workers release their tasks after a timeout, and the copy notices a deleted object.
    }
  }

  private void lockTasks() throws IOException, InterruptedException {
    long startNanos = cluster.getNanoTime();
    while (true) {
      List<TaskProgress> answers = cluster.runSteps(id, List.of(Step.LOCK));
      Set<TaskId> running = listTasks(answers);
      Set<TaskId> locked =
          listTasks(answers.stream().filter(each -> !each.isAwaitingLock()).toList());
      Duration timeout = running.containsAll(tasks) ? BUSY_LOCK_TIMEOUT : LOCK_TIMEOUT;
      if (locked.containsAll(tasks) || cluster.getNanoTime() - startNanos > timeout.toNanos()) {
        requireAllTasks(running, "is down, stopped or still migrating");
        requireAllTasks(locked, "has not finished its checkpoint or migration");
        return;
      }
      cluster.sleep(POLL_INTERVAL);
    }
  }

  private void startCaptures() throws IOException, InterruptedException {
    long startNanos = cluster.getNanoTime();
    // One call, since the tasks admit nothing between these steps.
    requireAllTasks(
        listTasks(cluster.runSteps(id, List.of(suspendStep, Step.CAPTURE))),
        "could not be suspended");
    hasExceededSuspensionTimeout |=
        cluster.getNanoTime() - startNanos >= CutService.SUSPENSION_TIMEOUT.toNanos();
  }

  private SortedMap<TaskId, String> awaitCommits() throws IOException, InterruptedException {
    long deadlineNanos = cluster.getNanoTime() + COMMIT_TIMEOUT.toNanos();
    var checkpoints = new TreeMap<TaskId, String>();
    Set<TaskProgress> previousAnswers = Set.of();
    while (checkpoints.size() < tasks.size() && cluster.getNanoTime() - deadlineNanos < 0) {
      cluster.sleep(POLL_INTERVAL);
      var remaining = new HashSet<>(checkpoints.keySet());
      List<TaskProgress> answers = cluster.runSteps(id, List.of(Step.CAPTURE));
      if (!previousAnswers.containsAll(answers)) {
        deadlineNanos = cluster.getNanoTime() + COMMIT_TIMEOUT.toNanos();
      }
      previousAnswers = Set.copyOf(answers);
      for (TaskProgress progress : answers) {
        if (progress.pipelineVersion() > pipelineVersion) {
          throw new IOException(
              "version " + progress.pipelineVersion() + " was deployed meanwhile");
        }
        remaining.add(progress.task());
        if (progress.checkpoint() != null) {
          checkpoints.put(progress.task(), progress.checkpoint());
        }
      }
      requireAllTasks(remaining, "failed or timed out during its checkpoint");
    }
    requireAllTasks(checkpoints.keySet(), "has not committed its checkpoint");
    return checkpoints;
  }

  private void requireAllTasks(Set<TaskId> actual, String problem) throws IOException {
    for (TaskId task : tasks) {
      if (!actual.contains(task)) {
        throw new IOException(task + " " + problem);
      }
    }
  }

  private static Set<TaskId> listTasks(List<TaskProgress> answers) {
    return answers.stream().map(TaskProgress::task).collect(Collectors.toSet());
  }
}

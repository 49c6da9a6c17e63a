package dev.ebb.backup;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.Cancellable;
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

  /** Two such answers would exceed the suspension. */
  private static final long SLOW_ANSWER_NANOS = CutService.SUSPENSION_TIMEOUT.toNanos() / 2;

  /** A checkpoint takes many turns of a worker's loop, and a slow call delays each. */
  private static final long MAX_COUNTED_POLL_NANOS = Duration.ofSeconds(1).toNanos();

  private static final int MAX_DEFERRAL_ROUNDS = 10;

  private final SourceCluster cluster;
  private final List<TaskId> tasks;
  private final int pipelineVersion;
  private final long id;
  private boolean hasSlowWorker;
  private boolean hasLockedTasks;
  private long lastStepNanos;

  /** The time that slow calls have added to the polls. It counts against no timeout. */
  private long slowCallNanos;

  /** Creates an attempt that knows whether the {@code previous} one has met a slow worker. */
  Cut(SourceCluster cluster, Deployment deployment, @Nullable Cut previous) {
    this.cluster = cluster;
    hasSlowWorker = previous != null && previous.hasSlowWorker;
    tasks = deployment.listTasks();
    pipelineVersion = deployment.getVersion();
    id = cluster.getRandom().nextLong();
  }

  /** Returns the name of each task's committed manifest. */
  SortedMap<TaskId, String> takeCheckpoints() throws IOException, InterruptedException {
    Cancellable renewals = cluster.startRenewals(id);
    try {
      lockTasks();
      hasLockedTasks = true;
      if (hasSlowWorker) {
        deferSlowCalls();
      }
      // One call, since the tasks admit nothing between these steps.
      requireAllTasks(listTasks(runSteps(Step.SUSPEND, Step.CAPTURE)), "could not be suspended");
      return awaitCommits();
    } finally {
      renewals.cancel();
      deferDeletions();
    }
  }

  /** Until then, an attempt has made no progress, however long it took. */
  boolean hasLockedTasks() {
    return hasLockedTasks;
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
    long startNanos = getCountedNanos();
    while (true) {
      List<TaskProgress> answers = runSteps(Step.LOCK);
      Set<TaskId> running = listTasks(answers);
      Set<TaskId> locked =
          listTasks(answers.stream().filter(each -> !each.isAwaitingLock()).toList());
      Duration timeout = running.containsAll(tasks) ? BUSY_LOCK_TIMEOUT : LOCK_TIMEOUT;
      if (locked.containsAll(tasks) || getCountedNanos() - startNanos > timeout.toNanos()) {
        requireAllTasks(running, "is down, stopped or still migrating");
        requireAllTasks(locked, "has not finished its checkpoint or migration");
        return;
      }
      cluster.sleep(POLL_INTERVAL);
    }
  }

  /** A worker defers a task only after a slow call, so this waits until all answer quickly. */
  private void deferSlowCalls() throws IOException, InterruptedException {
    int roundCount = 0;
    do {
      requireAllTasks(listTasks(runSteps(Step.DEFER_SLOW_CALLS)), "has lost its lock");
    } while (lastStepNanos >= SLOW_ANSWER_NANOS && ++roundCount < MAX_DEFERRAL_ROUNDS);
  }

  private SortedMap<TaskId, String> awaitCommits() throws IOException, InterruptedException {
    long deadlineNanos = getCountedNanos() + COMMIT_TIMEOUT.toNanos();
    var checkpoints = new TreeMap<TaskId, String>();
    Set<TaskProgress> previousAnswers = Set.of();
    while (checkpoints.size() < tasks.size() && getCountedNanos() - deadlineNanos < 0) {
      cluster.sleep(POLL_INTERVAL);
      var remaining = new HashSet<>(checkpoints.keySet());
      List<TaskProgress> answers = runSteps(Step.CAPTURE);
      if (!previousAnswers.containsAll(answers)) {
        deadlineNanos = getCountedNanos() + COMMIT_TIMEOUT.toNanos();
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

  private List<TaskProgress> runSteps(Step... steps) throws IOException, InterruptedException {
    long startNanos = cluster.getNanoTime();
    List<TaskProgress> answers = cluster.runSteps(id, List.of(steps));
    lastStepNanos = cluster.getNanoTime() - startNanos;
    hasSlowWorker |= lastStepNanos >= SLOW_ANSWER_NANOS;
    if (lastStepNanos > MAX_COUNTED_POLL_NANOS && listTasks(answers).containsAll(tasks)) {
      slowCallNanos += lastStepNanos - MAX_COUNTED_POLL_NANOS;
    }
    return answers;
  }

  private long getCountedNanos() {
    return cluster.getNanoTime() - slowCallNanos;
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

package dev.ebb.worker.ownership;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.worker.task.Task;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A worker's part in a consistent cut: one checkpoint of each task, such that every slice is either
 * admitted in its target's or unacknowledged in its source's. docs/internals/versions.md has the
 * protocol.
 *
 * <p>Nothing here is durable. Each effect ends after a timeout, and a task that fails or moves
 * drops out of the answers, after which the caller starts another cut.
 */
public final class CutService {
  /** The time within which {@link Step#CAPTURE} must follow {@link Step#SUSPEND}. */
  public static final Duration SUSPENSION_TIMEOUT = Duration.ofMillis(500);

  /** The wait for a live worker's answer, which two calls of the default timeout may delay. */
  public static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(65);

  public static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(1);

  private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RENEWAL_READ_DELAY = Duration.ofMillis(100);
  private static final Duration DELETION_DELAY = Duration.ofSeconds(30);

  /** The steps of a cut, in order. Each also defers the deletion of objects. */
  public enum Step {
    /** Locks each running task, once its checkpoint has ended. Repeat it until then. */
    LOCK,
    /** Starts no slow call before the capture, so that the next steps are answered at once. */
    DEFER_SLOW_CALLS,
    /** Suspends the locked tasks. All tasks must be suspended before any is captured. */
    SUSPEND,
    /** Checkpoints and resumes the suspended tasks. Repeat it until all have committed. */
    CAPTURE,
    /** Ends the cut. Repeat it for as long as its objects are needed. */
    RELEASE,
    /** Extends the locks, but no suspension. Repeat it while other steps await a slow worker. */
    RENEW
  }

  /**
   * A task that takes part in the cut, and its manifest once that is committed. The manifest has
   * nothing from a later version than {@code pipelineVersion}. Only {@link Step#LOCK} also lists
   * those that await their lock.
   *
   * @param executionNanos rises while the task executes the block that delays its capture, and is 0
   *     in every other phase
   */
  public record TaskProgress(
      TaskId task,
      @Nullable String checkpoint,
      int pipelineVersion,
      boolean isAwaitingLock,
      long executionNanos) {}

  private enum Phase {
    AWAITING_LOCK,
    LOCKED,
    SUSPENDED,
    AWAITING_BLOCK_END,
    CAPTURED,
    RELEASED
  }

  private final WorkerServices worker;
  private final TaskTable table;
  private final Map<TaskId, Participant> participants = new TreeMap<>();
  private long currentCutId;
  private Cancellable timer = () -> {};

  public CutService(WorkerServices worker, TaskTable table) {
    this.worker = worker;
    this.table = table;
  }

  /**
   * Starts {@code step}, and returns the participating tasks: none while another cut holds them.
   */
  public List<TaskProgress> runStep(long cutId, Step step) {
    worker.checkpointStore().deferDeletions(DELETION_DELAY);
    if (cutId != currentCutId) {
      if (step != Step.LOCK || participants.values().stream().anyMatch(Participant::holdsLock)) {
        return List.of();
      }
      releaseTasks();
      participants.clear();
      currentCutId = cutId;
    }
    switch (step) {
      case LOCK -> lockTasks();
      case DEFER_SLOW_CALLS -> {
        setDeferringSlowCalls(true);
        renewLocks();
      }
      case SUSPEND -> {
        participants.values().forEach(Participant::suspendTask);
        releaseTasksAfter(SUSPENSION_TIMEOUT);
      }
      case CAPTURE -> {
        participants.values().forEach(Participant::startCapture);
        setDeferringSlowCalls(false);
        // Under overload a block takes seconds, and the cut fails unless its task waits for it.
        renewLocks();
      }
      case RELEASE -> releaseTasks();
      case RENEW -> renewLocks();
    }
    int version = worker.pipeline().versions().getDeployment().getVersion();
    return participants.values().stream()
        .filter(each -> each.isInCut() || (step == Step.LOCK && each.isAwaitingLock()))
        .map(
            participant ->
                new TaskProgress(
                    participant.task.getId(),
                    participant.checkpoint,
                    version,
                    participant.isAwaitingLock(),
                    participant.phase == Phase.AWAITING_BLOCK_END
                        ? participant.task.getTurns().getTotalExecutionNanos()
                        : 0))
        .toList();
  }

  private void lockTasks() {
    participants.values().removeIf(participant -> participant.owned.isClosed());
    for (TaskCheckpointer checkpointer : table.getCheckpoints().listCheckpointers()) {
      Task task = checkpointer.getOwnedTask().getTask();
      if (task.isRunning()) {
        participants.computeIfAbsent(task.getId(), _ -> new Participant(checkpointer));
      }
    }
    renewLocks();
  }

  /** Uses two timers, so that the renewals that arrived during a long call are read in between. */
  private void renewLocks() {
    if (participants.values().stream().noneMatch(each -> each.phase == Phase.SUSPENDED)) {
      timer.cancel();
      timer =
          worker
              .loop()
              .schedule(
                  LOCK_TIMEOUT.minus(RENEWAL_READ_DELAY),
                  () -> releaseTasksAfter(RENEWAL_READ_DELAY));
    }
  }

  private void setDeferringSlowCalls(boolean isDeferring) {
    worker.resources().scheduler().setDeferringSlowCalls(isDeferring);
  }

  private void releaseTasksAfter(Duration timeout) {
    timer.cancel();
    timer = worker.loop().schedule(timeout, this::releaseTasks);
  }

  private void releaseTasks() {
    participants.values().forEach(Participant::releaseTask);
    setDeferringSlowCalls(false);
  }

  private final class Participant {
    private final TaskCheckpointer checkpointer;
    private final OwnedTask owned;
    private final Task task;
    private Phase phase = Phase.AWAITING_LOCK;
    private @Nullable String checkpoint;

    Participant(TaskCheckpointer checkpointer) {
      this.checkpointer = checkpointer;
      owned = checkpointer.getOwnedTask();
      task = owned.getTask();
      owned.lock(this::onLocked);
      table.getCheckpoints().cancelPendingCapture(checkpointer);
    }

    boolean holdsLock() {
      return phase == Phase.LOCKED || phase == Phase.SUSPENDED || phase == Phase.AWAITING_BLOCK_END;
    }

    boolean isAwaitingLock() {
      return phase == Phase.AWAITING_LOCK && task.isRunning();
    }

    boolean isInCut() {
      return checkpoint != null || (task.isRunning() && (holdsLock() || phase == Phase.CAPTURED));
    }

    void suspendTask() {
      if (phase == Phase.LOCKED) {
        phase = Phase.SUSPENDED;
        task.getInput().setSuspended(true);
      }
    }

    void startCapture() {
      if (phase == Phase.SUSPENDED && task.isRunning()) {
        phase = Phase.AWAITING_BLOCK_END;
        task.getTurns().runBetweenBlocks(this::captureTask);
      } else if (phase != Phase.AWAITING_BLOCK_END) {
        releaseTask();
      }
    }

    void releaseTask() {
      if (holdsLock() && !owned.isClosed()) {
        task.getInput().setSuspended(false);
        owned.setInBackup(false);
        owned.unlock();
      }
      if (phase != Phase.CAPTURED) {
        phase = Phase.RELEASED;
      }
    }

    private void onLocked() {
      if (phase == Phase.AWAITING_LOCK) {
        phase = Phase.LOCKED;
        owned.setInBackup(true);
      } else {
        owned.unlock();
      }
    }

    private void captureTask() {
      if (phase == Phase.AWAITING_BLOCK_END) {
        phase = Phase.CAPTURED;
        checkpointer.requireManifest(
            name -> {
              checkpoint = name;
              owned.setInBackup(false);
            });
        table.getCheckpoints().captureTask(checkpointer);
        task.getInput().setSuspended(false);
      }
    }
  }
}

package dev.ebb.cluster.background;

import dev.ebb.cluster.background.BackgroundScheduler.Priority;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.TreeSet;

/**
 * Paces all bytes that standbys cost a worker, in both directions: seeds, indexes and working sets.
 * The most urgent transfer goes first, and then the oldest, so that one ends before the next
 * starts.
 */
public final class TransferQueue {
  /** A request or a message costs as much as this many bytes. */
  private static final long OVERHEAD_BYTES = 16 << 10;

  /** A migration's steps take up to two thirds of the time in which no task is runnable. */
  private static final long IDLE_NANOS_PER_BYTE = BackgroundJob.TRANSFER_NANOS_PER_BYTE * 3 / 2;

  /** What waits for a transfer, most urgent first. */
  public enum Urgency {
    /** A task that does not run. It is not paced. */
    RECOVERY,
    /** A move. Beyond the budget, it takes idle time. */
    MIGRATION,
    /** A standby, which cannot be promoted without it. */
    STANDBY,
    /** Nothing yet, so it takes only idle time. */
    PREFETCH
  }

  /** A sequence of steps, each of which sends or requests at most a few hundred kilobytes. */
  public final class Transfer {
    private final long number = transferCount++;
    private final ArrayDeque<Runnable> steps = new ArrayDeque<>();
    private Urgency urgency;

    private Transfer(Urgency urgency) {
      this.urgency = urgency;
    }

    public Urgency getUrgency() {
      return urgency;
    }

    /** Also applies to the steps that are waiting. */
    public void setUrgency(Urgency next) {
      boolean isWaiting = waitingTransfers.remove(this);
      urgency = next;
      if (isWaiting) {
        enqueueSteps();
      }
    }

    /**
     * Runs {@code step} later on the loop, or at once for a recovery. It must call {@link
     * #addBytes} for what it transfers.
     */
    public void submitStep(Runnable step) {
      steps.add(step);
      enqueueSteps();
    }

    /** Delays the next step of any transfer by the cost of one message or request of this size. */
    public void addBytes(long byteCount) {
      stepBytes += OVERHEAD_BYTES + byteCount;
      scheduler.addCost((OVERHEAD_BYTES + byteCount) * BackgroundJob.TRANSFER_NANOS_PER_BYTE);
      scheduleStep();
    }

    private void enqueueSteps() {
      if (urgency == Urgency.RECOVERY) {
        scheduleStep();
        while (!steps.isEmpty()) {
          steps.remove().run();
        }
      } else if (waitingTransfers.add(this)) {
        scheduleStep();
      }
    }
  }

  private final EventLoop loop;
  private final BackgroundScheduler scheduler;
  private final TreeSet<Transfer> waitingTransfers =
      new TreeSet<>(
          Comparator.comparing(Transfer::getUrgency).thenComparingLong(each -> each.number));
  private Cancellable nextStep = () -> {};
  private Cancellable idleStep = () -> {};
  private long transferCount;
  private long stepStartNanos;
  private long stepBytes;
  private long resumeNanos;

  TransferQueue(EventLoop loop, BackgroundScheduler scheduler) {
    this.loop = loop;
    this.scheduler = scheduler;
  }

  /** Returns a transfer, which needs no closing. */
  public Transfer createTransfer(Urgency urgency) {
    return new Transfer(urgency);
  }

  /** Starts only the steps of recoveries for {@code duration}. */
  public void suspendTransfers(Duration duration) {
    resumeNanos = scheduler.getElapsedNanos() + duration.toNanos();
    scheduleStep();
  }

  private void scheduleStep() {
    nextStep.cancel();
    idleStep.cancel();
    if (waitingTransfers.isEmpty()) {
      return;
    }
    long suspensionNanos = resumeNanos - scheduler.getElapsedNanos();
    if (suspensionNanos > 0) {
      nextStep = loop.schedule(Duration.ofNanos(suspensionNanos), this::scheduleStep);
      return;
    }
    boolean isPrefetch = waitingTransfers.getFirst().urgency == Urgency.PREFETCH;
    long deadlineNanos =
        isPrefetch
            ? BackgroundJob.NO_DEADLINE
            : stepStartNanos + stepBytes * BackgroundJob.MAX_NANOS_PER_BYTE;
    Priority priority = isPrefetch ? Priority.PREFETCH : Priority.MIGRATION;
    nextStep = scheduler.submitStep(priority, deadlineNanos, /* costNanos= */ 0, this::runStep);
    if (waitingTransfers.getFirst().urgency == Urgency.MIGRATION) {
      long startNanos = stepStartNanos + stepBytes * IDLE_NANOS_PER_BYTE;
      scheduleIdleStep(Math.max(0, startNanos - scheduler.getElapsedNanos()));
    }
  }

  private void scheduleIdleStep(long delayNanos) {
    idleStep = loop.schedule(Duration.ofNanos(delayNanos), this::runStepIfIdle);
  }

  private void runStepIfIdle() {
    if (scheduler.isClosed()) {
      return;
    }
    if (scheduler.hasRunnableTasks()) {
      scheduleIdleStep(BackgroundScheduler.IDLE_POLL_NANOS);
    } else {
      runStep();
    }
  }

  private void runStep() {
    Transfer transfer = waitingTransfers.getFirst();
    Runnable step = transfer.steps.remove();
    if (transfer.steps.isEmpty()) {
      waitingTransfers.remove(transfer);
    }
    stepStartNanos = scheduler.getElapsedNanos();
    stepBytes = 0;
    scheduleStep();
    step.run();
  }
}

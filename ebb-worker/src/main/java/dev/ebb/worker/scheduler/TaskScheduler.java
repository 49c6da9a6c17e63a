package dev.ebb.worker.scheduler;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.worker.metrics.WorkerMetrics;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Runs a worker's runnable tasks in turn, and returns to the loop often enough for its I/O. Tasks
 * with a sealed block come first, as the round's commit waits for them. {@link ReplayPriority}
 * decides the turns of replays.
 */
public final class TaskScheduler {
  private static final long TIME_SLICE_NANOS = Duration.ofMillis(2).toNanos();

  /** A block that takes longer than this alternates with the others. */
  private static final long MAX_EXCLUSIVE_NANOS = Duration.ofMillis(25).toNanos();

  private final EventLoop loop;
  private final WorkerMetrics metrics;
  private final ParallelExecutor cores;
  private final Supplier<Duration> flushInterval;
  private final BooleanSupplier committer;
  private final BiConsumer<ScheduledTask, Throwable> onError;
  private final LinkedHashSet<ScheduledTask> urgentTasks = new LinkedHashSet<>();
  private final LinkedHashSet<ScheduledTask> otherTasks = new LinkedHashSet<>();
  private final LinkedHashSet<ScheduledTask> replayingTasks = new LinkedHashSet<>();
  private final LinkedHashSet<ScheduledTask> leavingTasks = new LinkedHashSet<>();
  private final LinkedHashSet<ScheduledTask> deferredTasks = new LinkedHashSet<>();
  private final HandoverPriority handovers;
  private final ReplayPriority replayPriority = new ReplayPriority();
  private boolean isDeferringSlowCalls;
  private boolean isScheduled;
  private long sliceCount;
  private long servingStartNanos;
  private boolean hasCrashed;
  private long busyStartNanos;
  private long lastSliceEndNanos;

  /**
   * Creates an idle scheduler.
   *
   * @param committer runs after each turn, and returns whether it has committed a round
   * @param onError receives whatever a task has thrown; no task runs after that
   */
  public TaskScheduler(
      EventLoop loop,
      WorkerMetrics metrics,
      ParallelExecutor cores,
      Supplier<Duration> flushInterval,
      BooleanSupplier committer,
      BiConsumer<ScheduledTask, Throwable> onError) {
    this.loop = loop;
    this.metrics = metrics;
    this.cores = cores;
    this.flushInterval = flushInterval;
    this.committer = committer;
    this.onError = onError;
    handovers = new HandoverPriority(loop, this::resumeDeferredTasks);
  }

  public ParallelExecutor getCores() {
    return cores;
  }

  /** While {@code isDeferring} is true, tasks with slow calls get no turn, but admit input. */
  public void setDeferringSlowCalls(boolean isDeferring) {
    isDeferringSlowCalls = isDeferring;
    if (!isDeferring) {
      resumeDeferredTasks();
    }
  }

  /** Returns a gate for one kind of periodic work. Ask it at ticks. */
  public CatchUpGate createCatchUpGate() {
    return new CatchUpGate(loop::getNanoTime, this::isBehind);
  }

  public HandoverPriority getHandovers() {
    return handovers;
  }

  /** Gives {@code task} the next turn, unless it has a backlog, which could then starve others. */
  public void scheduleFirst(ScheduledTask task) {
    if (!urgentTasks.contains(task)) {
      urgentTasks.addFirst(task);
    }
    schedule(task);
  }

  public void setLeaving(ScheduledTask task, boolean isLeaving) {
    if (isLeaving) {
      leavingTasks.add(task);
    } else {
      leavingTasks.remove(task);
    }
  }

  public void schedule(ScheduledTask task) {
    if (!task.isServing()) {
      replayingTasks.add(task);
    } else if (task.hasSealedBlock()) {
      otherTasks.remove(task);
      urgentTasks.add(task);
    } else {
      otherTasks.add(task);
    }
    if (!isScheduled) {
      isScheduled = true;
      busyStartNanos = loop.getNanoTime();
      lastSliceEndNanos = busyStartNanos;
      servingStartNanos = busyStartNanos;
      loop.execute(this::runTimeSlice);
    }
  }

  /** Runs {@code steps} as one turn of {@code task}, and returns false if a task has crashed. */
  public boolean tryRunExtraTurn(ScheduledTask task, Consumer<BooleanSupplier> steps) {
    long deadlineNanos = loop.getNanoTime() + TIME_SLICE_NANOS;
    if (!hasCrashed) {
      runOnLoop(task, () -> steps.accept(() -> loop.getNanoTime() - deadlineNanos >= 0));
      task.scheduleIfRunnable();
    }
    return !hasCrashed;
  }

  /** Returns for how long tasks have been runnable, without a break. */
  public Duration getBusyTime() {
    return Duration.ofNanos(isScheduled ? loop.getNanoTime() - busyStartNanos : 0);
  }

  /** Returns whether the worker is into a second wave without a break. */
  public boolean isSaturated() {
    return getBusyTime().toNanos() > flushInterval.get().toNanos() * 3 / 2;
  }

  private boolean isBehind() {
    return getBusyTime().toNanos() > flushInterval.get().toNanos() * 3 / 4;
  }

  private void runTimeSlice() {
    long nowNanos = loop.getNanoTime();
    long deadlineNanos = nowNanos + TIME_SLICE_NANOS;
    BooleanSupplier shouldYield = () -> loop.getNanoTime() - deadlineNanos >= 0;
    if (++sliceCount % 4 != 0) {
      prioritizeLeavingTask();
    }
    while (hasRunnableTasks() && nowNanos - deadlineNanos < 0) {
      ScheduledTask task = chooseNextTask(nowNanos);
      boolean isReplay = !task.isServing();
      if (mustDefer(task)) {
        dequeueTask(task);
        deferredTasks.add(task);
      } else if (cores.getCoreCount() > 1 && task.canRunOffLoop()) {
        runOnAllCores(shouldYield);
      } else {
        runTurn(task, shouldYield);
      }
      if (hasCrashed) {
        return;
      }
      long turnStartNanos = nowNanos;
      nowNanos = loop.getNanoTime();
      handovers.recordTurn(nowNanos - turnStartNanos);
      if (isReplay) {
        replayPriority.recordTurn(turnStartNanos, nowNanos);
      }
      if (committer.getAsBoolean()) {
        break; // The commit's messages leave only when the loop gets its turn.
      }
    }
    if (nowNanos - busyStartNanos > flushInterval.get().toNanos()) {
      metrics.addSaturatedNanos(nowNanos - lastSliceEndNanos);
    }
    lastSliceEndNanos = nowNanos;
    isScheduled = hasRunnableTasks();
    if (isScheduled) {
      loop.schedule(Duration.ZERO, this::runTimeSlice);
    }
  }

  /**
   * Long blocks that alternate all end late, under overload after a migration's deadline. So three
   * of four time slices start with the one that the oldest migration waits for.
   */
  private void prioritizeLeavingTask() {
    for (ScheduledTask task : leavingTasks) {
      if (task.hasActionAfterBlock() && urgentTasks.contains(task)) {
        urgentTasks.addFirst(task);
        return;
      }
    }
  }

  /** A task keeps its position until its block is finished, so the oldest blocks finish first. */
  private void runTurn(ScheduledTask task, BooleanSupplier shouldYield) {
    long finishedBlockCount = task.getFinishedBlockCount();
    runOnLoop(task, () -> task.run(shouldYield));
    if (urgentTasks.contains(task)
        && task.getFinishedBlockCount() == finishedBlockCount
        && task.getBlockExecutionNanos() < MAX_EXCLUSIVE_NANOS) {
      urgentTasks.addFirst(task);
    }
  }

  private ScheduledTask chooseNextTask(long nowNanos) {
    boolean hasServingTasks = !urgentTasks.isEmpty() || !otherTasks.isEmpty();
    if (!hasServingTasks) {
      servingStartNanos = nowNanos;
    }
    if (!replayingTasks.isEmpty()) {
      ScheduledTask replay = replayingTasks.getFirst();
      boolean isSaturated = nowNanos - servingStartNanos > flushInterval.get().toNanos();
      if (!hasServingTasks
          || replayPriority.takeTurn(nowNanos, replay.isSpeculative(), isSaturated)) {
        return replay;
      }
    }
    return (urgentTasks.isEmpty() ? otherTasks : urgentTasks).getFirst();
  }

  private void runOnAllCores(BooleanSupplier shouldYield) {
    List<ScheduledTask> tasks =
        Stream.of(urgentTasks, otherTasks, replayingTasks)
            .flatMap(LinkedHashSet::stream)
            .distinct()
            .filter(task -> !mustDefer(task) && task.canRunOffLoop())
            .toList();
    cores
        .executeBlocks(tasks, shouldYield, this::continueTask)
        .ifPresent(crash -> reportCrash(crash.task(), crash.error()));
  }

  private boolean mustDefer(ScheduledTask task) {
    return (isDeferringSlowCalls && task.hasSlowCalls())
        || (handovers.isPausingTasks() && task.isServing());
  }

  private void resumeDeferredTasks() {
    deferredTasks.forEach(ScheduledTask::scheduleIfRunnable);
    deferredTasks.clear();
  }

  private void continueTask(ScheduledTask task, StepOutcome outcome) {
    if (!hasCrashed) {
      runOnLoop(task, () -> task.continueOnLoop(outcome));
    }
  }

  private void runOnLoop(ScheduledTask task, Runnable steps) {
    dequeueTask(task);
    long startNanos = loop.getNanoTime();
    int coreIndex = cores.getRunningTasks().beginTurn(task);
    try {
      steps.run();
    } catch (Throwable error) {
      reportCrash(task, error);
    } finally {
      cores.getRunningTasks().endTurn(coreIndex);
    }
    task.addExecutionNanos(loop.getNanoTime() - startNanos);
  }

  private void dequeueTask(ScheduledTask task) {
    urgentTasks.remove(task);
    replayingTasks.remove(task);
    otherTasks.remove(task);
  }

  private void reportCrash(ScheduledTask task, Throwable error) {
    hasCrashed = true;
    onError.accept(task, error);
  }

  public boolean hasRunnableTasks() {
    return !urgentTasks.isEmpty() || !otherTasks.isEmpty() || !replayingTasks.isEmpty();
  }
}

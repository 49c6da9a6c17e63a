package dev.ebb.worker.execution;

import dev.ebb.cluster.TaskId;
import dev.ebb.runtime.call.CallGuard;
import dev.ebb.worker.context.TaskContext;
import dev.ebb.worker.input.Inbox;
import dev.ebb.worker.memory.BlockBudget;
import dev.ebb.worker.scheduler.ScheduledTask;
import dev.ebb.worker.scheduler.StepOutcome;
import dev.ebb.worker.scheduler.TaskScheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;

/**
 * A task as the scheduler sees it: when it needs a turn, and what waits for the end of its block.
 */
public final class TaskTurns implements ScheduledTask {
  private static final long SLOW_TURN_NANOS = Duration.ofMillis(50).toNanos();

  private final TaskContext task;
  private final BlockExecutor executor;
  private final TaskSteps steps;
  private final TaskScheduler scheduler;
  private final Inbox inbox;
  private final BlockBudget.Account heldRecords;
  private final ArrayDeque<Runnable> betweenBlocksActions = new ArrayDeque<>();
  private long executionNanos;
  private long blockExecutionNanos;
  private long nanosSinceSlowTurn = SLOW_TURN_NANOS;
  private long finishedBlockCount;

  public TaskTurns(TaskContext task, BlockExecutor executor, TaskSteps steps) {
    this.task = task;
    this.executor = executor;
    this.steps = steps;
    scheduler = task.worker().scheduler();
    inbox = task.inbox();
    heldRecords =
        task.worker()
            .limits()
            .getBlockBudget()
            .openAccount(
                task.id().chain(),
                executor::hasRunnableBlock,
                executor::isWaitingForStore,
                task.onBudgetReleased());
    task.onBudgetReleased().setListener(this::scheduleIfRunnable);
    executor.getReplay().onLogAdvanced().setListener(this::scheduleReplay);
  }

  @Override
  public TaskId getId() {
    return task.id();
  }

  @Override
  public CallGuard getCallGuard() {
    return task.callGuard();
  }

  @Override
  public boolean isServing() {
    return task.lifecycle().isServing();
  }

  @Override
  public boolean isSpeculative() {
    return executor.getReplay().isSpeculative();
  }

  @Override
  public boolean hasSealedBlock() {
    return inbox.hasSealedBlock();
  }

  public boolean canProcess() {
    boolean isInBlock = !executor.isBetweenBlocks();
    // A task that holds records must not wait for later chains, which may wait for that memory.
    return executor.hasRunnableBlock()
        && (heldRecords.isHolder() || task.queues().requestStep(isInBlock))
        && heldRecords.requestStep(isInBlock);
  }

  @Override
  public void scheduleIfRunnable() {
    if (canProcess()) {
      scheduler.schedule(this);
    }
  }

  /** Ends the open block, which can then be processed to its end. */
  void sealBlock() {
    task.tracer().onBlocksSealed();
    inbox.sealIfOpen();
    scheduleIfRunnable();
  }

  void sealBlockWithPriority() {
    task.tracer().onBlocksSealed();
    inbox.sealIfOpen();
    if (canProcess()) {
      scheduler.scheduleFirst(this);
    }
  }

  /** Runs all blocks that have not begun with the current version. */
  public void upgradeVersion() {
    task.sleep().wakeUp();
    executor.setVersion(task.pipeline().getLayout().version());
    sealBlock();
  }

  /** Runs {@code action} as soon as no block is half processed, which may be at once. */
  public void runBetweenBlocks(Runnable action) {
    if (executor.isBetweenBlocks()) {
      action.run();
    } else {
      whenBlockEnds(action);
      sealBlock();
    }
  }

  /** Runs {@code action} at once if the task is idle, and otherwise after its next block. */
  public void runAfterNextBlock(Runnable action) {
    if (inbox.peekUnprocessed() == null) {
      action.run();
    } else {
      whenBlockEnds(action);
    }
  }

  /** Like {@link #runAfterNextBlock}, but an idle task waits for its next input. */
  public void whenBlockEnds(Runnable action) {
    betweenBlocksActions.add(action);
  }

  @Override
  public boolean hasActionAfterBlock() {
    return !betweenBlocksActions.isEmpty();
  }

  /** A migration waits for the ends of the task's blocks, so a long one gets more turns. */
  public void setLeaving(boolean isLeaving) {
    scheduler.setLeaving(this, isLeaving);
  }

  /** Releases the block's memory, and runs the actions that have waited for its end. */
  public void finishBlock() {
    finishedBlockCount++;
    blockExecutionNanos = 0;
    heldRecords.setHeldBytes(0);
    while (!betweenBlocksActions.isEmpty()) {
      betweenBlocksActions.removeFirst().run();
    }
  }

  @Override
  public void run(BooleanSupplier shouldYield) {
    boolean hadSealedBlock = hasSealedBlock();
    while (canProcess()) {
      steps.executeBlock(shouldYield);
      if (shouldYield.getAsBoolean() || hadSealedBlock != hasSealedBlock()) {
        break;
      }
    }
    endTurn();
  }

  @Override
  public boolean canRunOffLoop() {
    return canProcess() && executor.canRunOffLoop();
  }

  @Override
  public StepOutcome runOffLoop(BooleanSupplier shouldYield) {
    return executor.runStepsOffLoop(shouldYield);
  }

  @Override
  public void continueOnLoop(StepOutcome outcome) {
    if (executor.hasRunnableBlock()) {
      switch (outcome) {
        case IN_PROGRESS -> {}
        case READS_PENDING -> executor.awaitReads();
        case BLOCK_PROCESSED, CACHE_FULL -> steps.executeBlock(() -> true);
      }
    }
    endTurn();
  }

  @Override
  public int getCoreIndex() {
    return executor.getBinding().getCoreIndex();
  }

  @Override
  public void moveToCore(int index) {
    runBetweenBlocks(
        () -> {
          if (task.lifecycle().isRunning()) {
            task.sleep().wakeUp();
            executor.getBinding().moveToCore(index);
          }
        });
  }

  @Override
  public void addExecutionNanos(long nanos) {
    executionNanos += nanos;
    blockExecutionNanos += nanos;
    nanosSinceSlowTurn = nanos >= SLOW_TURN_NANOS ? 0 : nanosSinceSlowTurn + nanos;
  }

  public long getTotalExecutionNanos() {
    return executionNanos;
  }

  /** Like {@link #getTotalExecutionNanos}, without the current block. */
  public long getFinishedExecutionNanos() {
    return executionNanos - blockExecutionNanos;
  }

  @Override
  public long getBlockExecutionNanos() {
    return blockExecutionNanos;
  }

  @Override
  public boolean hasSlowCalls() {
    return nanosSinceSlowTurn < SLOW_TURN_NANOS;
  }

  @Override
  public long getFinishedBlockCount() {
    return finishedBlockCount;
  }

  public void close() {
    setLeaving(false);
    executor.close();
    heldRecords.setHeldBytes(0);
  }

  private void endTurn() {
    boolean hasEnded = task.lifecycle().isClosed() || task.lifecycle().isStopped();
    heldRecords.setHeldBytes(hasEnded ? 0 : executor.estimateHeldBytes());
    scheduleIfRunnable();
    executor.getReplay().advance();
  }

  /** A replay needs a turn even without a block, since it asks for more at the turn's end. */
  private void scheduleReplay() {
    task.loadSpilledBlocks();
    scheduler.schedule(this);
  }
}

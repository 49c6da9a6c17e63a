package dev.ebb.worker.task;

import dev.ebb.cluster.TaskId;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.operator.CallGuard;
import dev.ebb.worker.context.TaskServices;
import dev.ebb.worker.execution.BlockSample;
import dev.ebb.worker.execution.ExecutorBinding;
import dev.ebb.worker.execution.Replay;
import dev.ebb.worker.execution.SenderVersions;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.input.Inbox;
import dev.ebb.worker.memory.BlockBudget;
import dev.ebb.worker.memory.SampleBudget;
import dev.ebb.worker.memory.TaskQueues;
import dev.ebb.worker.output.Outbox;
import dev.ebb.worker.scheduler.ScheduledTask;
import dev.ebb.worker.scheduler.StepOutcome;
import dev.ebb.worker.scheduler.TaskScheduler;
import java.time.Duration;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A task as the scheduler sees it. It decides whether the task's next block can run, and with which
 * version of the pipeline.
 */
final class TaskExecution implements ScheduledTask {
  /** A sample is run many times, so it must not hold a slow record. */
  private static final long MAX_SAMPLE_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long SLOW_TURN_NANOS = Duration.ofMillis(50).toNanos();

  private final Task task;
  private final TaskScheduler scheduler;
  private final TaskState state;
  private final Inbox inbox;
  private final Outbox outbox;
  private final TaskQueues queues;
  private final BlockBudget.Account heldRecords;
  private final LongSupplier outboxLimitBytes;
  private final Replay replay;
  private final ExecutorBinding binding;
  private final BlockRunner runner;
  private final SampleBudget.Slot sample;
  private int version;
  private long executionNanos;
  private long blockExecutionNanos;
  private long nanosSinceSlowTurn = SLOW_TURN_NANOS;
  private long finishedBlockCount;

  TaskExecution(
      Task task,
      TaskServices services,
      TaskState state,
      Inbox inbox,
      Outbox outbox,
      TaskQueues queues,
      ExecutorBinding binding) {
    this.task = task;
    this.state = state;
    this.inbox = inbox;
    this.outbox = outbox;
    this.queues = queues;
    this.binding = binding;
    scheduler = services.scheduler();
    outboxLimitBytes = services.limits()::getOutboxBytes;
    heldRecords =
        services
            .limits()
            .getBlockBudget()
            .openAccount(
                task.getId().chain(),
                this::hasRunnableBlock,
                this::isWaitingForStore,
                this::scheduleIfRunnable);
    replay = task.getReplay();
    sample = services.limits().getSampleBudget().createSlot();
    version = services.versions().getLayout().version();
    runner = new BlockRunner(task, services, state, inbox, this::isBoundFor);
  }

  @Override
  public boolean isSpeculative() {
    return replay.isSpeculative();
  }

  @Override
  public TaskId getId() {
    return task.getId();
  }

  @Override
  public CallGuard getCallGuard() {
    return task.getCallGuard();
  }

  @Override
  public boolean isServing() {
    return task.isServing();
  }

  int getVersion() {
    return version;
  }

  /** Sets the version for the blocks that have not begun. A replayed block keeps its own. */
  void setVersion(int version) {
    this.version = version;
  }

  /** Returns when an idle task needs an empty block, for a timer or to change its executor. */
  long getWakeupTimeMs() {
    return binding.getVersion() != version ? 0 : binding.getExecutor().getWakeupTimeMs();
  }

  void runBetweenBlocks(Runnable action) {
    if (runner.isBetweenBlocks()) {
      action.run();
    } else {
      runner.runAfterBlock(action);
      task.sealBlock();
    }
  }

  void runAfterNextBlock(Runnable action) {
    if (inbox.peekUnprocessed() == null) {
      action.run();
    } else {
      runner.runAfterBlock(action);
    }
  }

  void whenBlockEnds(Runnable action) {
    runner.runAfterBlock(action);
  }

  void setLeaving(boolean isLeaving) {
    scheduler.setLeaving(this, isLeaving);
  }

  @Override
  public boolean hasActionAfterBlock() {
    return runner.hasActionAfterBlock();
  }

  void finishBlock(Block block) {
    if (!getCallGuard().listSkippedCalls().isEmpty()) {
      sample.clear(); // A trial of its records could set and fire the skipped timer.
    } else if (block.countRecords() > 0
        && !block.isParsed() // Only the version that parsed them can read such records.
        && runner.getBlockAgeNanos() < MAX_SAMPLE_NANOS) {
      sample.offerBlock(block);
    }
    finishedBlockCount++;
    blockExecutionNanos = 0;
    heldRecords.setHeldBytes(0);
    runner.finishBlock();
  }

  @Nullable BlockSample getSample() {
    Block sampleBlock = sample.getBlock();
    return sampleBlock == null
        ? null
        : new BlockSample(
            sampleBlock,
            binding.getVersion(),
            state.getTableNames(),
            state.getSchemas().takeSnapshot());
  }

  /** Returns the records processed since the last call. */
  long takeRecordCount() {
    return runner.takeRecordCount();
  }

  long getExecutionNanos() {
    return executionNanos;
  }

  @Override
  public void addExecutionNanos(long nanos) {
    executionNanos += nanos;
    blockExecutionNanos += nanos;
    nanosSinceSlowTurn = nanos >= SLOW_TURN_NANOS ? 0 : nanosSinceSlowTurn + nanos;
  }

  @Override
  public boolean hasSlowCalls() {
    return nanosSinceSlowTurn < SLOW_TURN_NANOS;
  }

  @Override
  public long getBlockExecutionNanos() {
    return blockExecutionNanos;
  }

  @Override
  public long getFinishedBlockCount() {
    return finishedBlockCount;
  }

  @Override
  public boolean hasSealedBlock() {
    return inbox.hasSealedBlock();
  }

  boolean isWaitingForStore() {
    return runner.isWaitingForStore();
  }

  @Override
  public void run(BooleanSupplier shouldYield) {
    boolean hadSealedBlock = hasSealedBlock();
    while (canProcess()) {
      runStep(shouldYield);
      if (shouldYield.getAsBoolean() || hadSealedBlock != hasSealedBlock()) {
        break;
      }
    }
    endTurn();
  }

  @Override
  public boolean canRunOffLoop() {
    return canProcess() && findRequiredVersion() == binding.getVersion() && runner.canRunOffLoop();
  }

  @Override
  public StepOutcome runOffLoop(BooleanSupplier shouldYield) {
    return runner.runStepsOffLoop(shouldYield);
  }

  @Override
  public void continueOnLoop(StepOutcome outcome) {
    if (hasRunnableBlock()) {
      runner.handleOutcome(outcome);
    }
    endTurn();
  }

  @Override
  public int getCoreIndex() {
    return binding.getCoreIndex();
  }

  @Override
  public void moveToCore(int index) {
    runBetweenBlocks(
        () -> {
          if (task.isRunning()) {
            task.wakeUp();
            binding.moveToCore(index);
          }
        });
  }

  void close() {
    setLeaving(false);
    runner.releaseReplayBudget();
    heldRecords.setHeldBytes(0);
    sample.clear();
  }

  @Override
  public void scheduleIfRunnable() {
    if (canProcess()) {
      scheduler.schedule(this);
    }
  }

  private void endTurn() {
    heldRecords.setHeldBytes(task.isClosed() || task.isStopped() ? 0 : runner.estimateHeldBytes());
    scheduleIfRunnable();
    replay.advance();
  }

  private void runStep(BooleanSupplier shouldYield) {
    Block block = Objects.requireNonNull(inbox.peekUnprocessed());
    if (!replay.hasChangelog(block)) {
      bindExecutor();
      runner.runStep(shouldYield);
    } else if (runner.checkStoreWritable()) {
      int blockVersion = findRequiredVersion();
      binding.applyChangelog(replay.takeChangelog(block));
      task.finishBlock(block, blockVersion, /* isDurable= */ true);
    }
  }

  /** Returns the version for the next step. The task must have a block. */
  private int findRequiredVersion() {
    return runner.isBetweenBlocks()
        ? replay.getVersion(Objects.requireNonNull(inbox.peekUnprocessed()), version)
        : binding.getVersion();
  }

  private boolean isBoundFor(Block block) {
    return replay.getVersion(block, version) == binding.getVersion()
        && !SenderVersions.hasEarlierSender(block, binding.getVersion());
  }

  private void bindExecutor() {
    int requiredVersion = findRequiredVersion();
    if (requiredVersion != binding.getVersion()) {
      runner.setExecutor(binding.bindVersion(requiredVersion));
    }
  }

  /** Throttling does not delay a replay, which must end before the task can checkpoint. */
  private boolean isBlockedByOutbox(Block block) {
    return outbox.blocksProcessing()
        && (!replay.hasReadPast(block) || outbox.getSizeBytes() >= outboxLimitBytes.getAsLong());
  }

  boolean canProcess() {
    boolean isInBlock = !runner.isBetweenBlocks();
    // A task that holds records must not wait for later chains, which may wait for that memory.
    return hasRunnableBlock()
        && (heldRecords.isHolder() || queues.requestStep(isInBlock))
        && heldRecords.requestStep(isInBlock);
  }

  /** Like {@link #canProcess}, without regard to the worker's budgets. */
  private boolean hasRunnableBlock() {
    Block block = inbox.peekUnprocessed();
    if (block == null
        || !runner.hasWork()
        || (runner.isBetweenBlocks() && inbox.needsSpilledBlock())
        || (runner.isBetweenBlocks() && isBlockedByOutbox(block))
        || !binding.canBind(findRequiredVersion())
        || !binding.loadSenders(block, findRequiredVersion())) {
      return false;
    }
    return task.allowsProcessing(block);
  }
}

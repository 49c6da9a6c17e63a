package dev.ebb.worker.task;

import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.operator.ChainExecutor;
import dev.ebb.runtime.operator.ParsePrefix;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.state.TaskStore;
import dev.ebb.worker.context.TaskServices;
import dev.ebb.worker.execution.Lookahead;
import dev.ebb.worker.external.TaskExternalValues;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.input.BlockCompactor;
import dev.ebb.worker.input.BlockReader;
import dev.ebb.worker.input.Inbox;
import dev.ebb.worker.memory.ReplayBudget;
import dev.ebb.worker.scheduler.StepOutcome;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs a task's blocks through its chain, one batch at a time, and waits when the store must. It
 * starts on a block that is still open, so that little is left to do between a round's start and
 * its commit.
 */
final class BlockRunner {
  private final Task task;
  private final TaskServices services;
  private final TaskState state;
  private final TaskStore store;
  private final Inbox inbox;
  private final Predicate<Block> hasExecutorVersion;
  private final ArrayDeque<Runnable> betweenBlocksActions = new ArrayDeque<>();
  private final ReplayBudget.Reservation reservation;
  private final TaskExternalValues externalValues;
  private ChainExecutor executor;
  private Lookahead lookahead;
  private @Nullable BlockCompactor compactor;
  private @Nullable BlockReader reader;
  private boolean isDrained;
  private boolean isReplayingBatches;
  private boolean isWaitingForStore;
  private long recordCount;
  private long blockStartNanos;

  /**
   * Creates a runner that needs {@link #setExecutor} before its first step.
   *
   * @param hasExecutorVersion tells whether a block is for the executor's version of the pipeline
   */
  @SuppressWarnings("NullAway.Init")
  BlockRunner(
      Task task,
      TaskServices services,
      TaskState state,
      Inbox inbox,
      Predicate<Block> hasExecutorVersion) {
    this.task = task;
    this.services = services;
    this.state = state;
    this.hasExecutorVersion = hasExecutorVersion;
    this.inbox = inbox;
    store = state.getStore();
    externalValues = task.getExternalValues();
    reservation = services.limits().getReplayBudget().createReservation();
  }

  /** Call it between blocks. */
  void setExecutor(ChainExecutor replacement) {
    executor = replacement;
    executor.setExternalValues(externalValues);
    executor.observeStages(task.getTracer()::onStageEnded);
    lookahead =
        new Lookahead(
            task.getId(), services, replacement.getTopology(), state, task.getCallGuard());
    ParsePrefix prefix = replacement.findParsePrefix();
    compactor = prefix == null ? null : new BlockCompactor(prefix, inbox);
  }

  boolean isBetweenBlocks() {
    return reader == null;
  }

  /** Returns the time since the current block began. */
  long getBlockAgeNanos() {
    return services.loop().getNanoTime() - blockStartNanos;
  }

  /** Returns about how much of the heap the records and outputs of the current block take. */
  long estimateHeldBytes() {
    return reader == null ? 0 : executor.estimateHeldBytes();
  }

  boolean isWaitingForStore() {
    return isWaitingForStore;
  }

  boolean hasWork() {
    // The task's next tick asks again.
    if (isWaitingForStore || (isReplayingBatches && isDrained && !reservation.allowsDecoding())) {
      return false;
    }
    return inbox.hasSealedBlock()
        || (reader == null
            ? inbox.getReadyInputCount() > 0
            : !isDrained || reader.getOpenedInputCount() < inbox.getReadyInputCount());
  }

  /** Runs {@code action} when the block in progress has finished. */
  void runAfterBlock(Runnable action) {
    betweenBlocksActions.add(action);
  }

  boolean hasActionAfterBlock() {
    return !betweenBlocksActions.isEmpty();
  }

  void runStep(BooleanSupplier shouldYield) {
    if (!checkStoreWritable()) {
      return;
    }
    if (lookahead.hasWork()) {
      lookahead.runBatchOnCredit(shouldYield);
      waitForReadsAfterLookahead();
    } else {
      handleOutcome(processBatch(shouldYield));
    }
  }

  /** Returns whether the store takes writes, and otherwise waits until it does. */
  boolean checkStoreWritable() {
    boolean isWritable = store.isWritable();
    if (!isWritable) {
      waitForStore(store::whenWritable);
    }
    return isWritable;
  }

  /** Finishes the block, or waits for state, if {@code outcome} requires it. */
  void handleOutcome(StepOutcome outcome) {
    switch (outcome) {
      case IN_PROGRESS -> {}
      case BLOCK_PROCESSED -> {
        Block block = Objects.requireNonNull(reader).getBlock();
        if (compactor != null) {
          compactor.finishBlock(block);
        }
        task.verifyBlock(block); // Leads to finishBlock before the next step.
      }
      case READS_PENDING -> {
        lookahead.addBlocks(
            inbox.listLeadingBlocks().stream().takeWhile(this::canRunAhead).toList());
        waitForReadsAfterLookahead();
      }
      case CACHE_FULL -> runStep(() -> true);
    }
  }

  /** Returns whether the next step is one that {@link #runStepsOffLoop} can take. */
  boolean canRunOffLoop() {
    return store.isWritable() && !lookahead.hasWork();
  }

  /**
   * Takes the steps that touch nothing outside the task, so any thread may call it while the loop
   * waits. The loop must then pass the result to {@link #handleOutcome}.
   */
  StepOutcome runStepsOffLoop(BooleanSupplier shouldYield) {
    StepOutcome outcome;
    do {
      outcome = processBatch(shouldYield);
    } while (outcome == StepOutcome.IN_PROGRESS && hasWork() && !shouldYield.getAsBoolean());
    return outcome;
  }

  void finishBlock() {
    reader = null;
    while (!betweenBlocksActions.isEmpty()) {
      betweenBlocksActions.removeFirst().run();
    }
  }

  /** Lets other tasks decode batches. Call it at the end of each block, and of the task. */
  void releaseReplayBudget() {
    isReplayingBatches = false;
    reservation.setDecodedBytes(0);
  }

  /** Returns the records processed since the last call. */
  long takeRecordCount() {
    long count = recordCount;
    recordCount = 0;
    return count;
  }

  /** Finishes the batch in progress, or offers the next. It may stop early, to yield. */
  private StepOutcome processBatch(BooleanSupplier shouldYield) {
    try {
      if (reader == null && executor.isRewritingState()) {
        task.getChangelogRecorder().endSeries(); // No block's changelog has these writes.
        executor.rewriteState(shouldYield);
        return StepOutcome.IN_PROGRESS;
      }
      return task.getChangelogRecorder().recordStep(() -> advanceBlock(shouldYield));
    } catch (StateUnavailableException e) {
      return e.isCacheFull() ? StepOutcome.CACHE_FULL : StepOutcome.READS_PENDING;
    }
  }

  private StepOutcome advanceBlock(BooleanSupplier shouldYield) {
    BlockReader current = reader != null ? reader : beginBlock();
    if (!isDrained) {
      task.getTracer().onStagesStarted();
      isDrained = executor.drain(shouldYield);
      return StepOutcome.IN_PROGRESS;
    }
    int batchSize = current.offerBatch(executor);
    recordCount += batchSize;
    boolean isFinished = batchSize == 0 && current.isAtEnd() && inbox.hasSealedBlock();
    isDrained = isFinished;
    if (isFinished) {
      executor.finishBlock();
      releaseReplayBudget();
    }
    return isFinished ? StepOutcome.BLOCK_PROCESSED : StepOutcome.IN_PROGRESS;
  }

  private BlockReader beginBlock() {
    Block block = Objects.requireNonNull(inbox.peekUnprocessed());
    var created = new BlockReader(block, services.batchDecoder());
    reader = created;
    isReplayingBatches =
        !task.isServing() && block.inputs().stream().anyMatch(Input.Produced.class::isInstance);
    if (isReplayingBatches) {
      created.observeDecodedBytes(reservation::setDecodedBytes);
    }
    blockStartNanos = services.loop().getNanoTime();
    isDrained = false;
    task.getCallGuard().beginBlock(task.getReplay().findSkippedCalls(block));
    created.beginBlock(executor);
    if (compactor != null) {
      compactor.beginBlock(block);
    }
    return created;
  }

  /** A failure within a repeated block must be that of a repeated call. */
  private boolean canRunAhead(Block block) {
    return hasExecutorVersion.test(block)
        && (!task.getCallGuard().isRepeatingBlock() || task.getReplay().hasReadPast(block));
  }

  private void waitForReadsAfterLookahead() {
    if (!lookahead.hasWork()) {
      boolean isSuperseded =
          executor.getTopology().getVersion() < services.versions().getLayout().version();
      waitForStore(
          action -> {
            Runnable measuredAction = measureWaitForReads(action);
            externalValues.whenMissIsLoaded(
                isSuperseded, () -> lookahead.whenReadsComplete(measuredAction));
          });
    }
  }

  /** Returns an action that reports the wait from now on, and then runs {@code action}. */
  private Runnable measureWaitForReads(Runnable action) {
    int readCount = store.getPendingReadCount();
    long startNanos = services.loop().getNanoTime();
    return () -> {
      inbox
          .getBatchSizer()
          .recordWaitForReads(readCount, services.loop().getNanoTime() - startNanos);
      action.run();
    };
  }

  private void waitForStore(Consumer<Runnable> registration) {
    isWaitingForStore = true;
    task.getTracer().setReadingState(true);
    registration.accept(
        () -> {
          isWaitingForStore = false;
          task.getTracer().setReadingState(false);
          task.advance();
        });
  }
}

package dev.ebb.worker.execution;

import dev.ebb.cluster.TaskId;
import dev.ebb.runtime.call.CallGuard;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.runtime.operator.ChainExecutor;
import dev.ebb.runtime.operator.ReadAhead;
import dev.ebb.worker.context.PipelineContext;
import dev.ebb.worker.context.WorkerResources;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.Input;
import dev.ebb.worker.input.BlockReader;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a stalled task's queued blocks without any effect, to start the remote reads that they will
 * need. Otherwise each block would wait for its own round trips, and a task would fall behind for
 * good once those take longer than a flush interval. It takes no more time than the task has
 * waited, and far less on a busy worker, so a task with costly records and rare misses hardly runs
 * any record twice.
 */
public final class Lookahead {
  /** Bounds the CPU time that one stall spends on running records twice. */
  private static final int MAX_RECORD_COUNT = 8192;

  private static final long MAX_CREDIT_NANOS = Duration.ofMillis(50).toNanos();

  /** While other tasks keep the loop busy, a wait wastes no CPU time, but a second run does. */
  private static final double BUSY_TIME_DISCOUNT = 0.85;

  /** A task with fewer blocks keeps up, and larger batches overlap its reads at no extra cost. */
  private static final int MIN_BACKLOG_BLOCKS = 3;

  private final TaskId task;
  private final WorkerResources worker;
  private final PipelineContext pipeline;
  private final Topology topology;
  private final TaskState state;
  private final CallGuard callGuard;
  private final ArrayDeque<BlockReader> blocks = new ArrayDeque<>();
  private @Nullable ChainExecutor executor;
  private long endBlockNumber;
  private long creditNanos;

  public Lookahead(
      TaskId task,
      WorkerResources worker,
      PipelineContext pipeline,
      Topology topology,
      TaskState state,
      CallGuard callGuard) {
    this.task = task;
    this.worker = worker;
    this.pipeline = pipeline;
    this.topology = topology;
    this.state = state;
    this.callGuard = callGuard;
  }

  /** Takes the blocks that it has not seen from {@code queued}, of which the first is stalled. */
  public void addBlocks(List<Block> queued) {
    if (creditNanos < 0 || queued.size() < MIN_BACKLOG_BLOCKS || !topology.graph().mayReadAhead()) {
      return;
    }
    long recordCount = 0;
    for (int index = 0; index < queued.size() && recordCount < MAX_RECORD_COUNT; index++) {
      Block block = queued.get(index);
      recordCount += block.countRecords();
      // The stalled call has already started the reads of its own batch.
      if (block.number() >= endBlockNumber && (index > 0 || hasManyBatches(block))) {
        addBlock(block);
      }
    }
  }

  public void addBlock(Block block) {
    blocks.add(new BlockReader(block, worker.batchDecoder()));
    endBlockNumber = block.number() + 1;
  }

  public boolean hasWork() {
    return !blocks.isEmpty();
  }

  /** Runs {@code action} once the store has its blocks, and credits the time until then. */
  public void whenReadsComplete(Runnable action) {
    long startNanos = getCreditClockNanos();
    state
        .getStore()
        .whenReadsComplete(
            () -> {
              creditNanos =
                  Math.min(creditNanos + getCreditClockNanos() - startNanos, MAX_CREDIT_NANOS);
              action.run();
            });
  }

  /** Like {@link #runBatch}, and drops the remaining blocks once the credit is used up. */
  public void runBatchOnCredit(BooleanSupplier shouldYield) {
    long startNanos = worker.loop().getNanoTime();
    ReadAhead.runCalls(topology.graph(), () -> runBatch(shouldYield), state.getStore()::rollback);
    creditNanos -= worker.loop().getNanoTime() - startNanos;
    if ((creditNanos < 0 || !topology.graph().mayReadAhead()) && hasWork()) {
      endBlockNumber = blocks.getFirst().getBlock().number() + 1;
      blocks.clear();
    }
  }

  /** Runs one batch, or as much of it as {@code shouldYield} allows. */
  public void runBatch(BooleanSupplier shouldYield) {
    if (executor == null) {
      executor = ChainExecutor.createSpeculative(task, topology, state);
      executor.setCallGuard(callGuard);
      executor.setExternalValues(pipeline.externalValues());
    }
    if (executor.drain(shouldYield)) {
      BlockReader reader = blocks.getFirst();
      executor.beginBlock(reader.getBlock().number(), reader.getBlock().timeMs());
      if (reader.offerBatch(executor) == 0 && reader.isAtEnd()) {
        blocks.removeFirst();
      }
    }
  }

  private static boolean hasManyBatches(Block block) {
    return block.countRecords() >= 2 * ChainExecutor.BATCH_SIZE
        && block.inputs().stream().noneMatch(Input.BatchLimit.class::isInstance);
  }

  private long getCreditClockNanos() {
    return worker.loop().getNanoTime() - (long) (BUSY_TIME_DISCOUNT * worker.loop().getBusyNanos());
  }
}

package dev.ebb.worker.task;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.state.TaskStore;
import dev.ebb.worker.keyed.TaskState;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Runs a sample of a task's input without any effect, until the JVM has compiled the chain. A new
 * JVM is many times slower at first, so a task that resumed on it at once would fall behind.
 */
public final class WarmUp {
  private static final long RECORDS_PER_CHAIN = 20_000;
  private static final long MAX_NANOS_PER_CHAIN = Duration.ofSeconds(2).toNanos();
  private static final long TIME_SLICE_NANOS = Duration.ofMillis(2).toNanos();

  /** A recent block of a task, and the names that its store's keys refer to. */
  public record Sample(Block block, List<String> tableNames) {}

  private final TaskServices services;
  private final long[] recordCountsByChain;
  private final long[] nanosByChain;

  public WarmUp(TaskServices services) {
    this.services = services;
    recordCountsByChain = new long[services.topology().shardCounts().size()];
    nanosByChain = new long[recordCountsByChain.length];
  }

  /** Runs {@code onWarm} when the chain is warm, unless {@code isCancelled} holds before that. */
  public void warmChain(
      TaskId task, TaskStore store, Sample sample, BooleanSupplier isCancelled, Runnable onWarm) {
    var lookahead = new Lookahead(task, services, new TaskState(store, sample.tableNames));
    runTimeSlice(task.chain(), lookahead, sample.block, isCancelled, onWarm);
  }

  private void runTimeSlice(
      int chain, Lookahead lookahead, Block block, BooleanSupplier isCancelled, Runnable onWarm) {
    if (isCancelled.getAsBoolean()) {
      return;
    }
    if (recordCountsByChain[chain] >= RECORDS_PER_CHAIN
        || nanosByChain[chain] >= MAX_NANOS_PER_CHAIN) {
      onWarm.run();
      return;
    }
    EventLoop loop = services.loop();
    long startNanos = loop.getNanoTime();
    BooleanSupplier shouldYield = () -> loop.getNanoTime() - startNanos >= TIME_SLICE_NANOS;
    while (recordCountsByChain[chain] < RECORDS_PER_CHAIN && !shouldYield.getAsBoolean()) {
      if (!lookahead.hasWork()) {
        lookahead.addBlock(block);
        recordCountsByChain[chain] += block.countRecords();
      }
      lookahead.runBatch(shouldYield);
    }
    nanosByChain[chain] += loop.getNanoTime() - startNanos;
    loop.schedule(Duration.ZERO, () -> runTimeSlice(chain, lookahead, block, isCancelled, onWarm));
  }
}

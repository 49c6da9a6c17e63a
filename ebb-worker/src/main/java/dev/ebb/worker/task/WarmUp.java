package dev.ebb.worker.task;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.state.TaskStore;
import dev.ebb.worker.keyed.TaskState;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Runs a sample of a task's input without any effect, until this JVM is about as fast at it as the
 * task's owner. A new JVM is many times slower at first, so a task that resumed on it at once would
 * fall behind. The owner stays loaded meanwhile, so a longer warm-up does harm.
 */
public final class WarmUp {
  private static final long MAX_NANOS_PER_CHAIN = Duration.ofSeconds(1).toNanos();
  private static final long TIME_SLICE_NANOS = Duration.ofMillis(2).toNanos();

  /** How much slower than the owner a pass over the sample may be. */
  private static final int MAX_SLOWDOWN = 2;

  /**
   * A recent block of a task.
   *
   * @param tableNames the names that the keys of the task's store refer to
   * @param nanosPerRecord the task's recent execution time on its owner
   */
  public record Sample(Block block, List<String> tableNames, long nanosPerRecord) {}

  private final TaskServices services;
  private final boolean[] isWarmByChain;
  private final long[] nanosByChain;

  public WarmUp(TaskServices services) {
    this.services = services;
    isWarmByChain = new boolean[services.topology().shardCounts().size()];
    nanosByChain = new long[isWarmByChain.length];
  }

  /** Runs {@code onWarm} when the chain is warm, unless {@code isCancelled} holds before that. */
  public void warmChain(
      TaskId task, TaskStore store, Sample sample, BooleanSupplier isCancelled, Runnable onWarm) {
    var lookahead = new Lookahead(task, services, new TaskState(store, sample.tableNames));
    new Job(task.chain(), lookahead, sample, isCancelled, onWarm).runTimeSlice();
  }

  private final class Job {
    private final int chain;
    private final Lookahead lookahead;
    private final Sample sample;
    private final BooleanSupplier isCancelled;
    private final Runnable onWarm;
    private long passNanos;

    Job(
        int chain,
        Lookahead lookahead,
        Sample sample,
        BooleanSupplier isCancelled,
        Runnable onWarm) {
      this.chain = chain;
      this.lookahead = lookahead;
      this.sample = sample;
      this.isCancelled = isCancelled;
      this.onWarm = onWarm;
    }

    void runTimeSlice() {
      if (isCancelled.getAsBoolean()) {
        return;
      }
      if (isWarmByChain[chain] || nanosByChain[chain] >= MAX_NANOS_PER_CHAIN) {
        onWarm.run();
        return;
      }
      EventLoop loop = services.loop();
      long startNanos = loop.getNanoTime();
      BooleanSupplier shouldYield = () -> loop.getNanoTime() - startNanos >= TIME_SLICE_NANOS;
      if (!lookahead.hasWork()) {
        lookahead.addBlock(sample.block);
        passNanos = 0;
      }
      while (lookahead.hasWork() && !shouldYield.getAsBoolean()) {
        lookahead.runBatch(shouldYield);
      }
      long elapsedNanos = loop.getNanoTime() - startNanos;
      passNanos += elapsedNanos;
      nanosByChain[chain] += elapsedNanos;
      if (!lookahead.hasWork()) {
        long nanosPerRecord = passNanos / Math.max(sample.block.countRecords(), 1);
        isWarmByChain[chain] |= nanosPerRecord / MAX_SLOWDOWN <= sample.nanosPerRecord;
      }
      loop.schedule(Duration.ZERO, this::runTimeSlice);
    }
  }
}

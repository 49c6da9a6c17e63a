package dev.ebb.worker.task;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.state.TaskStore;
import dev.ebb.worker.keyed.TaskState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Runs a sample of an arriving task's input without any effect, so that a new JVM compiles the
 * chain while it has nothing else to do. No migration waits for it, since the source stays loaded
 * meanwhile.
 */
public final class WarmUp {
  /** Enough for the optimizing compiler to take up every method of the chain. */
  private static final long RECORDS_PER_CHAIN = 100_000;

  private static final long TIME_SLICE_NANOS = Duration.ofMillis(2).toNanos();

  /** Leaves most of the core to the compiler. */
  private static final int IDLE_TIME_FACTOR = 3;

  /** A recent block of a task, and the names that its store's keys refer to. */
  public record Sample(Block block, List<String> tableNames) {}

  private record Job(int chain, Lookahead lookahead, Block block, BooleanSupplier isCancelled) {}

  private final TaskServices services;
  private final long[] recordCountsByChain;
  private final ArrayDeque<Job> jobs = new ArrayDeque<>();

  public WarmUp(TaskServices services) {
    this.services = services;
    recordCountsByChain = new long[services.topology().shardCounts().size()];
  }

  /**
   * Runs {@code sample} in the background, until the chain is warm or {@code isCancelled} holds.
   */
  public void addSample(TaskId task, TaskStore store, Sample sample, BooleanSupplier isCancelled) {
    var lookahead = new Lookahead(task, services, new TaskState(store, sample.tableNames));
    jobs.add(new Job(task.chain(), lookahead, sample.block, isCancelled));
    if (jobs.size() == 1) {
      services.loop().schedule(Duration.ZERO, this::runTimeSlice);
    }
  }

  private void runTimeSlice() {
    jobs.removeIf(job -> isWarm(job) || job.isCancelled.getAsBoolean());
    Job job = jobs.pollFirst();
    if (job == null) {
      return;
    }
    jobs.add(job);
    EventLoop loop = services.loop();
    long startNanos = loop.getNanoTime();
    BooleanSupplier shouldYield = () -> loop.getNanoTime() - startNanos >= TIME_SLICE_NANOS;
    if (!job.lookahead.hasWork()) {
      job.lookahead.addBlock(job.block);
      recordCountsByChain[job.chain] += Math.max(job.block.countRecords(), 1);
    }
    while (job.lookahead.hasWork() && !shouldYield.getAsBoolean()) {
      job.lookahead.runBatch(shouldYield);
    }
    long elapsedNanos = Math.max(loop.getNanoTime() - startNanos, TIME_SLICE_NANOS / 4);
    loop.schedule(Duration.ofNanos(IDLE_TIME_FACTOR * elapsedNanos), this::runTimeSlice);
  }

  private boolean isWarm(Job job) {
    return recordCountsByChain[job.chain] >= RECORDS_PER_CHAIN;
  }
}

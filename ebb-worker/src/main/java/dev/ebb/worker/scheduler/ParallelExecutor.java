package dev.ebb.worker.scheduler;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.state.engine.StateEngine;
import dev.ebb.worker.metrics.WorkerMetrics;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the blocks of a worker's tasks on several cores, while the loop waits. Nothing else runs
 * meanwhile, and a block touches only its own task, so tasks need no locks. Each core has its own
 * instance of the pipeline, so user code is never called concurrently. See {@code
 * journal/decisions/multi-core-workers.md}.
 */
public final class ParallelExecutor {
  /** What a task has thrown. */
  record Crash(ScheduledTask task, Throwable error) {}

  private final EventLoop loop;
  private final int coreCount;
  private final StateEngine stateEngine;
  private final WorkerMetrics metrics;
  private final CoreBalancer<ScheduledTask> balancer;
  private final RunningTasks runningTasks;
  private int nextCoreIndex;

  public ParallelExecutor(
      EventLoop loop, int coreCount, StateEngine stateEngine, WorkerMetrics metrics) {
    this.loop = loop;
    this.coreCount = coreCount;
    this.stateEngine = stateEngine;
    this.metrics = metrics;
    runningTasks = new RunningTasks(loop, coreCount);
    balancer =
        new CoreBalancer<>(coreCount, ScheduledTask::getCoreIndex, ScheduledTask::moveToCore);
  }

  public RunningTasks getRunningTasks() {
    return runningTasks;
  }

  int getCoreCount() {
    return coreCount;
  }

  /** Returns the core of a new task. */
  public int assignCore() {
    nextCoreIndex = (nextCoreIndex + 1) % getCoreCount();
    return nextCoreIndex;
  }

  /**
   * Has each core run its share of {@code tasks} in order, each to the end of its block, until
   * {@code shouldYield} holds. After a crash, the tasks and their stores must not be used again.
   *
   * @param onExecuted receives each task that has run, and its outcome
   */
  Optional<Crash> executeBlocks(
      Collection<ScheduledTask> tasks,
      BooleanSupplier shouldYield,
      BiConsumer<ScheduledTask, StepOutcome> onExecuted) {
    var jobsByCore = new TreeMap<Integer, CoreJob>();
    for (ScheduledTask task : tasks) {
      jobsByCore
          .computeIfAbsent(task.getCoreIndex(), _ -> new CoreJob(shouldYield))
          .tasks
          .add(task);
    }
    List<CoreJob> jobs = List.copyOf(jobsByCore.values());
    stateEngine.beginParallelAccess();
    loop.runInParallel(jobs);
    for (CoreJob job : jobs) {
      if (job.crash != null) {
        return Optional.of(job.crash);
      }
    }
    long nowNanos = loop.getNanoTime();
    metrics.addJoinNanos(nowNanos - jobs.getFirst().endNanos);
    stateEngine.endParallelAccess();
    for (CoreJob job : jobs) {
      for (Result result : job.results) {
        result.task.addExecutionNanos(result.nanos);
        balancer.recordExecution(result.task, result.nanos);
        onExecuted.accept(result.task, result.outcome);
      }
    }
    balancer.rebalanceIfDue(nowNanos);
    return Optional.empty();
  }

  private record Result(ScheduledTask task, long nanos, StepOutcome outcome) {}

  private final class CoreJob implements Runnable {
    final List<ScheduledTask> tasks = new ArrayList<>();
    final List<Result> results = new ArrayList<>();
    final BooleanSupplier shouldYield;
    @Nullable Crash crash;
    long endNanos;

    CoreJob(BooleanSupplier shouldYield) {
      this.shouldYield = shouldYield;
    }

    @Override
    public void run() {
      endNanos = loop.getNanoTime();
      for (ScheduledTask task : tasks) {
        int coreIndex = runningTasks.beginTurn(task);
        try {
          StepOutcome outcome = task.runOffLoop(shouldYield);
          long startNanos = endNanos;
          endNanos = loop.getNanoTime();
          results.add(new Result(task, endNanos - startNanos, outcome));
        } catch (Throwable error) {
          crash = new Crash(task, error);
          return;
        } finally {
          runningTasks.endTurn(coreIndex);
        }
        if (shouldYield.getAsBoolean()) {
          return;
        }
      }
    }
  }
}

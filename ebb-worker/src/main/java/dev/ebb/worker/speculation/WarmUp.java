package dev.ebb.worker.speculation;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.background.BackgroundJob;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.deploy.LoadedPipeline;
import dev.ebb.runtime.call.CallGuard;
import dev.ebb.runtime.graph.Speculation;
import dev.ebb.runtime.graph.StageGraph;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.keyed.TaskState;
import dev.ebb.state.TaskStore;
import dev.ebb.worker.context.PipelineContext;
import dev.ebb.worker.context.WorkerResources;
import dev.ebb.worker.execution.BlockSample;
import dev.ebb.worker.execution.Lookahead;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.task.Task;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Runs tasks' latest inputs without any effect, so that the JVM compiles the pipeline's next
 * version, or the chain of a standby, before it gets the load.
 */
public final class WarmUp {
  /** Enough for the optimizing compiler to compile every method of the chain. */
  private static final long RECORDS_PER_CHAIN = 100_000;

  /** A smaller block counts as this many records, since a light load needs little compiled code. */
  private static final long MIN_BLOCK_RECORDS = 500;

  private static final long TIME_SLICE_NANOS = Duration.ofMillis(2).toNanos();

  /** Leaves most of the core to the compiler. */
  private static final int IDLE_TIME_FACTOR = 3;

  /** A slice costs its own time, and at least as much again in the compilers. */
  private static final long SLICE_COST_NANOS = 2 * TIME_SLICE_NANOS;

  /** The code of one chain, in one core's instance of the pipeline. */
  private record Code(int chain, int coreIndex) {}

  private record Job(
      Code code,
      StageGraph graph,
      TaskStore store,
      Lookahead lookahead,
      Block block,
      BooleanSupplier isCancelled) {}

  private final WorkerResources resources;
  private final PipelineContext pipeline;
  private final Executor sliceExecutor;
  private final Map<Code, Long> recordCounts = new HashMap<>();
  private final ArrayDeque<Job> jobs = new ArrayDeque<>();
  private final CompletableFuture<Void> completion = new CompletableFuture<>();

  private WarmUp(WorkerResources resources, PipelineContext pipeline, Executor sliceExecutor) {
    this.sliceExecutor = sliceExecutor;
    this.resources = resources;
    this.pipeline = pipeline;
  }

  /**
   * Runs the latest inputs of {@code tasks} through the next version. The future fails with
   * whatever that throws, which would otherwise stop the tasks.
   */
  public static CompletableFuture<Void> runCandidate(
      WorkerResources resources,
      PipelineContext pipeline,
      List<Task> tasks,
      LoadedPipeline candidate,
      BooleanSupplier isCancelled) {
    var warmUp = new WarmUp(resources, pipeline, Runnable::run);
    for (Task task : tasks) {
      BlockSample sample = task.getExecutor().getSample();
      if (sample != null && task.isRunning()) {
        int coreIndex = task.getTurns().getCoreIndex();
        warmUp.addJob(
            task.getId(),
            coreIndex,
            candidate.topologies().get(coreIndex),
            task.getStore(),
            sample,
            () -> isCancelled.getAsBoolean() || !task.isRunning() || !task.getStore().isWritable());
      }
    }
    return warmUp.getCompletion();
  }

  /**
   * Runs {@code sample} on the {@code store} of a standby, in each core's instance of its version,
   * as steps of {@code job}.
   */
  public static CompletableFuture<Void> runStandby(
      WorkerResources resources,
      PipelineContext pipeline,
      BackgroundJob job,
      TaskId task,
      TaskStore store,
      BlockSample sample,
      BooleanSupplier isCancelled) {
    var warmUp = new WarmUp(resources, pipeline, slice -> job.submitStep(SLICE_COST_NANOS, slice));
    for (int coreIndex = 0; coreIndex < pipeline.versions().getCoreCount(); coreIndex++) {
      Topology topology = pipeline.versions().findTopology(sample.version(), coreIndex);
      if (topology != null && topology.graph().mayReadAhead()) {
        warmUp.addJob(task, coreIndex, topology, store, sample, isCancelled);
      }
    }
    return warmUp.getCompletion();
  }

  private CompletableFuture<Void> getCompletion() {
    return jobs.isEmpty() ? CompletableFuture.completedFuture(null) : completion;
  }

  private void addJob(
      TaskId task,
      int coreIndex,
      Topology topology,
      TaskStore store,
      BlockSample sample,
      BooleanSupplier isCancelled) {
    var state = new TaskState(store, sample.tableNames(), sample.stateSchemas());
    state.enableStackProbe();
    var lookahead =
        new Lookahead(task, resources, pipeline, topology, state, new CallGuard(Runnable::run));
    jobs.add(
        new Job(
            new Code(task.chain(), coreIndex),
            topology.graph(),
            store,
            lookahead,
            sample.block(),
            isCancelled));
    if (jobs.size() == 1) {
      scheduleTimeSlice(Duration.ZERO);
    }
  }

  private void scheduleTimeSlice(Duration delay) {
    resources.loop().schedule(delay, () -> sliceExecutor.execute(this::runTimeSlice));
  }

  private void runTimeSlice() {
    jobs.removeIf(job -> isWarm(job) || job.isCancelled.getAsBoolean());
    Job job = jobs.pollFirst();
    if (job == null) {
      completion.complete(null);
      return;
    }
    jobs.add(job);
    EventLoop loop = resources.loop();
    long startNanos = loop.getNanoTime();
    BooleanSupplier shouldYield = () -> loop.getNanoTime() - startNanos >= TIME_SLICE_NANOS;
    if (!job.lookahead.hasWork()) {
      job.lookahead.addBlock(job.block);
      recordCounts.merge(
          job.code, Math.max(job.block.countRecords(), MIN_BLOCK_RECORDS), Long::sum);
    }
    try (var _ = Speculation.begin(job.graph)) {
      TrialRun.callOnStore(
          job.store,
          () -> {
            while (job.lookahead.hasWork() && !shouldYield.getAsBoolean()) {
              job.lookahead.runBatch(shouldYield);
            }
            return true;
          });
    } catch (Throwable e) {
      if (!job.graph.hasAbandonedCall() || TrialRun.hasCorruptedWorker(e)) {
        jobs.clear();
        completion.completeExceptionally(e);
        return;
      }
    }
    if (job.graph.hasAbandonedCall()) {
      // The sample does not follow the state, so that is no fault of the code.
      jobs.clear();
      completion.complete(null);
      return;
    }
    long elapsedNanos = Math.max(loop.getNanoTime() - startNanos, TIME_SLICE_NANOS / 4);
    scheduleTimeSlice(Duration.ofNanos(IDLE_TIME_FACTOR * elapsedNanos));
  }

  private boolean isWarm(Job job) {
    return recordCounts.getOrDefault(job.code, 0L) >= RECORDS_PER_CHAIN;
  }
}

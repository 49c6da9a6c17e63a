package dev.ebb.worker.speculation;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.deploy.LoadedPipeline;
import dev.ebb.deploy.PipelineVersions;
import dev.ebb.runtime.graph.Speculation;
import dev.ebb.runtime.graph.StageGraph;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.operator.TracedTimers;
import dev.ebb.state.TaskStore;
import dev.ebb.worker.context.PipelineContext;
import dev.ebb.worker.context.WorkerResources;
import dev.ebb.worker.execution.BlockSample;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.task.Task;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Runs the tasks' latest inputs through the current version and the next one, to find a record to
 * which they give different keys. Such a record would no longer find its state.
 */
public final class KeyComparison {
  private static final long DURATION_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long TIME_SLICE_NANOS = Duration.ofMillis(2).toNanos();
  private static final int IDLE_TIME_FACTOR = 3;

  /** A traced record runs through all stages of its chain, and fires timers. */
  private static final int SLOW_CALL_FACTOR = 10;

  /** The next version may be slow in any way, so only the record timeout limits it. */
  private static final Duration NEXT_VERSION_TIMEOUT = ChronoUnit.FOREVER.getDuration();

  /** The keys that the two versions derive from one input record, at the link {@code linkName}. */
  public record Mismatch(String linkName, Set<String> currentKeys, Set<String> nextKeys) {}

  private record Job(Task task, KeyTracer current, KeyTracer next, TracedTimers timers) {}

  private final WorkerResources resources;
  private final PipelineContext pipeline;
  private final Supplier<List<Task>> tasks;
  private final LoadedPipeline candidate;
  private final BooleanSupplier isCancelled;
  private final Duration currentVersionTimeout;
  private final long deadlineNanos;
  private final ArrayDeque<Job> jobs = new ArrayDeque<>();
  private final Map<TaskId, Long> sampledBlockNumbers = new HashMap<>();
  private final CompletableFuture<Optional<Mismatch>> result = new CompletableFuture<>();

  private KeyComparison(
      WorkerResources resources,
      PipelineContext pipeline,
      Supplier<List<Task>> tasks,
      LoadedPipeline candidate,
      Duration longestCall,
      BooleanSupplier isCancelled) {
    currentVersionTimeout = Speculation.TIMEOUT.plus(longestCall.multipliedBy(SLOW_CALL_FACTOR));
    this.resources = resources;
    this.pipeline = pipeline;
    this.tasks = tasks;
    this.candidate = candidate;
    this.isCancelled = isCancelled;
    deadlineNanos = resources.loop().getNanoTime() + DURATION_NANOS;
  }

  /**
   * Compares in the background. The future fails with whatever the next version throws, or with a
   * {@link Speculation.AbandonedError} if either version does not return.
   *
   * @param longestCall of the real ones on this worker, which tells a loop from a slow call
   */
  public static CompletableFuture<Optional<Mismatch>> findMismatch(
      WorkerResources resources,
      PipelineContext pipeline,
      Supplier<List<Task>> tasks,
      LoadedPipeline candidate,
      Duration longestCall,
      BooleanSupplier isCancelled) {
    var comparison =
        new KeyComparison(resources, pipeline, tasks, candidate, longestCall, isCancelled);
    comparison.runTimeSlice();
    return comparison.result;
  }

  private void runTimeSlice() {
    EventLoop loop = resources.loop();
    long startNanos = loop.getNanoTime();
    if (isCancelled.getAsBoolean() || startNanos - deadlineNanos >= 0) {
      result.complete(Optional.empty());
      return;
    }
    try {
      if (jobs.isEmpty()) {
        tasks.get().forEach(this::addJob);
      }
      while (!jobs.isEmpty()
          && !result.isDone()
          && loop.getNanoTime() - startNanos < TIME_SLICE_NANOS) {
        runStep(jobs.removeFirst());
      }
    } catch (Throwable e) {
      result.completeExceptionally(e);
    }
    if (!result.isDone()) {
      long elapsedNanos = Math.max(loop.getNanoTime() - startNanos, TIME_SLICE_NANOS);
      loop.schedule(Duration.ofNanos(IDLE_TIME_FACTOR * elapsedNanos), this::runTimeSlice);
    }
  }

  private void addJob(Task task) {
    BlockSample sample = task.getExecutor().getSample();
    PipelineVersions versions = pipeline.versions();
    Topology current =
        versions.findTopology(versions.getLayout().version(), task.getTurns().getCoreIndex());
    if (sample == null || current == null || !isReadable(task) || isUnrepeatable(task, current)) {
      return;
    }
    Block block = sample.block();
    if (!Objects.equals(sampledBlockNumbers.put(task.getId(), block.number()), block.number())) {
      Topology next = candidate.topologies().get(task.getTurns().getCoreIndex());
      var timers = new TracedTimers();
      jobs.add(
          new Job(
              task,
              new KeyTracer(task, block, current, resources, pipeline, timers),
              new KeyTracer(task, block, next, resources, pipeline, timers),
              timers));
    }
  }

  /** A chain that selects no keys is not worth a failover, if its version has hung before. */
  private boolean isUnrepeatable(Task task, Topology current) {
    StageGraph graph = current.graph();
    return pipeline.versions().isUnrepeatable(task.getId().chain())
        || (!graph.mayReadAhead()
            && current.getChain(task.getId()).stages().stream().noneMatch(graph::feedsKeySelector));
  }

  private void runStep(Job job) {
    if (job.current.isAtEnd() || !isReadable(job.task)) {
      return;
    }
    TaskStore store = job.task.getStore();
    Map<Integer, Set<String>> currentKeys;
    try {
      job.timers.beginCurrentVersion();
      currentKeys =
          TrialRun.callOnStore(store, () -> job.current.traceRecord(currentVersionTimeout));
    } catch (Speculation.AbandonedError e) {
      pipeline.versions().addUnrepeatableChain(job.task.getId().chain());
      throw e;
    } catch (Throwable e) {
      if (TrialRun.hasCorruptedWorker(e)) {
        throw e;
      }
      return; // The record does not fit the later state, or the next version is the repair.
    }
    job.timers.beginNextVersion();
    Map<Integer, Set<String>> nextKeys =
        TrialRun.callOnStore(store, () -> job.next.traceRecord(NEXT_VERSION_TIMEOUT));
    currentKeys.forEach(
        (link, keys) -> compareKeys(link, keys, nextKeys.getOrDefault(link, Set.of())));
    jobs.add(job);
  }

  /** A version may filter out more records or emit more, but not replace one key by another. */
  private void compareKeys(int linkIndex, Set<String> currentKeys, Set<String> nextKeys) {
    if (!currentKeys.containsAll(nextKeys) && !nextKeys.containsAll(currentKeys)) {
      String linkName = pipeline.versions().getLayout().links().get(linkIndex).name();
      result.complete(Optional.of(new Mismatch(linkName, currentKeys, nextKeys)));
    }
  }

  private static boolean isReadable(Task task) {
    return task.isRunning() && task.getStore().isWritable();
  }
}

package dev.ebb.worker.standby;

import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.background.BackgroundJob;
import dev.ebb.cluster.background.BackgroundScheduler.Priority;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.runtime.call.UserCode;
import dev.ebb.state.TaskStore;
import dev.ebb.worker.context.PipelineContext;
import dev.ebb.worker.context.WorkerResources;
import dev.ebb.worker.execution.BlockSample;
import dev.ebb.worker.ownership.TaskTable;
import dev.ebb.worker.ownership.WorkerServices;
import dev.ebb.worker.speculation.TrialRun;
import dev.ebb.worker.speculation.WarmUp;
import dev.ebb.worker.task.Task;
import dev.ebb.worker.warmup.WarmUpController;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the JVM compile the chains of which a worker holds standbys and runs no task. It repeats a
 * copy of one block that the owner has processed, without any effect, once per chain and version.
 */
final class ChainWarmUps {
  private static final Logger LOG = LoggerFactory.getLogger(ChainWarmUps.class);
  private static final long REQUEST_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(60).toNanos();

  /** A task with smaller blocks has so little load that interpreted code suffices. */
  private static final int MIN_SAMPLE_RECORDS = 100;

  private final WorkerResources resources;
  private final PipelineContext pipeline;
  private final BackgroundJob job;
  private final TaskTable table;
  private final WarmUpController jvmWarmUp;
  private final Runnable onCorrupted;
  private final Map<Integer, Integer> warmVersionsByChain = new HashMap<>();
  private long nextRequestNanos;
  private boolean isRunning;

  /** {@code onCorrupted} must stop the worker at once, whose stores may be half updated. */
  ChainWarmUps(
      WorkerServices worker, TaskTable table, WarmUpController jvmWarmUp, Runnable onCorrupted) {
    this.jvmWarmUp = jvmWarmUp;
    this.onCorrupted = onCorrupted;
    resources = worker.resources();
    pipeline = worker.pipeline();
    job = worker.background().createJob(Priority.WARM_UP);
    this.table = table;
    nextRequestNanos = resources.loop().getNanoTime();
  }

  /** Returns the sample with which the owner of {@code task} answers a request, or null. */
  static @Nullable BlockSample findSample(Task task) {
    BlockSample sample = task.getExecutor().getSample();
    return sample != null && sample.block().countRecords() >= MIN_SAMPLE_RECORDS ? sample : null;
  }

  /** Returns whether the caller should now ask for a sample of {@code chain}. */
  boolean tryRequestSample(int chain) {
    long nowNanos = resources.loop().getNanoTime();
    // The warm-up of a new JVM runs the same instances of the pipeline on other threads.
    if (isRunning || jvmWarmUp.isRunning() || nowNanos - nextRequestNanos < 0 || isWarm(chain)) {
      return false;
    }
    if (table.hasTaskOfChain(chain)) {
      warmVersionsByChain.put(chain, getVersion());
      return false;
    }
    // Chains without a sample must not always take the turn of the others.
    nextRequestNanos = nowNanos + resources.loop().getRandom().nextLong(REQUEST_INTERVAL_NANOS);
    return true;
  }

  /** Runs {@code sample} on a standby's {@code store}, for as long as that {@code isUsable}. */
  void runSample(TaskId task, TaskStore store, BlockSample sample, BooleanSupplier isUsable) {
    if (isRunning || isWarm(task.chain()) || sample.version() != getVersion()) {
      return;
    }
    isRunning = true;
    warmVersionsByChain.put(task.chain(), sample.version());
    EventLoop loop = resources.loop();
    long deadlineNanos = loop.getNanoTime() + TIMEOUT_NANOS;
    BooleanSupplier isCancelled =
        () ->
            !isUsable.getAsBoolean()
                || !store.isWritable()
                || loop.getNanoTime() - deadlineNanos >= 0;
    var _ =
        WarmUp.runStandby(resources, pipeline, job, task, store, sample, isCancelled)
            .whenComplete((_, failure) -> finishWarmUp(task, failure));
  }

  private void finishWarmUp(TaskId task, @Nullable Throwable failure) {
    isRunning = false;
    nextRequestNanos = resources.loop().getNanoTime();
    if (failure != null) {
      LOG.warn("Cannot warm up the standby of {}", task, UserCode.copyFailure(failure));
      if (TrialRun.hasCorruptedWorker(failure)) {
        onCorrupted.run();
        return;
      }
    }
    if (pipeline.versions().discardAbandonedCode() && !table.isEmpty()) {
      onCorrupted.run(); // The tasks of other chains share the classes of the abandoned call.
    }
  }

  private boolean isWarm(int chain) {
    return warmVersionsByChain.getOrDefault(chain, 0) == getVersion();
  }

  private int getVersion() {
    return pipeline.versions().getLayout().version();
  }
}

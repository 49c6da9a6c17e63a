package dev.ebb.cli.warmup;

import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.Cancellable;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.metadata.Deployment;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.cluster.security.NodeCredentials;
import dev.ebb.cluster.system.FileOperations;
import dev.ebb.cluster.system.NettyEventLoop;
import dev.ebb.deploy.LoadedPipeline;
import dev.ebb.deploy.PipelineVersions;
import dev.ebb.gateway.batch.KafkaBatchDecoder;
import dev.ebb.gateway.kafka.LoopbackClient;
import dev.ebb.runtime.graph.Speculation;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.state.objects.DirectoryObjectStore;
import dev.ebb.worker.warmup.InputSample;
import dev.ebb.worker.warmup.WarmUpRunner;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a sample through a {@link PrivateCluster}, until the compiler has little left to do. See
 * {@code journal/decisions/moving-tasks-to-a-new-jvm.md}.
 */
public final class WarmUpRun implements Cancellable {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUpRun.class);
  private static final String LOOP_NAME = "private";
  private static final String COMPILED = "the code is compiled";
  private static final int MAX_SHARD_COUNT = 4;

  /**
   * The run ends after this many consecutive steps with little compilation. In that time, cheap
   * records exceed the calls after which {@code bin/jvm.options} has a method optimized.
   */
  private static final int MIN_COMPILER_IDLE_STEP_COUNT = 3;

  private static final Duration STEP_DURATION = Duration.ofMillis(500);
  private static final Duration COMPILER_POLL_INTERVAL = Duration.ofMillis(15);
  private static final double MAX_COMPILER_SHARE = 0.2;
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

  private final NettyEventLoop loop = new NettyEventLoop(LOOP_NAME, this::handleFailure);
  private final Speculation speculation;
  private final PrivateCluster cluster;
  private final Path directory;
  private final ObjectStore realStore;
  private final AtomicReference<@Nullable String> endReason = new AtomicReference<>();
  private final CompletableFuture<@Nullable Void> stopped = new CompletableFuture<>();
  private long recordCount;

  private WarmUpRun(
      List<Topology> topologies,
      Path directory,
      ObjectStore realStore,
      NodeCredentials credentials,
      boolean isSingleMachine) {
    this.directory = directory;
    this.realStore = realStore;
    speculation =
        Speculation.begin(
            topologies.stream().map(Topology::graph).toList(),
            thread -> thread.getName().startsWith(LOOP_NAME));
    cluster = new PrivateCluster(loop, credentials, isSingleMachine);
  }

  /** Empties {@code directory}, under which runs keep their files. They only read {@code store}. */
  public static WarmUpRunner createRunner(
      Path directory, ObjectStore store, NodeCredentials credentials, boolean isSingleMachine)
      throws IOException {
    deleteIfExists(directory);
    var runCount = new AtomicInteger();
    return (deployment, topologies, sample, isAwaited, onEnd) -> {
      ThreadLogFilter.discardOutput(LOOP_NAME);
      var run =
          new WarmUpRun(
              topologies,
              directory.resolve("run-" + runCount.incrementAndGet()),
              store,
              credentials,
              isSingleMachine);
      var _ = run.stopped.thenRun(() -> onEnd.accept(COMPILED.equals(run.endReason.get())));
      Thread.ofPlatform()
          .name("warm-up")
          .daemon()
          .start(() -> run.runToEnd(deployment, topologies, sample, isAwaited));
      return run;
    };
  }

  /** Throws if a call cannot be abandoned, since it must not run beside the worker's own tasks. */
  @Override
  public void cancel() {
    stopCluster("the worker is needed");
    stopped.orTimeout(STOP_TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
  }

  private void runToEnd(
      Deployment deployment,
      List<Topology> topologies,
      InputSample sample,
      BooleanSupplier isAwaited) {
    long startNanos = System.nanoTime();
    try {
      sendUntilCompiled(startLoad(deployment, topologies, sample), isAwaited);
      stopCluster(COMPILED);
    } catch (IOException | ExecutionException | RuntimeException failure) {
      handleFailure(failure);
    }
    stopped.join();
    speculation.close();
    loop.close();
    LOG.info(
        "The warm-up ended after {} records in {} ms: {}",
        recordCount,
        Duration.ofNanos(System.nanoTime() - startNanos).toMillis(),
        endReason);
    try {
      deleteIfExists(directory);
    } catch (IOException failure) {
      LOG.warn("Cannot delete {}: {}", directory, failure.toString());
    }
  }

  private SampleLoad startLoad(Deployment real, List<Topology> topologies, InputSample sample)
      throws IOException, ExecutionException {
    TaskId realTask = sample.ownership().task();
    // With a divisor of the real count, all keys of the sampled task again share a shard.
    int shardCount =
        Math.min(
            Integer.lowestOneBit(real.layout().getShardCount(realTask.chain())), MAX_SHARD_COUNT);
    var task = new TaskId(realTask.chain(), realTask.shard() % shardCount);
    Layout layout = real.layout().withPartitionCount(shardCount);
    Deployment deployment = real.withLayout(layout);
    var store =
        new OverlayObjectStore(
            realStore, new DirectoryObjectStore(directory.resolve("store")), this::handleFailure);
    InitialCheckpoints.writeManifests(
        store, deployment.listTasks(), task, sample.ownership().checkpoint());
    var pipeline =
        new LoadedPipeline(
            topologies.stream().map(each -> new Topology(each.graph(), layout)).toList(), () -> {});
    var versions = new PipelineVersions(loop, store, _ -> pipeline, deployment);
    List<LoopbackClient> clients = cluster.start(versions, store, directory);
    List<Bytes> batches =
        SampleSelector.selectBatches(sample.batches().join(), new KafkaBatchDecoder());
    return new SampleLoad(deployment, task, batches, clients);
  }

  private void sendUntilCompiled(SampleLoad load, BooleanSupplier isAwaited) throws IOException {
    try (load) {
      int compilerIdleStepCount = 0;
      do {
        long previousMs = getCompilerTimeMs();
        for (long endNanos = System.nanoTime() + STEP_DURATION.toNanos();
            endNanos - System.nanoTime() > 0; ) {
          long startCompilerMs = getCompilerTimeMs();
          recordCount += load.sendSample();
          awaitCompiler(startCompilerMs);
        }
        load.sendRedirectedSample();
        load.chooseTaskToMove().ifPresent(cluster::migrateTask);
        long compilerMs = getCompilerTimeMs() - previousMs;
        compilerIdleStepCount =
            compilerMs > MAX_COMPILER_SHARE * STEP_DURATION.toMillis()
                ? 0
                : compilerIdleStepCount + 1;
      } while (!isAwaited.getAsBoolean() || compilerIdleStepCount < MIN_COMPILER_IDLE_STEP_COUNT);
    }
  }

  /** Further records would only take the core from the compiler, and run in slow code. */
  private static void awaitCompiler(long startCompilerMs) {
    for (long previousMs = startCompilerMs; getCompilerTimeMs() - previousMs > 1; ) {
      previousMs = getCompilerTimeMs();
      LockSupport.parkNanos(COMPILER_POLL_INTERVAL.toNanos());
    }
  }

  private static void deleteIfExists(Path directory) throws IOException {
    if (Files.exists(directory)) {
      FileOperations.deleteRecursively(directory);
    }
  }

  private void handleFailure(Throwable failure) {
    stopCluster(failure.toString());
  }

  private void stopCluster(String reason) {
    if (endReason.compareAndSet(null, reason)) {
      var _ = cluster.stop().whenComplete((_, _) -> stopped.complete(null));
      // A repeated sample can make a call endless.
      var _ =
          stopped
              .copy()
              .orTimeout(Speculation.TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
              .exceptionally(
                  _ -> {
                    speculation.abandon();
                    return null;
                  });
    }
  }

  private static long getCompilerTimeMs() {
    return ManagementFactory.getCompilationMXBean().getTotalCompilationTime();
  }
}

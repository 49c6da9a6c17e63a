package dev.ebb.state.engine;

import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.background.BackgroundScheduler;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.security.NodeCredentials;
import dev.ebb.cluster.system.LocalDisk;
import dev.ebb.cluster.system.NettyEventLoop;
import dev.ebb.cluster.system.NettyNetwork;
import dev.ebb.state.RunFile;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.state.StoredState;
import dev.ebb.state.TaskStore;
import dev.ebb.state.objects.DirectoryObjectStore;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Updates uniformly chosen values of a state that is five times the cache, as fast as one loop can,
 * with a checkpoint of each task every 10 s. The argument is an empty directory for 6 GB.
 */
final class WriteHeavyBenchmark {
  private static final long CACHE_BYTES = 128 << 20;
  private static final int VALUE_BYTES = 1024;
  private static final int TASK_COUNT = 8;
  private static final int KEY_COUNT = (int) (5 * CACHE_BYTES / VALUE_BYTES / TASK_COUNT);
  private static final int BATCH_SIZE = 256;
  private static final Duration INTERVAL = Duration.ofSeconds(10);
  private static final int INTERVAL_COUNT = 9;

  private final EventLoop loop;
  private final ObjectStore objects;
  private final List<Writer> writers = new ArrayList<>();
  private long updateCount;
  private long uploadedBytes;

  private WriteHeavyBenchmark(EventLoop loop, ObjectStore objects) {
    this.loop = loop;
    this.objects = objects;
  }

  static void main(String[] arguments) throws IOException, InterruptedException {
    Path directory = Path.of(arguments[0]);
    var disk = new LocalDisk(directory.resolve("disk"));
    var objects = new DirectoryObjectStore(directory.resolve("objects"));
    objects.initialize();
    try (var loop = new NettyEventLoop("benchmark", WriteHeavyBenchmark::exitWithFailure);
        var network =
            new NettyNetwork(
                loop, new Address("127.0.0.1", 0), "127.0.0.1", NodeCredentials.NONE)) {
      var benchmark = new WriteHeavyBenchmark(loop, objects);
      loop.execute(
          () ->
              benchmark.startWriters(
                  new StateEngine(
                      loop, new BackgroundScheduler(loop), network, disk, objects, CACHE_BYTES)));
      var system =
          (com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
      for (int interval = 0; interval < INTERVAL_COUNT; interval++) {
        long startCpuNanos = system.getProcessCpuTime();
        Thread.sleep(INTERVAL);
        long cpuNanos = system.getProcessCpuTime() - startCpuNanos;
        CompletableFuture.runAsync(() -> benchmark.printInterval(cpuNanos), loop).join();
      }
    }
  }

  private static void exitWithFailure(Throwable failure) {
    System.err.println(failure);
    System.exit(1);
  }

  private void startWriters(StateEngine engine) {
    for (int shard = 0; shard < TASK_COUNT; shard++) {
      var writer = new Writer(engine, engine.open(new TaskId(0, shard), 1, List.of(), null).join());
      writers.add(writer);
      writer.store.activate();
      writer.runBatch();
      loop.schedule(INTERVAL.multipliedBy(shard).dividedBy(TASK_COUNT), writer::takeCheckpoint);
    }
  }

  private void printInterval(long cpuNanos) {
    System.out.printf(
        "%,7d updates/s, %5.1f us of CPU each, %.2f bytes uploaded per byte, %,d MB stored%n",
        updateCount / INTERVAL.toSeconds(),
        cpuNanos / 1e3 / updateCount,
        (double) uploadedBytes / updateCount / VALUE_BYTES,
        writers.stream().mapToLong(writer -> writer.store.getStateBytes()).sum() / 1_000_000);
    updateCount = 0;
    uploadedBytes = 0;
  }

  private final class Writer {
    private final StateEngine engine;
    private final TaskStore store;
    private final byte[] updateCounts = new byte[KEY_COUNT];
    private final byte[] value = new byte[VALUE_BYTES];
    private List<RunFile> committedRuns = List.of();
    private int id;

    Writer(StateEngine engine, TaskStore store) {
      this.engine = engine;
      this.store = store;
    }

    void runBatch() {
      try {
        for (int index = 0; index < BATCH_SIZE; index++) {
          updateValue();
          id = loop.getRandom().nextInt(KEY_COUNT);
        }
        loop.schedule(Duration.ZERO, () -> store.whenWritable(this::runBatch));
      } catch (StateUnavailableException _) {
        store.rollback();
        store.whenReadsComplete(this::runBatch);
      }
    }

    void takeCheckpoint() {
      loop.whenSucceeded(
          StoreClient.uploadCheckpoint(engine, store, loop.getRandom().nextLong())
              .thenApply(StoredState::runs),
          runs -> {
            uploadedBytes +=
                TestCluster.sumSizes(
                    runs.stream().filter(run -> !committedRuns.contains(run)).toList());
            List<RunFile> dropped =
                committedRuns.stream().filter(run -> !runs.contains(run)).toList();
            committedRuns = runs;
            loop.whenSucceeded(
                loop.offload(() -> deleteObjects(dropped)),
                _ -> loop.schedule(INTERVAL, this::takeCheckpoint));
          });
    }

    private void updateValue() {
      Encoder key = StoreClient.encodeKey(id);
      value[0] = 0;
      store.read(key, 0, value, 1);
      if (value[0] != updateCounts[id]) {
        throw new AssertionError("wrong value for key " + id);
      }
      value[0] = ++updateCounts[id];
      store.put(key, value, 0, VALUE_BYTES);
      store.commit();
      updateCount++;
    }

    private int deleteObjects(List<RunFile> runs) throws IOException {
      for (RunFile run : runs) {
        objects.delete(run.name());
      }
      return runs.size();
    }
  }
}

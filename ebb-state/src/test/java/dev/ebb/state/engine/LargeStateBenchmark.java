package dev.ebb.state.engine;

import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.background.BackgroundScheduler;
import dev.ebb.cluster.io.Disk;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.cluster.security.NodeCredentials;
import dev.ebb.cluster.system.LocalDisk;
import dev.ebb.cluster.system.NettyEventLoop;
import dev.ebb.cluster.system.NettyNetwork;
import dev.ebb.state.RunFile;
import dev.ebb.state.StateUnavailableException;
import dev.ebb.state.TaskStore;
import dev.ebb.state.objects.DirectoryObjectStore;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/**
 * Loads a state, and then updates uniformly chosen values, with a checkpoint of each task every 10
 * s. It checks each value that it reads, and that every 16th lookup, of an absent key, finds none.
 */
final class LargeStateBenchmark {
  private static final int TASK_COUNT = 24;
  private static final int BATCH_SIZE = 256;
  private static final Duration INTERVAL = Duration.ofSeconds(10);

  /**
   * The arguments after an empty directory. The disk's size excludes its reserve, and a rate of 0
   * is unlimited.
   */
  private record Options(
      int keyCount, int valueBytes, int cacheMib, int diskMib, int updatesPerSecond, int seconds) {}

  private final Options options;
  private final EventLoop loop;
  private final ObjectStore objects;
  private final StateEngine engine;
  private final List<Writer> writers = new ArrayList<>();
  private long operationCount;
  private long uploadedBytes;

  private LargeStateBenchmark(
      Options options, EventLoop loop, Network network, Disk disk, ObjectStore objects) {
    this.options = options;
    this.loop = loop;
    this.objects = objects;
    var scheduler = new BackgroundScheduler(loop);
    engine =
        new StateEngine(loop, scheduler, network, disk, objects, (long) options.cacheMib << 20);
    for (int shard = 0; shard < TASK_COUNT; shard++) {
      var writer = new Writer(engine.open(new TaskId(0, shard), 1, List.of(), null).join());
      writers.add(writer);
      writer.store.activate();
      loop.execute(writer::runBatch);
      loop.schedule(INTERVAL.multipliedBy(shard).dividedBy(TASK_COUNT), writer::takeCheckpoint);
    }
  }

  static void main(String[] arguments) throws IOException, InterruptedException {
    Path directory = Path.of(arguments[0]);
    int[] numbers = Arrays.stream(arguments).skip(1).mapToInt(Integer::parseInt).toArray();
    var options =
        new Options(numbers[0], numbers[1], numbers[2], numbers[3], numbers[4], numbers[5]);
    Disk disk = createDisk(directory.resolve("disk"), (long) options.diskMib << 20);
    var objects = new DirectoryObjectStore(directory.resolve("objects"));
    objects.initialize();
    try (var loop = new NettyEventLoop("benchmark", LargeStateBenchmark::exitWithFailure);
        var network =
            new NettyNetwork(
                loop, new Address("127.0.0.1", 0), "127.0.0.1", NodeCredentials.NONE)) {
      LargeStateBenchmark benchmark =
          CompletableFuture.supplyAsync(
                  () -> new LargeStateBenchmark(options, loop, network, disk, objects), loop)
              .join();
      var system =
          (com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
      for (long seconds = 0; seconds <= options.seconds; ) {
        long startCpuNanos = system.getProcessCpuTime();
        Thread.sleep(INTERVAL);
        long cpuNanos = system.getProcessCpuTime() - startCpuNanos;
        System.gc();
        boolean isLoaded =
            CompletableFuture.supplyAsync(() -> benchmark.printInterval(cpuNanos), loop).join();
        seconds += isLoaded ? INTERVAL.toSeconds() : 0;
      }
      System.exit(0);
    }
  }

  private static void exitWithFailure(Throwable failure) {
    System.err.println(failure);
    System.exit(1);
  }

  /** Returns a disk that reports as usable what its files leave of {@code capacityBytes}. */
  private static Disk createDisk(Path directory, long capacityBytes) throws IOException {
    var disk = new LocalDisk(directory);
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (!method.getName().equals("getUsableBytes")) {
            return method.invoke(disk, arguments);
          }
          long usedBytes =
              disk.listFiles().stream()
                  .mapToLong(name -> directory.resolve(name).toFile().length())
                  .sum();
          return DiskReserves.RECLAIM_BYTES + capacityBytes - usedBytes;
        };
    return capacityBytes == 0
        ? disk
        : (Disk)
            Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, handler);
  }

  /** Returns whether the load has ended. */
  private boolean printInterval(long cpuNanos) {
    long loadedCount = sumOverWriters(writer -> writer.loadedCount);
    System.out.printf(
        "%,d keys, %,d/s at %.2f us of CPU, %,d MB uploaded, %,d MB stored in %d runs, heap %d MB",
        loadedCount,
        operationCount / INTERVAL.toSeconds(),
        cpuNanos / 1e3 / operationCount,
        uploadedBytes / 1_000_000,
        sumOverWriters(writer -> writer.store.getStateBytes()) / 1_000_000,
        sumOverWriters(writer -> writer.committedRuns.size()),
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / 1_000_000);
    System.out.printf(
        ", %,d MB live, cache %d MB, filters %d of %d MB, pages %d MB",
        sumOverWriters(writer -> writer.store.estimateFootprint().liveBytes()) / 1_000_000,
        engine.getCachedBytes() / 1_000_000,
        engine.getIndexCache().getFilterBytes() / 1_000_000,
        sumOverWriters(writer -> writer.store.estimateFootprint().indexBytes()) / 1_000_000,
        engine.getIndexCache().getPageBytes() / 1_000_000);
    System.out.println();
    operationCount = 0;
    uploadedBytes = 0;
    return writers.stream().allMatch(Writer::isLoaded);
  }

  private long sumOverWriters(ToLongFunction<Writer> property) {
    return writers.stream().mapToLong(property).sum();
  }

  private final class Writer {
    private final TaskStore store;
    private final int keyCount = Math.ceilDiv(options.keyCount, TASK_COUNT);

    /** Off the heap, whose size is a result. */
    private final ByteBuffer updateCounts = ByteBuffer.allocateDirect(keyCount);

    private final Encoder key = new Encoder();
    private final byte[] value = new byte[options.valueBytes];
    private List<RunFile> committedRuns = List.of();
    private int loadedCount;
    private int id;
    private int batchIndex;
    private long nextBatchNanos;

    Writer(TaskStore store) {
      this.store = store;
    }

    boolean isLoaded() {
      return loadedCount == keyCount;
    }

    void runBatch() {
      try {
        for (; batchIndex < BATCH_SIZE; batchIndex++) {
          if (isLoaded()) {
            updateValue();
            id = loop.getRandom().nextInt(keyCount + keyCount / 15);
          } else {
            writeValue(loadedCount++, (byte) 0);
          }
        }
        batchIndex = 0;
        long nowNanos = loop.getNanoTime();
        long periodNanos =
            options.updatesPerSecond == 0
                ? 0
                : 1_000_000_000L * BATCH_SIZE * TASK_COUNT / options.updatesPerSecond;
        nextBatchNanos = Math.max(nextBatchNanos + periodNanos, nowNanos);
        loop.schedule(
            Duration.ofNanos(nextBatchNanos - nowNanos), () -> store.whenWritable(this::runBatch));
      } catch (StateUnavailableException _) {
        store.rollback();
        store.whenReadsComplete(this::runBatch);
      }
    }

    void takeCheckpoint() {
      loop.whenSucceeded(
          StoreClient.uploadCheckpoint(engine, store, loop.getRandom().nextLong()),
          state -> {
            store.confirmCheckpoint(state);
            List<RunFile> runs = state.runs();
            uploadedBytes +=
                TestCluster.sumSizes(
                    runs.stream().filter(run -> !committedRuns.contains(run)).toList());
            var dropped = new HashSet<String>();
            committedRuns.forEach(run -> dropped.add(run.objectName()));
            runs.forEach(run -> dropped.remove(run.objectName()));
            committedRuns = runs;
            loop.whenSucceeded(
                loop.offload(() -> deleteObjects(dropped)),
                _ -> loop.schedule(INTERVAL, this::takeCheckpoint));
          });
    }

    private void updateValue() {
      int length = store.read(encodeKey(id), 0, value, 1);
      if (id >= keyCount
          ? length >= 0
          : length != value.length || value[0] != (byte) (id + updateCounts.get(id))) {
        throw new AssertionError("wrong value for key " + id);
      }
      if (id < keyCount) {
        writeValue(id, (byte) (updateCounts.get(id) + 1));
      }
    }

    private void writeValue(int writtenId, byte updateCount) {
      updateCounts.put(writtenId, updateCount);
      value[0] = (byte) (writtenId + updateCount);
      store.put(encodeKey(writtenId), value, 0, value.length);
      store.commit();
      operationCount++;
    }

    /** An odd factor spreads the keys, so that they form no sequences. */
    private Encoder encodeKey(int encodedId) {
      key.clear();
      key.writeByte(1);
      key.writeInt(encodedId * 0x9E3779B9);
      return key;
    }

    private int deleteObjects(Set<String> names) throws IOException {
      for (String name : names) {
        objects.delete(name);
      }
      return names.size();
    }
  }
}

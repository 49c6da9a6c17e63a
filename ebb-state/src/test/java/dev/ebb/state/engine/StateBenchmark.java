package dev.ebb.state.engine;

import dev.ebb.api.codec.Encoder;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.background.BackgroundScheduler;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.security.NodeCredentials;
import dev.ebb.cluster.system.LocalDisk;
import dev.ebb.cluster.system.NettyEventLoop;
import dev.ebb.cluster.system.NettyNetwork;
import dev.ebb.state.StoredState;
import dev.ebb.state.TaskStore;
import dev.ebb.state.objects.DirectoryObjectStore;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Prints the cost of the store's operations. The argument is an empty directory for 2 GB. */
final class StateBenchmark {
  private static final int SMALL_KEY_COUNT = 1_000_000;
  private static final int LARGE_KEY_COUNT = 200_000;
  private static final int HOT_KEY_COUNT = 50_000;
  private static final int BATCH_SIZE = 250;
  private static final com.sun.management.ThreadMXBean THREADS =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final EventLoop loop;
  private final StateEngine engine;
  private final TaskStore store;
  private final RandomGenerator random = new SplittableRandom();
  private final Encoder key = new Encoder();
  private final Encoder value = new Encoder();
  private final byte[] buffer = new byte[2048];
  private final byte[] updateCounts = new byte[SMALL_KEY_COUNT];
  private long loopNanos;
  private long allocatedBytes;

  private StateBenchmark(EventLoop loop, StateEngine engine, TaskStore store) {
    this.engine = engine;
    this.loop = loop;
    this.store = store;
  }

  static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    var disk = new LocalDisk(directory.resolve("disk"));
    var objects = new DirectoryObjectStore(directory.resolve("objects"));
    objects.initialize();
    try (var loop = new NettyEventLoop("benchmark", Throwable::printStackTrace);
        var network =
            new NettyNetwork(
                loop, new Address("127.0.0.1", 0), "127.0.0.1", NodeCredentials.NONE)) {
      Supplier<StateBenchmark> opener =
          () -> {
            var engine =
                new StateEngine(
                    loop, new BackgroundScheduler(loop), network, disk, objects, 256 << 20);
            TaskStore store = engine.open(new TaskId(0, 0), 1, List.of(), null).join();
            store.activate();
            return new StateBenchmark(loop, engine, store);
          };
      CompletableFuture.supplyAsync(opener, loop).join().runAll();
    }
  }

  private void runAll() {
    measure("put of a new 40-byte value", SMALL_KEY_COUNT, id -> putValue(0, id, 40));
    for (int round = 0; round < 3; round++) {
      measure("get, 1,000,000 keys", 5_000_000, _ -> getCounter(random.nextInt(SMALL_KEY_COUNT)));
      measure("get, 1,000 keys", 5_000_000, _ -> getCounter(random.nextInt(1000)));
      measure("get and put, 1,000 keys", 5_000_000, _ -> updateCounter(random.nextInt(1000)));
      measure(
          "get and put, 250,000 keys", 5_000_000, _ -> updateCounter(random.nextInt(250_000) * 4));
      takeCheckpoint("250,000");
      runBatches(HOT_KEY_COUNT, index -> updateCounter(index * 7919 % SMALL_KEY_COUNT));
      takeCheckpoint("50,000");
    }
    measure("put of a new 2 KiB value", LARGE_KEY_COUNT, id -> putValue(1, id, 2048));
    for (int round = 0; round < 3; round++) {
      measure("48 bytes of a 2 KiB value", LARGE_KEY_COUNT, this::readLargeValue);
    }
  }

  private void selectKey(int namespace, int id) {
    key.clear();
    key.writeByte(namespace);
    key.writeInt(id);
  }

  private void putValue(int namespace, int id, int length) {
    selectKey(namespace, id);
    store.put(key, buffer, 0, length);
  }

  private void getCounter(int id) {
    selectKey(0, id);
    if (!store.get(key, value) || value.getArray()[0] != updateCounts[id]) {
      throw new AssertionError("wrong value for key " + id);
    }
  }

  private void updateCounter(int id) {
    getCounter(id);
    updateCounts[id] = ++value.getArray()[0];
    store.put(key, value.getArray(), 0, value.getSize());
  }

  /** The values exceed the cache and are read in a cycle, so that nearly all reads miss. */
  private void readLargeValue(int id) {
    selectKey(1, id);
    if (store.read(key, 1000, buffer, 48) != buffer.length) {
      throw new AssertionError("wrong length for key " + id);
    }
  }

  private void measure(String name, int count, IntConsumer operation) {
    long start = System.nanoTime();
    runBatches(count, operation);
    System.out.printf(
        "%-30s %6d ns on the loop, %6d ns elapsed, %5.1f bytes allocated%n",
        name, loopNanos / count, (System.nanoTime() - start) / count, 1.0 * allocatedBytes / count);
  }

  private void runBatches(int count, IntConsumer operation) {
    loopNanos = 0;
    allocatedBytes = 0;
    var done = new CompletableFuture<Boolean>();
    loop.execute(() -> runBatch(0, count, operation, done));
    done.join();
  }

  private void runBatch(
      int start, int end, IntConsumer operation, CompletableFuture<Boolean> done) {
    allocatedBytes -= THREADS.getCurrentThreadAllocatedBytes();
    loopNanos -= System.nanoTime();
    for (int index = start; index < start + BATCH_SIZE; index++) {
      operation.accept(index);
      store.commit();
    }
    loopNanos += System.nanoTime();
    allocatedBytes += THREADS.getCurrentThreadAllocatedBytes();
    if (start + BATCH_SIZE == end) {
      done.complete(true);
    } else {
      store.whenWritable(() -> runBatch(start + BATCH_SIZE, end, operation, done));
    }
  }

  private void takeCheckpoint(String entryCount) {
    long start = System.nanoTime();
    Supplier<CompletableFuture<StoredState>> starter =
        () -> {
          loopNanos = -System.nanoTime();
          var result = StoreClient.uploadCheckpoint(engine, store, random.nextLong());
          loopNanos += System.nanoTime();
          return result;
        };
    CompletableFuture.supplyAsync(starter, loop).join().join();
    System.out.printf(
        "checkpoint of %s entries: %.1f ms on the loop, %.0f ms elapsed%n",
        entryCount, loopNanos / 1e6, (System.nanoTime() - start) / 1e6);
  }
}

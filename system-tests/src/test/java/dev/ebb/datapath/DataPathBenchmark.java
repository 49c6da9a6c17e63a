package dev.ebb.datapath;

import dev.ebb.api.Message;
import dev.ebb.api.Parameters;
import dev.ebb.api.Pipeline;
import dev.ebb.benchmarks.reference.FenceIndex;
import dev.ebb.benchmarks.reference.Rollup;
import dev.ebb.benchmarks.workload.FenceFile;
import dev.ebb.benchmarks.workload.RateProfile;
import dev.ebb.benchmarks.workload.Workload;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.background.BackgroundScheduler;
import dev.ebb.cluster.security.NodeCredentials;
import dev.ebb.cluster.system.LocalDisk;
import dev.ebb.cluster.system.NettyEventLoop;
import dev.ebb.cluster.system.NettyNetwork;
import dev.ebb.examples.fleet.FleetPipeline;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.state.engine.StateEngine;
import dev.ebb.state.objects.DirectoryObjectStore;
import dev.ebb.worker.format.Input;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Prints what an event costs one thread from its LZ4 batch to the fleet's outputs, for one worker's
 * twelfth of the peak. It fails if a rollup is wrong. The argument is an empty directory.
 */
final class DataPathBenchmark {
  private static final int TRUCK_COUNT = 400_000;
  private static final int POSITIONS_PER_SECOND = 2_000_000;
  private static final int PARTITION_COUNT = 72;
  private static final int OWN_PARTITION_COUNT = 6;
  private static final int CHAIN_COUNT = 4;
  private static final int INTERVAL_MS = 100;
  private static final int INTERVALS_PER_REPORT = 100;
  private static final int REPORT_COUNT = 8;
  private static final long CACHE_BYTES = 1 << 30;
  private static final com.sun.management.ThreadMXBean THREADS =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final Map<Rollup.Key, Rollup> expectedRollups = new HashMap<>();
  private final List<Message> rollups = new ArrayList<>();
  private final List<FleetInput> partitions;
  private final Executor loop;
  private final LocalTasks tasks;
  private long timeMs;
  private long eventCount;
  private long cpuNanos;
  private long allocatedBytes;

  private DataPathBenchmark(
      Workload workload, Topology topology, Executor loop, StateEngine engine) {
    this.loop = loop;
    var fences = new FenceIndex(workload.getFences());
    partitions =
        IntStream.range(0, OWN_PARTITION_COUNT)
            .mapToObj(
                index -> new FleetInput(workload, fences, index, PARTITION_COUNT, expectedRollups))
            .toList();
    tasks =
        new LocalTasks(
            topology,
            CHAIN_COUNT,
            engine,
            (topic, message) -> {
              if (topic.equals("rollups")) {
                rollups.add(message);
              }
            });
  }

  static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    long seed = new SplittableRandom().nextLong(Integer.MAX_VALUE);
    var duration = Duration.ofMillis((long) REPORT_COUNT * INTERVALS_PER_REPORT * INTERVAL_MS);
    var workload =
        new Workload(
            seed,
            TRUCK_COUNT,
            2,
            Duration.ZERO,
            RateProfile.ofConstant(POSITIONS_PER_SECOND, duration));
    Topology topology = createTopology(workload, directory.resolve("fences.geojson"));
    var disk = new LocalDisk(directory.resolve("disk"));
    var objects = new DirectoryObjectStore(directory.resolve("objects"));
    objects.initialize();
    try (var loop = new NettyEventLoop("benchmark", Throwable::printStackTrace);
        var network =
            new NettyNetwork(
                loop, new Address("127.0.0.1", 0), "127.0.0.1", NodeCredentials.NONE)) {
      StateEngine engine =
          CompletableFuture.supplyAsync(
                  () ->
                      new StateEngine(
                          loop, new BackgroundScheduler(loop), network, disk, objects, CACHE_BYTES),
                  loop)
              .join();
      IO.println("seed " + seed);
      new DataPathBenchmark(workload, topology, loop, engine).run();
    }
  }

  private static Topology createTopology(Workload workload, Path fenceFile) throws IOException {
    FenceFile.writeFences(workload.getFences(), fenceFile);
    byte[] fences = Files.readAllBytes(fenceFile);
    var pipeline = new Pipeline();
    new FleetPipeline()
        .define(
            pipeline,
            new Parameters() {
              @Override
              public Optional<String> getString(String name) {
                return Optional.empty();
              }

              @Override
              public Optional<byte[]> getFile(String name) {
                return Optional.of(fences);
              }
            });
    return Topology.createFirst(pipeline.getStages(), true, PARTITION_COUNT);
  }

  private void run() {
    for (int report = 0; report < REPORT_COUNT; report++) {
      eventCount = 0;
      cpuNanos = 0;
      allocatedBytes = 0;
      for (int interval = 0; interval < INTERVALS_PER_REPORT; interval++) {
        runInterval(
            partitions.stream().map(input -> input.takeBatches(timeMs + INTERVAL_MS)).toList());
      }
      IO.println(
          "%d events: %d ns and %d allocated bytes each"
              .formatted(eventCount, cpuNanos / eventCount, allocatedBytes / eventCount));
    }
    for (int interval = 0; interval < INTERVALS_PER_REPORT; interval++) {
      runInterval(List.of());
    }
    checkRollups();
  }

  private void runInterval(List<List<Input>> batchesByPartition) {
    timeMs += INTERVAL_MS;
    eventCount +=
        batchesByPartition.stream().flatMap(List::stream).mapToInt(Input::recordCount).sum();
    Runnable step =
        () -> {
          allocatedBytes -= THREADS.getCurrentThreadAllocatedBytes();
          cpuNanos -= THREADS.getCurrentThreadCpuTime();
          for (int shard = 0; shard < batchesByPartition.size(); shard++) {
            tasks.runBlock(new TaskId(0, shard), batchesByPartition.get(shard), timeMs);
          }
          tasks.runLaterChains(timeMs);
          cpuNanos += THREADS.getCurrentThreadCpuTime();
          allocatedBytes += THREADS.getCurrentThreadAllocatedBytes();
        };
    CompletableFuture.runAsync(step, loop).join();
  }

  private void checkRollups() {
    var sumsByKey = new HashMap<Rollup.Key, List<Long>>();
    for (Message message : rollups) {
      JsonNode row = JsonMapper.shared().readTree(message.value().toByteArray());
      sumsByKey.put(
          new Rollup.Key(row.get("region").asInt(), row.get("minute").asLong()),
          List.of(
              row.get("meters").asLong(),
              row.get("off_meters").asLong(),
              row.get("points").asLong(),
              Long.parseUnsignedLong(row.get("checksum").asString(), 16)));
    }
    expectedRollups.forEach(
        (key, row) -> {
          var expected = List.of(row.meters(), row.offMeters(), row.points(), row.checksum());
          if (!expected.equals(sumsByKey.get(key))) {
            throw new AssertionError(key + " has " + sumsByKey.get(key) + ", expected " + expected);
          }
        });
    IO.println(expectedRollups.size() + " rollups are correct");
  }
}

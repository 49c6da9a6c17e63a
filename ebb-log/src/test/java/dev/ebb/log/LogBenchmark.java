package dev.ebb.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.OperatingSystemMXBean;
import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.Address;
import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.metadata.LogRange;
import dev.ebb.cluster.security.NodeCredentials;
import dev.ebb.cluster.system.LocalDisk;
import dev.ebb.cluster.system.NettyEventLoop;
import dev.ebb.cluster.system.NettyNetwork;
import dev.ebb.log.recovery.LogReader;
import dev.ebb.log.recovery.RecoveryConnections;
import dev.ebb.log.replica.LogReplica;
import dev.ebb.log.writer.LogWriter;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Measures one writer and three replicas in one process, with loopback sockets and real files. It
 * then reads the measured entries back with one reader per tag, and compares them.
 *
 * <p>Arguments: an empty directory, the entry size in KiB, and the interval in milliseconds.
 */
final class LogBenchmark {
  private static final int TAG_COUNT = 50;
  private static final Duration WARM_UP = Duration.ofSeconds(30);
  private static final Duration MEASUREMENT = Duration.ofSeconds(10);

  private final InMemoryMetadata metadata = new InMemoryMetadata();
  private final NettyEventLoop loop = createLoop("writer");
  private final List<NettyNetwork> networks = new ArrayList<>();
  private final List<LogPart> parts = new ArrayList<>();
  private final List<Long> dueTimesNanos = new ArrayList<>();
  private final List<Long> latenciesNanos = new ArrayList<>();
  private final Incarnation self = new Incarnation(new NodeId(0), 0);

  public static void main(String[] arguments) throws Exception {
    new LogBenchmark()
        .run(
            Path.of(arguments[0]),
            Integer.parseInt(arguments[1]) << 10,
            Duration.ofMillis(Integer.parseInt(arguments[2])));
  }

  private void run(Path directory, int entryBytes, Duration interval) throws Exception {
    for (int index = 0; index < Placement.REPLICA_COUNT; index++) {
      startReplica(new Incarnation(new NodeId(index), 0), directory.resolve("node-" + index));
    }
    for (int tag = 0; tag < TAG_COUNT; tag++) {
      var payload = new byte[entryBytes / TAG_COUNT];
      new Random().nextBytes(payload);
      parts.add(new LogPart(tag, Bytes.wrap(payload)));
    }
    var writer =
        new LogWriter(
            loop, networks.getFirst(), metadata.createClient(loop), self, this::onDurable);
    int startIndex = appendEntries(writer, WARM_UP, interval);
    long startCpuNanos = getCpuNanos();
    int endIndex = appendEntries(writer, MEASUREMENT, interval);
    long cpuNanos = getCpuNanos() - startCpuNanos;
    while (CompletableFuture.supplyAsync(writer::getDurableEndIndex, loop).join() < endIndex) {
      Thread.sleep(10);
    }
    int entryCount = endIndex - startIndex;
    List<Long> latencies = latenciesNanos.subList(startIndex, endIndex).stream().sorted().toList();
    System.out.printf(
        "append: %.1f ns CPU per byte, %.0f us per entry, p50 %.1f ms, p99 %.1f ms%n",
        (double) cpuNanos / entryCount / entryBytes,
        cpuNanos / 1e3 / entryCount,
        latencies.get(entryCount / 2) / 1e6,
        latencies.get(entryCount * 99 / 100) / 1e6);

    var range = new LogRange(self, startIndex, endIndex);
    long startNanos = System.nanoTime();
    startCpuNanos = getCpuNanos();
    for (var count : parts.stream().map(part -> countEqualPayloads(range, part)).toList()) {
      assertThat(count.join()).isEqualTo(entryCount);
    }
    System.out.printf(
        "read by %d readers: %d ms, %.1f ns CPU per byte%n",
        TAG_COUNT,
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
        (double) (getCpuNanos() - startCpuNanos) / entryCount / entryBytes);
  }

  private void startReplica(Incarnation incarnation, Path directory) throws IOException {
    NettyEventLoop replicaLoop = createLoop(incarnation.node().toString());
    var network =
        new NettyNetwork(
            replicaLoop, new Address("127.0.0.1", 0), "127.0.0.1", NodeCredentials.NONE);
    networks.add(network);
    metadata.join(incarnation, network.getAddress(), true, false);
    new LogReplica(replicaLoop, network, new LocalDisk(directory), incarnation)
        .startCollection(loop, metadata.createClient(loop));
  }

  /** Appends in an open loop, keeps the last {@link #MEASUREMENT}, and returns the next index. */
  private int appendEntries(LogWriter writer, Duration duration, Duration interval)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    for (long count = 0; count < duration.dividedBy(interval); count++) {
      long dueNanos = startNanos + count * interval.toNanos();
      TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
      loop.execute(
          () -> {
            dueTimesNanos.add(dueNanos);
            long index = writer.append(parts);
            synchronized (metadata) {
              metadata.directory.truncate(self, index - MEASUREMENT.dividedBy(interval));
            }
          });
    }
    return CompletableFuture.supplyAsync(dueTimesNanos::size, loop).join();
  }

  private void onDurable(long endIndex) {
    while (latenciesNanos.size() < endIndex) {
      latenciesNanos.add(System.nanoTime() - dueTimesNanos.get(latenciesNanos.size()));
    }
  }

  private CompletableFuture<Integer> countEqualPayloads(LogRange range, LogPart part) {
    var reader =
        new LogReader(
            loop,
            RecoveryConnections.createBounded(loop, networks.getFirst()),
            metadata.createClient(loop),
            range,
            part.tag());
    return CompletableFuture.completedFuture(reader)
        .thenComposeAsync(_ -> countRemaining(reader, part.payload()), loop);
  }

  private static CompletableFuture<Integer> countRemaining(LogReader reader, Bytes expected) {
    return reader
        .readNext()
        .thenCompose(
            payloads -> {
              int count = Collections.frequency(payloads, expected);
              return payloads.isEmpty()
                  ? CompletableFuture.completedFuture(0)
                  : countRemaining(reader, expected).thenApply(rest -> rest + count);
            });
  }

  private static NettyEventLoop createLoop(String name) {
    return new NettyEventLoop(name, Throwable::printStackTrace);
  }

  private static long getCpuNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }
}

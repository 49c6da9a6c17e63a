package dev.ebb.cli.node;

import dev.ebb.cluster.trace.Stall;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Measures the stalls that the JVM and the machine cause. Only the worker's loop may read it. */
final class StallMeter {
  /** Its second field is the thread's time in the run queue. A kernel may be built without it. */
  private static final Path SCHEDULER_STAT_FILE = Path.of("/proc/thread-self/schedstat");

  private static final Path MACHINE_STAT_FILE = Path.of("/proc/stat");
  private static final int STOLEN_TICKS_COLUMN = 8;
  private static final long MS_PER_TICK = 10;

  private record Totals(long collectionMs, long stolenMs, long compilerMs, long runQueueMs) {}

  private final LongSupplier compilerNanos;
  private final LongAccumulator maxDiskNanos = new LongAccumulator(Math::max, 0);
  private @Nullable Totals previous;

  StallMeter(LongSupplier compilerNanos) {
    this.compilerNanos = compilerNanos;
  }

  /** Any thread may call it. */
  void recordDiskOperation(long nanos) {
    maxDiskNanos.accumulate(nanos);
  }

  /** Returns the stalls since the previous call. */
  Map<Stall, Long> takeStallsMs() {
    Totals end = readTotals();
    Totals start = Objects.requireNonNullElse(previous, end);
    previous = end;
    long runQueueMs = end.runQueueMs - start.runQueueMs;
    long compilationMs = Math.min(end.compilerMs - start.compilerMs, runQueueMs);
    return Map.of(
        Stall.GARBAGE_COLLECTION, end.collectionMs - start.collectionMs,
        Stall.STOLEN_TIME, end.stolenMs - start.stolenMs,
        Stall.COMPILATION, compilationMs,
        Stall.CPU_CONTENTION, runQueueMs - compilationMs,
        Stall.DISK, maxDiskNanos.getThenReset() / 1_000_000);
  }

  private Totals readTotals() {
    try {
      return new Totals(
          ManagementFactory.getGarbageCollectorMXBeans().stream()
              .mapToLong(GarbageCollectorMXBean::getCollectionTime)
              .sum(),
          readStolenMs(),
          compilerNanos.getAsLong() / 1_000_000,
          Files.exists(SCHEDULER_STAT_FILE)
              ? parseColumn(Files.readString(SCHEDULER_STAT_FILE), 1) / 1_000_000
              : 0);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Returns the mean of the CPUs. */
  private static long readStolenMs() throws IOException {
    return (long)
        Files.readAllLines(MACHINE_STAT_FILE).stream()
            .skip(1)
            .takeWhile(line -> line.startsWith("cpu"))
            .mapToLong(line -> MS_PER_TICK * parseColumn(line, STOLEN_TICKS_COLUMN))
            .average()
            .orElse(0);
  }

  private static long parseColumn(String line, int index) {
    return Long.parseLong(line.split(" ", -1)[index]);
  }
}

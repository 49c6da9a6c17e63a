package dev.ebb.cli.node;

import dev.ebb.cluster.control.CpuTime;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The CPU time that this process spends on its load, apart from JIT compilation, which ends, and
 * from low-priority threads, which yield. Only the worker's loop may read it.
 *
 * <p>If the process may run on only one CPU, everything else that runs there counts too. Most of
 * the cost of a message falls on the kernel and on the tunnel of an overlay network, outside the
 * process.
 */
final class ServingCpuClock {
  private static final Path PROCESS_DIRECTORY = Path.of("/proc/self");
  private static final Path THREADS_DIRECTORY = PROCESS_DIRECTORY.resolve("task");
  private static final Path STATUS_FILE = PROCESS_DIRECTORY.resolve("status");
  private static final Path MACHINE_STAT_FILE = Path.of("/proc/stat");
  private static final long NANOS_PER_TICK = 10_000_000;

  /** The columns of proc_stat(5) for user, system, interrupt, soft interrupt and stolen time. */
  private static final List<Integer> BUSY_COLUMNS = List.of(1, 3, 6, 7, 8);

  // The indices of proc_pid_stat(5)'s fields, counted from the one after the thread's name.
  private static final int USER_TICKS_INDEX = 11;
  private static final int SYSTEM_TICKS_INDEX = 12;
  private static final int NICE_INDEX = 16;

  private record ThreadSample(long ticks, int nice, boolean isCompiler) {}

  private final int normalNice =
      readSample(Path.of("/proc/thread-self")).map(ThreadSample::nice).orElse(0);

  /** The name in proc_stat(5) of the only CPU that the process may use, or null. */
  private final @Nullable String onlyCpu = normalNice <= 0 ? findOnlyCpu() : null;

  private Map<Path, ThreadSample> previousSamples = Map.of();

  /** Two samples have shown these at normal priority, so their files are not read again. */
  private Set<Path> servingThreads = Set.of();

  private long servingTicks;
  private long compilerTicks;
  private long normalCompilerTicks;
  private long backgroundTicks;

  /** Returns whether this process may run on only one CPU. */
  static boolean hasSingleCpu() {
    return findOnlyCpu() != null;
  }

  CpuTime getCpuTime() {
    sampleThreads();
    return new CpuTime(
        readServingTicks() * NANOS_PER_TICK,
        ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(),
        getCompilerNanos(),
        backgroundTicks * NANOS_PER_TICK);
  }

  /** Returns the compiler's time as of the latest {@link #getCpuTime}. */
  long getCompilerNanos() {
    return compilerTicks * NANOS_PER_TICK;
  }

  private void sampleThreads() {
    var samples = new HashMap<Path, ThreadSample>();
    var serving = new HashSet<Path>();
    try (var threads = Files.newDirectoryStream(THREADS_DIRECTORY)) {
      for (Path thread : threads) {
        if (servingThreads.contains(thread)) {
          serving.add(thread);
        } else {
          readSample(thread).ifPresent(sample -> samples.put(thread, sample));
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    // Summed as differences, so that the totals do not fall when a thread exits.
    samples.forEach(
        (thread, sample) -> {
          ThreadSample previous = previousSamples.get(thread);
          long ticks = Math.max(0, sample.ticks() - (previous == null ? 0 : previous.ticks()));
          if (sample.isCompiler()) {
            compilerTicks += ticks;
            normalCompilerTicks += sample.nice() > normalNice ? 0 : ticks;
          } else if (sample.nice() > normalNice) {
            backgroundTicks += ticks;
          } else if (previous != null) {
            serving.add(thread);
          }
        });
    previousSamples = samples;
    servingThreads = serving;
  }

  /** Never falls, although each thread's ticks are rounded separately. */
  private long readServingTicks() {
    long ticks =
        onlyCpu == null
            ? readSample(PROCESS_DIRECTORY).orElseThrow().ticks() - compilerTicks - backgroundTicks
            : readBusyTicks(onlyCpu) - normalCompilerTicks;
    servingTicks = Math.max(servingTicks, ticks);
    return servingTicks;
  }

  private static @Nullable String findOnlyCpu() {
    String[] fields = readFields(STATUS_FILE, "Cpus_allowed_list:");
    // A list of several CPUs names no line. A container may also show other names than the host's.
    return fields.length == 2 && readFields(MACHINE_STAT_FILE, "cpu" + fields[1]).length > 0
        ? "cpu" + fields[1]
        : null;
  }

  private static long readBusyTicks(String cpu) {
    String[] columns = readFields(MACHINE_STAT_FILE, cpu);
    return BUSY_COLUMNS.stream().mapToLong(column -> Long.parseLong(columns[column])).sum();
  }

  /** Returns the fields of the line of {@code file} whose first field is {@code name}. */
  private static String[] readFields(Path file, String name) {
    try (Stream<String> lines = Files.lines(file, StandardCharsets.ISO_8859_1)) {
      return lines
          .filter(line -> line.startsWith(name))
          .map(line -> line.split("\\s+", -1))
          .filter(fields -> fields[0].equals(name))
          .findFirst()
          .orElse(new String[0]);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Returns nothing if the thread has exited. */
  private static Optional<ThreadSample> readSample(Path thread) {
    String stat;
    try {
      stat = Files.readString(thread.resolve("stat"), StandardCharsets.ISO_8859_1);
    } catch (IOException _) {
      return Optional.empty();
    }
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", NICE_INDEX + 2);
    return Optional.of(
        new ThreadSample(
            Long.parseLong(fields[USER_TICKS_INDEX]) + Long.parseLong(fields[SYSTEM_TICKS_INDEX]),
            Integer.parseInt(fields[NICE_INDEX]),
            stat.contains(" CompilerThre")));
  }
}

package dev.ebb.cli.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The CPU time that this process spends on its load. It leaves out JIT compilation, which ends, and
 * niced threads, which give way. Only one thread may read it.
 */
final class ServingCpuClock {
  private static final Path THREADS_DIRECTORY = Path.of("/proc/self/task");
  private static final long NANOS_PER_TICK = 10_000_000;

  // The indices of proc_pid_stat(5)'s fields, counted from the one after the thread's name.
  private static final int USER_TICKS_INDEX = 11;
  private static final int SYSTEM_TICKS_INDEX = 12;
  private static final int NICE_INDEX = 16;

  private record ThreadSample(long ticks, int nice, boolean isCompiler) {}

  private final int normalNice =
      readSample(Path.of("/proc/thread-self")).map(ThreadSample::nice).orElse(0);
  private Map<Path, Long> previousTicks = Map.of();
  private long totalTicks;

  long getNanos() {
    var currentTicks = new HashMap<Path, Long>();
    try (var threads = Files.newDirectoryStream(THREADS_DIRECTORY)) {
      for (Path thread : threads) {
        readSample(thread)
            .filter(sample -> !sample.isCompiler() && sample.nice() <= normalNice)
            .ifPresent(sample -> currentTicks.put(thread, sample.ticks()));
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    // Summed as differences, so that the total does not fall when a thread exits.
    currentTicks.forEach(
        (thread, ticks) ->
            totalTicks += Math.max(0, ticks - previousTicks.getOrDefault(thread, 0L)));
    previousTicks = currentTicks;
    return totalTicks * NANOS_PER_TICK;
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

package dev.ebb.cli.node;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * What proc_pid_stat(5) says of a thread or a process.
 *
 * @param ticks its CPU time, in units of {@link #NANOS_PER_TICK}
 */
record ThreadSample(long ticks, int nice, boolean isRunnable, boolean isCompiler) {
  static final long NANOS_PER_TICK = 10_000_000;

  // The indices of the fields, counted from the one after the thread's name.
  private static final int STATE_INDEX = 0;
  private static final int USER_TICKS_INDEX = 11;
  private static final int SYSTEM_TICKS_INDEX = 12;
  private static final int NICE_INDEX = 16;

  /** Returns nothing if the thread has exited. */
  static Optional<ThreadSample> readSample(Path thread) {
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
            fields[STATE_INDEX].equals("R"),
            stat.contains(" CompilerThre")));
  }
}

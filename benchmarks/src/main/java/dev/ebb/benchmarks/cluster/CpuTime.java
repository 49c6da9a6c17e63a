package dev.ebb.benchmarks.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * User plus system time of a process, from {@code /proc/<pid>/stat}.
 *
 * @param childSeconds the time of the children that have exited and that the process has reaped
 */
record CpuTime(double ownSeconds, double childSeconds) {
  /** USER_HZ, which Linux fixes at 100 in its user-space interface. */
  private static final double TICKS_PER_SECOND = 100;

  /** The index of {@code utime} among the fields that follow the command name. */
  private static final int USER_TIME_INDEX = 11;

  /** Returns zero for a process that is gone. */
  static CpuTime readProcess(ProcessHandle process) {
    try {
      return parseStat(Files.readString(Path.of("/proc/" + process.pid() + "/stat")));
    } catch (IOException _) {
      return new CpuTime(0, 0);
    }
  }

  static CpuTime parseStat(String stat) {
    // The command name is in parentheses, and may itself contain spaces and parentheses.
    double[] seconds =
        Arrays.stream(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1))
            .skip(USER_TIME_INDEX)
            .limit(4)
            .mapToDouble(ticks -> Long.parseLong(ticks) / TICKS_PER_SECOND)
            .toArray();
    return new CpuTime(seconds[0] + seconds[1], seconds[2] + seconds[3]);
  }
}

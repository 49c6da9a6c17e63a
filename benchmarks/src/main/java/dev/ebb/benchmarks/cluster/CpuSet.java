package dev.ebb.benchmarks.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** A set of CPU numbers, written as {@code taskset} writes them: {@code 0-3,8}. */
public record CpuSet(List<Integer> cpus) {
  private static final Pattern RANGE = Pattern.compile("(\\d{1,4})(?:-(\\d{1,4}))?");
  private static final String ALLOWED_PREFIX = "Cpus_allowed_list:";

  /** The CPUs' cumulative times. Stolen time counts as busy. */
  public record Ticks(long idleCount, long totalCount) {
    public double computeBusyShareSince(Ticks earlier) {
      long elapsedCount = Math.max(1, totalCount - earlier.totalCount);
      return 1 - (double) (idleCount - earlier.idleCount) / elapsedCount;
    }
  }

  public static CpuSet parse(String text) {
    var cpus = new TreeSet<Integer>();
    for (String range : text.split(",", -1)) {
      Matcher matcher = RANGE.matcher(range.strip());
      if (!matcher.matches()) {
        throw new IllegalArgumentException(
            "expected a CPU list such as 0-3,8, but got '" + text + "'");
      }
      int first = Integer.parseInt(matcher.group(1));
      int last = matcher.group(2) == null ? first : Integer.parseInt(matcher.group(2));
      IntStream.rangeClosed(Math.min(first, last), Math.max(first, last)).forEach(cpus::add);
    }
    return new CpuSet(List.copyOf(cpus));
  }

  /** Returns the CPUs on which this process may run. */
  public static CpuSet readAllowed() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith(ALLOWED_PREFIX))
        .map(line -> parse(line.substring(ALLOWED_PREFIX.length())))
        .findFirst()
        .orElseThrow();
  }

  /** Returns the first {@code count} CPUs, or all if there are fewer. */
  public CpuSet takeFirst(int count) {
    return new CpuSet(cpus.stream().limit(count).toList());
  }

  public CpuSet subtract(CpuSet other) {
    return new CpuSet(cpus.stream().filter(cpu -> !other.cpus.contains(cpu)).toList());
  }

  public Ticks readTicks() throws IOException {
    long idleCount = 0;
    long totalCount = 0;
    for (String line : Files.readAllLines(Path.of("/proc/stat"))) {
      // The name, and then user, nice, system, idle, iowait, irq, softirq and steal.
      String[] fields = line.split(" ", -1);
      if (cpus.stream().anyMatch(cpu -> fields[0].equals("cpu" + cpu))) {
        long[] counts = Arrays.stream(fields, 1, 9).mapToLong(Long::parseLong).toArray();
        idleCount += counts[3] + counts[4];
        totalCount += Arrays.stream(counts).sum();
      }
    }
    return new Ticks(idleCount, totalCount);
  }

  /** Restricts all threads of this process to these CPUs. */
  public void pinCurrentProcess() throws IOException, InterruptedException {
    String pid = Long.toString(ProcessHandle.current().pid());
    Process taskset =
        new ProcessBuilder("taskset", "--all-tasks", "--cpu-list", "--pid", toString(), pid)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    if (taskset.waitFor() != 0) {
      throw new IOException("taskset could not pin the generator to CPUs " + this);
    }
  }

  @Override
  public String toString() {
    var ranges = new StringJoiner(",");
    int start = 0;
    for (int end = 0; end < cpus.size(); end++) {
      if (end + 1 == cpus.size() || cpus.get(end + 1) != cpus.get(end) + 1) {
        ranges.add(start == end ? cpus.get(end).toString() : cpus.get(start) + "-" + cpus.get(end));
        start = end + 1;
      }
    }
    return ranges.toString();
  }
}

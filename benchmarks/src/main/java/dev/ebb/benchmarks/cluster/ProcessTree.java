package dev.ebb.benchmarks.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** A child process and its descendants, including those that outlive it. */
final class ProcessTree {
  private final Process root;
  private final Set<ProcessHandle> knownDescendants = new HashSet<>();
  private double cpuSeconds;

  ProcessTree(Process root) {
    this.root = root;
  }

  boolean isRootAlive() {
    return root.isAlive();
  }

  /**
   * Returns the CPU time of the whole tree. The kernel adds the time of a process that has exited
   * to its parent, so nodes that came and went between two calls count in full.
   */
  double readCpuSeconds() {
    // Parents come first: a process that exits meanwhile is missed once, and never counted twice.
    double sum =
        Stream.concat(Stream.of(root.toHandle()), findDescendants().stream())
            .map(CpuTime::readProcess)
            .mapToDouble(time -> time.ownSeconds() + time.childSeconds())
            .sum();
    cpuSeconds = Math.max(cpuSeconds, sum);
    return cpuSeconds;
  }

  Optional<ProcessHandle> findDescendant(long pid) {
    return findDescendants().stream().filter(process -> process.pid() == pid).findAny();
  }

  /**
   * Sends a signal that Java has no call for to {@code pid} and its children, as a coordinator's
   * worker is one. Returns false if {@code pid} is no descendant.
   */
  boolean signalDescendant(long pid, String signal) {
    ProcessHandle target = findDescendant(pid).orElse(null);
    if (target == null) {
      return false;
    }
    var command = new ArrayList<>(List.of("kill", "-" + signal, Long.toString(pid)));
    target.children().forEach(child -> command.add(Long.toString(child.pid())));
    try {
      Process kill = new ProcessBuilder(command).start();
      return kill.onExit().join().exitValue() == 0;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot send SIG" + signal + " to process " + pid, e);
    }
  }

  /** Sends SIGTERM to the root, and after it has exited or {@code timeout}, kills what is left. */
  void terminateAll(Duration timeout) throws InterruptedException {
    findDescendants();
    root.destroy();
    try {
      root.waitFor(timeout);
    } finally {
      killAll();
    }
  }

  /** Sends SIGKILL to every process, and waits until none can use a port or a file. */
  void killAll() throws InterruptedException {
    findDescendants();
    root.destroyForcibly();
    knownDescendants.forEach(ProcessHandle::destroyForcibly);
    root.waitFor();
    while (knownDescendants.stream().anyMatch(ProcessTree::isRunning)) {
      Thread.sleep(10);
    }
  }

  private List<ProcessHandle> findDescendants() {
    List<ProcessHandle> descendants = root.isAlive() ? root.descendants().toList() : List.of();
    knownDescendants.addAll(descendants);
    return descendants;
  }

  /** A killed orphan stays "alive" as a zombie until process 1 reaps it, which may be never. */
  private static boolean isRunning(ProcessHandle process) {
    try {
      List<String> status = Files.readAllLines(Path.of("/proc/" + process.pid() + "/status"));
      boolean isZombie = status.contains("State:\tZ (zombie)") && status.contains("Threads:\t1");
      return process.isAlive() && !isZombie;
    } catch (IOException _) {
      return false;
    }
  }
}

package dev.ebb.peers.harness;

import dev.ebb.benchmarks.cluster.CpuSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Child processes on a set of CPUs, each with a log file. Closing kills them. */
final class Processes implements AutoCloseable {
  /** A process, and the file that has its output. */
  record Child(Process process, Path logFile) {
    /** Waits for the exit, and returns the output. */
    String awaitOutput() throws IOException, InterruptedException {
      process.waitFor();
      throwIfFailed();
      return Files.readString(logFile);
    }

    void throwIfFailed() throws IOException {
      if (!process.isAlive() && process.exitValue() != 0) {
        throw new IOException("exit code " + process.exitValue() + ", see " + logFile);
      }
    }
  }

  private final CpuSet cpus;
  private final Path logDirectory;
  private final List<Child> children = new CopyOnWriteArrayList<>();

  Processes(CpuSet cpus, Path logDirectory) {
    this.cpus = cpus;
    this.logDirectory = logDirectory;
  }

  CpuSet getCpus() {
    return cpus;
  }

  Child startProcess(String name, List<String> command) throws IOException {
    var pinnedCommand = new ArrayList<>(List.of("taskset", "--cpu-list", cpus.toString()));
    pinnedCommand.addAll(command);
    Path logFile = logDirectory.resolve(name + ".log");
    var builder =
        new ProcessBuilder(pinnedCommand)
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile());
    builder.environment().put("EBB_SKIP_BUILD", "1");
    var child = new Child(builder.start(), logFile);
    children.add(child);
    return child;
  }

  void killProcess(Child child) {
    children.remove(child);
    List<ProcessHandle> descendants = child.process().descendants().toList();
    child.process().destroyForcibly().onExit().join();
    descendants.forEach(ProcessHandle::destroyForcibly);
  }

  boolean containsProcess(ProcessHandle process) {
    return children.stream().anyMatch(child -> child.process().pid() == process.pid());
  }

  void throwIfAnyFailed() throws IOException {
    for (Child child : children) {
      child.throwIfFailed();
    }
  }

  @Override
  public void close() {
    children.forEach(this::killProcess);
  }
}

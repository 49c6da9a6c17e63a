package dev.ebb.faults.cluster;

import dev.ebb.faults.pipeline.RecordFailures;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** One node, across the restarts of its process. It has a file system of its own. */
public final class NodeProcess {
  private static final long DISK_BYTES = 16L << 30;
  private static final Duration ORPHAN_TIMEOUT = Duration.ofSeconds(30);

  /** A halt, and the SIGKILL after an {@link OutOfMemoryError}. */
  private static final Set<Integer> FATAL_CALL_EXIT_CODES = Set.of(1, 137);

  private final int id;
  private final Path mountPoint;
  private final Path dataDirectory;
  private final Path backupDirectory;
  private final ProcessBuilder builder;
  private final File logFile;
  private @Nullable Process process;
  private long processOutputOffset;
  private boolean isTerminating;

  NodeProcess(int id, Path directory, List<String> command) throws IOException {
    this.id = id;
    mountPoint = Files.createDirectory(directory.resolve("node-" + id));
    Commands.runProgram(
        "mount", "-t", "tmpfs", "-o", "size=" + DISK_BYTES, "tmpfs", mountPoint.toString());
    dataDirectory = mountPoint.resolve("data");
    backupDirectory = directory.resolve("node-" + id + ".backup");
    var arguments = new ArrayList<>(VirtualNetwork.getCommandPrefix(id));
    arguments.addAll(command);
    arguments.addAll(
        List.of(
            "--id=" + id, "--bind=" + VirtualNetwork.getAddress(id), "--data=" + dataDirectory));
    logFile = directory.resolve("node-" + id + ".log").toFile();
    builder =
        new ProcessBuilder(arguments)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile));
  }

  public int getId() {
    return id;
  }

  public String getAdminUrl() {
    return AdminClient.getUrl(id);
  }

  /** Starts the process, unless it is running. */
  public synchronized void startProcess() {
    if (process == null || !process.isAlive()) {
      try {
        processOutputOffset = logFile.length();
        isTerminating = false;
        process = builder.start();
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  /** Restarts a process that a failing record has ended, as a supervisor would. */
  public synchronized void restartAfterFatalCall() {
    if (!isTerminating && hasExitedAfterFatalCall()) {
      startProcess();
    }
  }

  public synchronized boolean hasExitedAfterFatalCall() {
    return FATAL_CALL_EXIT_CODES.contains(findExitCode().orElse(0))
        && RecordFailures.explainsExit(readProcessOutput());
  }

  /** Restarts a process that has exited, and returns its code unless a failing record caused it. */
  public synchronized OptionalInt restartIfExited() {
    if (findExitCode().isEmpty()) {
      return OptionalInt.empty();
    }
    restartAfterFatalCall();
    OptionalInt exitCode = findExitCode();
    startProcess();
    return exitCode;
  }

  public synchronized void killProcess() {
    if (process != null) {
      List<ProcessHandle> workers = process.children().toList();
      process.destroyForcibly().onExit().join();
      workers.forEach(NodeProcess::waitUntilEnded);
      process = null;
    }
  }

  /** Sends SIGTERM. The caller checks the exit code, and restarts the process. */
  public synchronized void terminateProcess() {
    isTerminating = true;
    sendSignal("TERM");
  }

  public void pauseProcess() {
    signalAllProcesses("STOP");
  }

  public void resumeProcess() {
    signalAllProcesses("CONT");
  }

  /** Makes the JVM write its threads' stacks to the node's log. */
  public void dumpThreads() {
    signalAllProcesses("QUIT");
  }

  /** Returns the exit code of a process that has exited without {@link #killProcess}. */
  public synchronized OptionalInt findExitCode() {
    return process == null || process.isAlive()
        ? OptionalInt.empty()
        : OptionalInt.of(process.exitValue());
  }

  public boolean hasBackup() {
    return Files.exists(backupDirectory);
  }

  /** Copies the data directory. Like the next two methods, it needs the process to be killed. */
  public void createBackup() {
    Commands.runProgram("rm", "-rf", backupDirectory.toString());
    if (Files.exists(dataDirectory)) {
      Commands.runProgram("cp", "-a", dataDirectory.toString(), backupDirectory.toString());
    }
  }

  public void restoreBackup() {
    deleteData();
    if (hasBackup()) {
      Commands.runProgram("mv", backupDirectory.toString(), dataDirectory.toString());
    }
  }

  public void deleteData() {
    Commands.runProgram("rm", "-rf", dataDirectory.toString());
  }

  /** Moves the Raft log out of the data directory, and keeps the log replicas. */
  public void removeRaftLog() {
    Commands.runProgram("rm", "-rf", getRemovedRaftLog());
    Commands.runProgram("mv", dataDirectory.resolve("raft").toString(), getRemovedRaftLog());
  }

  /** Replaces the Raft log by that of the last {@link #removeRaftLog}. */
  public void restoreRaftLog() {
    Commands.runProgram("rm", "-rf", dataDirectory.resolve("raft").toString());
    Commands.runProgram("mv", getRemovedRaftLog(), dataDirectory.resolve("raft").toString());
  }

  /** Shrinks the node's file system until only {@code freeBytes} are unused. */
  public void shrinkDisk(long freeBytes) {
    // A size below the usage is refused, so the usage must not grow meanwhile.
    pauseProcess();
    while (true) {
      long usedBytes = measureUsedBytes();
      try {
        resizeDisk(usedBytes + freeBytes);
        break;
      } catch (UncheckedIOException failure) {
        // A thread completes its system call before it stops.
        if (measureUsedBytes() == usedBytes) {
          throw failure;
        }
      }
    }
    resumeProcess();
  }

  public void restoreDiskSize() {
    resizeDisk(DISK_BYTES);
  }

  private String getRemovedRaftLog() {
    return mountPoint.resolve("removed-raft").toString();
  }

  private String readProcessOutput() {
    try (InputStream log = Files.newInputStream(logFile.toPath())) {
      log.skipNBytes(processOutputOffset);
      return new String(log.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private long measureUsedBytes() {
    File disk = mountPoint.toFile();
    return disk.getTotalSpace() - disk.getFreeSpace();
  }

  private void resizeDisk(long sizeBytes) {
    Commands.runProgram(
        "mount", "--options-mode=ignore", "-o", "remount,size=" + sizeBytes, mountPoint.toString());
  }

  public boolean hasProcessId(long pid) {
    return process != null && process.pid() == pid;
  }

  /** A coordinator's worker is a child process, which may exit at any time. */
  private void signalAllProcesses(String signal) {
    sendSignal(signal);
    if (process != null) {
      process
          .children()
          .forEach(
              child ->
                  Commands.runProgram(
                      "sh", "-c", "kill -%s %d || true".formatted(signal, child.pid())));
    }
  }

  /** An orphan stays a zombie, since this process is number 1 of its namespace and reaps none. */
  private static void waitUntilEnded(ProcessHandle orphan) {
    Path threads = Path.of("/proc", Long.toString(orphan.pid()), "task");
    long deadlineNanos = System.nanoTime() + ORPHAN_TIMEOUT.toNanos();
    while (Objects.requireNonNullElse(threads.toFile().list(), new String[0]).length > 1) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IllegalStateException("process " + orphan.pid() + " has outlived its parent");
      }
      LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
    }
  }

  private void sendSignal(String signal) {
    if (process != null && process.isAlive()) {
      Commands.runProgram("kill", "-" + signal, Long.toString(process.pid()));
    }
  }

  @Override
  public String toString() {
    return "node " + id;
  }
}

package dev.ebb.cli.local;

import dev.ebb.cli.options.Failures;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.system.ConfigurationException;
import dev.ebb.cluster.system.FileOperations;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one node's process running, by restarting it whenever it exits. */
final class NodeProcess {
  private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);
  private static final Duration MIN_START_INTERVAL = Duration.ofSeconds(2);
  private static final long MAX_LOG_FILE_BYTES = 8 << 20;

  private final NodeId node;
  private final List<String> command;
  private final Path logFile;
  private final Consumer<ConfigurationException> onStartFailure;
  private final CountDownLatch stopRequest = new CountDownLatch(1);
  private final Thread monitor;
  private volatile @Nullable Process process;

  /**
   * Creates a node that is not started yet.
   *
   * @param onStartFailure is told when the process cannot start or rejects its configuration
   */
  NodeProcess(
      NodeId node,
      List<String> command,
      Path logFile,
      Consumer<ConfigurationException> onStartFailure) {
    this.node = node;
    this.command = command;
    this.logFile = logFile;
    this.onStartFailure = onStartFailure;
    monitor = Thread.ofPlatform().name(node.toString()).daemon().unstarted(this::runUntilStopped);
  }

  void start() {
    monitor.start();
  }

  /**
   * Ends the process without a drain, by closing its standard input. That is safe at any time,
   * since a node acknowledges only what is durable.
   */
  synchronized void requestStop() {
    stopRequest.countDown();
    if (process != null) {
      try {
        process.getOutputStream().close();
      } catch (IOException _) {
        process.destroyForcibly();
      }
    }
  }

  /** Waits for the exit that {@link #requestStop} asked for, and forces it after a timeout. */
  void awaitExit(Duration timeout) throws InterruptedException {
    if (!monitor.join(timeout) && process != null) {
      process
          .toHandle()
          .destroyForcibly(); // Unlike the process, its handle leaves the output open.
      monitor.join();
    }
  }

  private void runUntilStopped() {
    try {
      long nextStartNanos;
      do {
        nextStartNanos = System.nanoTime() + MIN_START_INTERVAL.toNanos();
        runOnce();
      } while (!stopRequest.await(nextStartNanos - System.nanoTime(), TimeUnit.NANOSECONDS));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void runOnce() throws InterruptedException {
    try {
      Process started = launchUnlessStopped();
      if (started == null) {
        return;
      }
      String errorMessage = copyOutputToLog(started);
      int exitCode = started.waitFor();
      if (exitCode == ConfigurationException.EXIT_CODE) {
        reportStartFailure(errorMessage);
      } else if (stopRequest.getCount() > 0) {
        LOG.warn("Restarting {}, which exited with code {}; see {}", node, exitCode, logFile);
      }
    } catch (IOException failure) {
      reportStartFailure(failure.toString());
    }
  }

  private void reportStartFailure(String cause) {
    if (stopRequest.getCount() > 0) {
      onStartFailure.accept(new ConfigurationException("cannot start " + node + ": " + cause));
    }
  }

  private synchronized @Nullable Process launchUnlessStopped() throws IOException {
    if (stopRequest.getCount() == 0) {
      return null;
    }
    FileOperations.createPrivateDirectory(Objects.requireNonNull(logFile.getParent()));
    // Standard input stays a pipe, whose end tells the node that the supervisor is gone.
    process = new ProcessBuilder(command).redirectErrorStream(true).start();

    return process;
  }

  /** Copies the output until it ends, and returns the last error message in it. */
  private String copyOutputToLog(Process started) throws IOException {
    var log = new RotatingLog(logFile, MAX_LOG_FILE_BYTES);
    String errorMessage = "see " + logFile;
    try (BufferedReader output = started.inputReader(StandardCharsets.UTF_8)) {
      for (String line = output.readLine(); line != null; line = output.readLine()) {
        if (line.startsWith(Failures.MESSAGE_PREFIX)) {
          errorMessage = line.substring(Failures.MESSAGE_PREFIX.length());
        }
        try {
          log.appendLine(line);
        } catch (IOException _) {
          // A full disk must not stop the reading, or the node would block on its output.
          System.err.println(node + ": " + line);
        }
      }
    }
    return errorMessage;
  }
}

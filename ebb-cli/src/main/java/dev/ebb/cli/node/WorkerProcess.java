package dev.ebb.cli.node;

import dev.ebb.cli.config.ArgumentsFile;
import dev.ebb.cli.options.JavaCommand;
import dev.ebb.cluster.system.ConfigurationException;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the worker of a coordinator's node as a child process, and restarts it whenever it exits.
 * User code can end a JVM, but so never that of a coordinator. See
 * journal/decisions/worker-as-a-child-process.md.
 */
final class WorkerProcess {
  /** Tells a rejected configuration from the exit codes that user code is likely to choose. */
  static final int CONFIGURATION_EXIT_CODE = 78;

  private static final Logger LOG = LoggerFactory.getLogger(WorkerProcess.class);
  private static final Duration MIN_START_INTERVAL = Duration.ofSeconds(2);

  private final List<String> arguments;
  private final CountDownLatch stopRequest = new CountDownLatch(1);
  private @Nullable Process process;

  /** {@code arguments} are the worker's options of {@code ebb node}. */
  WorkerProcess(List<String> arguments) {
    this.arguments = arguments;
  }

  void start() {
    // The kernel kills the child when this thread ends: see ParentProcess.
    Thread.ofPlatform().name("worker-process").daemon().start(this::runUntilStopped);
  }

  /** Sends SIGTERM, after which the worker drains. The future completes at its exit. */
  CompletableFuture<?> drainWorker() {
    Process last = stopRestarts();
    if (last == null) {
      return CompletableFuture.completedFuture(null);
    }
    last.toHandle().destroy();
    return last.onExit();
  }

  /** Ends the worker, and waits until it has released its ports and files. */
  void killWorker() {
    Process last = stopRestarts();
    if (last != null) {
      last.destroyForcibly().onExit().join();
    }
  }

  private synchronized @Nullable Process stopRestarts() {
    stopRequest.countDown();
    return process;
  }

  private void runUntilStopped() {
    try {
      boolean isFirstStart = true;
      long nextStartNanos;
      do {
        nextStartNanos = System.nanoTime() + MIN_START_INTERVAL.toNanos();
        runOnce(isFirstStart);
        isFirstStart = false;
      } while (!stopRequest.await(nextStartNanos - System.nanoTime(), TimeUnit.NANOSECONDS));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** A later start can fail for an outage, as of the object store, which must not end the node. */
  private void runOnce(boolean isFirstStart) throws InterruptedException {
    Process started = launchUnlessStopped();
    if (started == null) {
      return;
    }
    int exitCode = started.waitFor();
    if (isFirstStart && exitCode == CONFIGURATION_EXIT_CODE) {
      Runtime.getRuntime().halt(ConfigurationException.EXIT_CODE); // The worker has said why.
    } else if (stopRequest.getCount() > 0) {
      LOG.warn("Restarting the worker's process, which exited with code {}", exitCode);
    }
  }

  private synchronized @Nullable Process launchUnlessStopped() {
    if (stopRequest.getCount() == 0) {
      return null;
    }
    List<String> command = JavaCommand.createNodeCommand(List.of());
    command.add(ArgumentsFile.STANDARD_INPUT_ARGUMENT);
    try {
      process =
          new ProcessBuilder(command)
              .inheritIO()
              .redirectInput(ProcessBuilder.Redirect.PIPE)
              .start();
      try (OutputStream input = process.getOutputStream()) {
        input.write(ArgumentsFile.encodeArguments(arguments));
      }
    } catch (IOException failure) {
      LOG.error("Cannot start the worker's process: {}", failure.toString());
    }
    return process;
  }
}

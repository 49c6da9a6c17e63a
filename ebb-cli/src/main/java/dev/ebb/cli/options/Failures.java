package dev.ebb.cli.options;

import dev.ebb.cluster.system.ConfigurationException;
import dev.ebb.deploy.SqlCompiler;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns an exception that ends a command into a message and an exit code. */
public final class Failures {
  /** Starts the line that explains a failure. */
  public static final String MESSAGE_PREFIX = "ebb: ";

  private static final Logger LOG = LoggerFactory.getLogger(Failures.class);

  /** On a full heap, each allocation of a report takes several collections. */
  private static final long REPORT_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  private static final Runtime RUNTIME = Runtime.getRuntime();
  private static final Thread HALT_TIMER =
      Thread.ofPlatform().name("halt-timer").daemon().unstarted(Failures::haltAfterReportTimeout);
  private static volatile boolean isHalting;

  private Failures() {}

  /**
   * Makes any thread's failure {@link #halt} the process. It prepares all that a halt needs, since
   * the heap may be full by then. Calls may repeat.
   */
  public static synchronized void haltOnUncaughtFailures() {
    Thread.setDefaultUncaughtExceptionHandler(Failures::handleUncaughtFailure);
    RUNTIME.removeShutdownHook(HALT_TIMER); // Initializes the JDK's classes that a halt uses.
    if (!HALT_TIMER.isAlive()) {
      HALT_TIMER.start();
    }
  }

  /** Prints {@code failure}, with a stack trace if it is a bug, and returns the exit code. */
  public static int report(Throwable failure) {
    if (failure instanceof CompletionException && failure.getCause() != null) {
      return report(failure.getCause());
    }
    if (failure instanceof SqlCompiler.RefusedScriptException) {
      System.err.println(failure.getMessage()); // Editors expect the position at the line's start.
      return ConfigurationException.EXIT_CODE;
    }
    if (failure instanceof FileSystemException file && file.getReason() == null) {
      // Its message is only the path.
      System.err.println(
          MESSAGE_PREFIX
              + "cannot use "
              + file.getMessage()
              + " ("
              + file.getClass().getSimpleName()
              + ")");
    } else if (failure instanceof ConfigurationException || failure instanceof IOException) {
      System.err.println(MESSAGE_PREFIX + failure.getMessage());
    } else {
      LOG.error("Stopping after an unexpected failure", failure);
    }
    return failure instanceof ConfigurationException ? ConfigurationException.EXIT_CODE : 1;
  }

  /** Reports {@code failure}, and ends the process at once: its state is no longer trusted. */
  public static void halt(Throwable failure) {
    int exitCode = 1;
    try {
      startHaltTimer();
      exitCode = report(failure);
    } finally {
      RUNTIME.halt(exitCode);
    }
  }

  private static void handleUncaughtFailure(Thread thread, Throwable failure) {
    // The thread of a connector's plugin fails only that connector.
    if (thread.getContextClassLoader() instanceof Thread.UncaughtExceptionHandler handler
        && !(failure instanceof OutOfMemoryError)) {
      handler.uncaughtException(thread, failure);
      return;
    }
    try {
      startHaltTimer();
      halt(new IllegalStateException("thread " + thread.getName() + " failed", failure));
    } finally {
      RUNTIME.halt(1);
    }
  }

  private static void startHaltTimer() {
    isHalting = true;
    LockSupport.unpark(HALT_TIMER);
  }

  private static void haltAfterReportTimeout() {
    try {
      while (!isHalting) {
        LockSupport.park();
      }
      long endNanos = System.nanoTime() + REPORT_TIMEOUT_NANOS;
      while (System.nanoTime() - endNanos < 0) {
        LockSupport.parkNanos(endNanos - System.nanoTime());
      }
    } finally {
      RUNTIME.halt(1);
    }
  }
}

package dev.ebb.cli.node;

import dev.ebb.cli.options.Failures;
import dev.ebb.cluster.DataMigration;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays the end of the process after SIGTERM, until the node has left the cluster. Whenever that
 * fails, the process ends as in a crash, which loses nothing either.
 */
final class GracefulShutdown implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(GracefulShutdown.class);

  private final CompletableFuture<Void> cancelled = new CompletableFuture<>();

  /** {@code cleanup} runs after {@code departure} has ended, timed out or been cancelled. */
  void install(Supplier<CompletableFuture<Void>> departure, Duration timeout, Runnable cleanup) {
    Runnable hook =
        () -> {
          leaveCluster(departure, timeout);
          cleanup.run();
        };
    Runtime.getRuntime().addShutdownHook(new Thread(hook, "shutdown"));
  }

  /**
   * Exits without a drain when standard input ends. It is a pipe from the supervisor, which closes
   * it to stop the node, or by its own exit.
   */
  void exitAtEndOfInput() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException failure) {
      Failures.halt(failure);
    }
    LOG.info("Stopping: the supervisor has closed standard input");
    close();
    System.exit(0);
  }

  /** Lets the process end at once, even if a drain has begun. */
  @Override
  public void close() {
    cancelled.complete(null);
  }

  private void leaveCluster(Supplier<CompletableFuture<Void>> departure, Duration timeout) {
    if (cancelled.isDone() || DataMigration.isActive()) {
      return;
    }
    LOG.info("Draining before the shutdown, for at most {} s", timeout.toSeconds());
    try {
      CompletableFuture.anyOf(departure.get(), cancelled)
          .get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException _) {
      LOG.warn("Stopping, since --drain-timeout has passed");
    } catch (ExecutionException failure) {
      LOG.warn("Stopping without a handover of the leadership: {}", failure.getMessage());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}

package dev.ebb.cli.node;

import dev.ebb.cluster.io.AlignedTimer;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.system.PendingWrites;
import dev.ebb.cluster.system.StallDetector;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches the writes to a node's data directory. A node whose disk hangs still sends heartbeats,
 * but stores neither log entries nor checkpoints, so it must leave the cluster by itself.
 */
final class DiskWatchdog {
  static final Duration TIMEOUT = Duration.ofSeconds(15);

  private static final Logger LOG = LoggerFactory.getLogger(DiskWatchdog.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration REPORT_DELAY = Duration.ofSeconds(3);
  private static final String PROBLEM =
      "a write to --data has not returned for " + TIMEOUT.toSeconds() + " s";

  private final PendingWrites writes;
  private final Runnable onStalled;
  private final Consumer<String> onSlow;
  private final StallDetector slowWrites = new StallDetector(REPORT_DELAY, POLL_INTERVAL);
  private final StallDetector detector = new StallDetector(TIMEOUT, POLL_INTERVAL);
  private volatile CompletableFuture<Void> recovery = CompletableFuture.completedFuture(null);

  /**
   * Starts to poll {@code writes} on {@code loop}, and runs {@code onStalled} once per stall.
   * {@code onSlow} gets a description at every poll that finds a slow write.
   */
  DiskWatchdog(EventLoop loop, PendingWrites writes, Runnable onStalled, Consumer<String> onSlow) {
    this.onSlow = onSlow;
    this.writes = writes;
    this.onStalled = onStalled;
    loop.execute(() -> new AlignedTimer(loop, POLL_INTERVAL, this::pollWrites));
  }

  Optional<String> findProblem() {
    return recovery.isDone() ? Optional.empty() : Optional.of(PROBLEM);
  }

  /** Blocks while the disk hangs. */
  void waitUntilResponsive() {
    recovery.join();
  }

  private void pollWrites() {
    OptionalLong oldestWrite = writes.findOldestWrite();
    slowWrites.recordPoll(oldestWrite);
    if (slowWrites.isStalled()) {
      onSlow.accept(
          "a write to --data has not returned for over " + REPORT_DELAY.toSeconds() + " s");
    }
    detector.recordPoll(oldestWrite);
    if (detector.isStalled() && recovery.isDone()) {
      LOG.error("Leaving the cluster until the disk responds: {}", PROBLEM);
      recovery = new CompletableFuture<>();
      onStalled.run();
    } else if (!detector.isStalled() && recovery.complete(null)) {
      LOG.info("The disk responds again");
    }
  }
}

package dev.ebb.worker.serving;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Detects that this worker may have been replaced, and cannot learn of it. Clients that still reach
 * it would get empty fetches, refusals and old metadata, and would never look for the new owners.
 *
 * <p>A silent leader is not enough, since tasks keep running while the coordinators are down. The
 * log tells the two cases apart: that of a replaced worker is sealed, and accepts no entry.
 */
public final class IsolationDetector {
  public static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
  private static final int MAX_FAILED_CHECKS = 4;

  private final BooleanSupplier isLeaderResponsive;
  private final BooleanSupplier hasTasks;
  private final Consumer<Runnable> logProber;
  private int failedCheckCount;
  private boolean isProbePending;

  /**
   * Creates a detector, whose {@link #checkConnectivity} the caller schedules.
   *
   * @param logProber appends to the log, and runs its argument if that becomes durable
   */
  public IsolationDetector(
      BooleanSupplier isLeaderResponsive, BooleanSupplier hasTasks, Consumer<Runnable> logProber) {
    this.isLeaderResponsive = isLeaderResponsive;
    this.hasTasks = hasTasks;
    this.logProber = logProber;
  }

  public boolean isIsolated() {
    return failedCheckCount >= MAX_FAILED_CHECKS;
  }

  public void checkConnectivity() {
    if (isLeaderResponsive.getAsBoolean()) {
      failedCheckCount = 0;
      return;
    }
    failedCheckCount = Math.min(failedCheckCount + 1, MAX_FAILED_CHECKS);
    // A worker without tasks may have no log, and has only its old metadata to serve.
    if (!isProbePending && hasTasks.getAsBoolean()) {
      isProbePending = true;
      logProber.accept(
          () -> {
            isProbePending = false;
            failedCheckCount = 0;
          });
    }
  }
}

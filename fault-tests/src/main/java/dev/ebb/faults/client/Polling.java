package dev.ebb.faults.client;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for conditions that nothing signals. */
public final class Polling {
  private static final Duration INTERVAL = Duration.ofMillis(25);

  private Polling() {}

  /** Returns whether {@code condition} became true within {@code timeout}. */
  public static boolean waitUntil(Duration timeout, BooleanSupplier condition)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        return false;
      }
      Thread.sleep(INTERVAL);
    }
    return true;
  }
}

package dev.ebb.cli.node;

import dev.ebb.cli.options.Failures;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.time.Duration;

/**
 * Halts the process after the heap was exhausted. Netty, Ratis and futures catch every throwable,
 * so an {@link OutOfMemoryError} could otherwise leave a node that sends heartbeats, but has lost a
 * message or a thread.
 *
 * <p>The JVM clears all soft references before it throws that error, and otherwise keeps those that
 * are in use.
 */
final class HeapWatchdog {
  private static final long POLL_INTERVAL_MS = 200;

  private HeapWatchdog() {}

  /**
   * Starts to watch. The halt follows after {@code delay}, in which a task can report its crash.
   */
  static void start(Duration delay) {
    var sentinel = new SoftReference<>(new Object());
    var failure = new IOException("the heap is exhausted; raise -Xmx in EBB_NODE_JAVA_OPTIONS");
    Thread.ofPlatform()
        .name("heap-watchdog")
        .daemon()
        .start(
            () -> {
              try {
                while (sentinel.get() != null) {
                  Thread.sleep(POLL_INTERVAL_MS);
                }
                Thread.sleep(delay);
              } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
              } finally {
                Failures.halt(failure);
              }
            });
  }
}

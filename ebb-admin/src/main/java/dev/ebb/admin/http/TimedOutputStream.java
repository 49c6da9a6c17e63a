package dev.ebb.admin.http;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Fails a response whose client has stopped reading. The JDK's server has no timeout for one write,
 * but an interrupt closes its connection.
 */
final class TimedOutputStream extends FilterOutputStream {
  private interface Write {
    void run() throws IOException;
  }

  private final Duration timeout;

  TimedOutputStream(OutputStream body, Duration timeout) {
    super(body);
    this.timeout = timeout;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    runWithTimeout(() -> out.write(bytes, offset, length));
  }

  @Override
  public void flush() throws IOException {
    runWithTimeout(out::flush);
  }

  private void runWithTimeout(Write write) throws IOException {
    Thread writer = Thread.currentThread();
    var completion = new CompletableFuture<Boolean>();
    CompletableFuture<Void> watchdog =
        completion
            .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
            .thenAccept(
                isInTime -> {
                  if (!isInTime) {
                    writer.interrupt();
                  }
                });
    try {
      write.run();
    } finally {
      completion.complete(true);
      watchdog.join();
      Thread.interrupted(); // The thread will serve other requests.
    }
  }
}

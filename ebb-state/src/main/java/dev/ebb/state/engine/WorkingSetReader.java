package dev.ebb.state.engine;

import dev.ebb.cluster.io.ObjectFormat;
import dev.ebb.cluster.io.ObjectRange;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a working set's directory and parts at low priority. It skips what it cannot read. */
final class WorkingSetReader {
  private static final Logger LOG = LoggerFactory.getLogger(WorkingSetReader.class);

  private final StateServices services;
  private Runnable onIdle = () -> {};
  private int pendingReadCount;

  WorkingSetReader(StateServices services) {
    this.services = services;
  }

  /** Sets the action that runs whenever the last pending {@link #readObject} has ended. */
  void setIdleListener(Runnable listener) {
    onIdle = listener;
  }

  <T> void readObject(ObjectRange range, ObjectFormat<T> format, Consumer<T> consumer) {
    pendingReadCount++;
    tryReadObject(
        range,
        format,
        content -> {
          content.ifPresent(consumer);
          if (--pendingReadCount == 0) {
            onIdle.run();
          }
        });
  }

  /** Later passes the content to {@code callback}, or nothing after a failure. */
  <T> void tryReadObject(
      ObjectRange range, ObjectFormat<T> format, Consumer<Optional<T>> callback) {
    services.workingSetReadPermits().acquire(() -> startRead(range, format, callback));
  }

  private <T> void startRead(
      ObjectRange range, ObjectFormat<T> format, Consumer<Optional<T>> callback) {
    services
        .background()
        .runAtPriority(
            /* isUrgent= */ false,
            () -> format.decode(range.readContent(services.objectStore())),
            content -> {
              services.workingSetReadPermits().release();
              callback.accept(Optional.of(content));
            },
            failure -> {
              LOG.warn("Continuing without the working set in {}: {}", range, failure.toString());
              services.workingSetReadPermits().release();
              callback.accept(Optional.empty());
            });
  }
}

package dev.ebb.state.engine;

import dev.ebb.cluster.io.ObjectFormat;
import dev.ebb.cluster.io.ObjectRange;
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

  /** Sets the action that runs whenever the last pending read has ended. */
  void setIdleListener(Runnable listener) {
    onIdle = listener;
  }

  boolean isIdle() {
    return pendingReadCount == 0;
  }

  <T> void readObject(ObjectRange range, ObjectFormat<T> format, Consumer<T> consumer) {
    pendingReadCount++;
    services.workingSetReadPermits().acquire(() -> startRead(range, format, consumer));
  }

  private <T> void startRead(ObjectRange range, ObjectFormat<T> format, Consumer<T> consumer) {
    services
        .background()
        .runAtPriority(
            /* isUrgent= */ false,
            () -> format.decode(range.readContent(services.objectStore())),
            content -> {
              consumer.accept(content);
              finishRead();
            },
            failure -> {
              LOG.warn("Continuing without the working set in {}: {}", range, failure.toString());
              finishRead();
            });
  }

  private void finishRead() {
    services.workingSetReadPermits().release();
    if (--pendingReadCount == 0) {
      onIdle.run();
    }
  }
}

package dev.ebb.state.engine;

import dev.ebb.api.codec.DecodingException;
import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.state.format.EntryCursor;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the working set that a task's earlier owners have saved. It skips what it cannot read. */
final class WorkingSetLoader {
  private static final Logger LOG = LoggerFactory.getLogger(WorkingSetLoader.class);

  private final StateServices services;
  private final RunSet runSet;
  private final Consumer<EntryCursor> onEntry;
  private final Runnable onDone;
  private int pendingPartCount;

  /** {@code onEntry} receives only entries that have the same value in {@code runSet}. */
  WorkingSetLoader(
      StateServices services, RunSet runSet, Consumer<EntryCursor> onEntry, Runnable onDone) {
    this.services = services;
    this.runSet = runSet;
    this.onEntry = onEntry;
    this.onDone = onDone;
  }

  void loadParts(List<ObjectRange> parts) {
    pendingPartCount = parts.size();
    if (parts.isEmpty()) {
      onDone.run();
    }
    parts.forEach(part -> services.workingSetReadPermits().acquire(() -> loadPart(part)));
  }

  private void loadPart(ObjectRange part) {
    services
        .background()
        .run(
            () -> part.readContent(services.objectStore()),
            content -> {
              try {
                WorkingSetPart.readCurrentEntries(content, runSet.getRuns(), onEntry);
              } catch (DecodingException failure) {
                logFailure(part, failure);
              }
              finishPart();
            },
            failure -> {
              logFailure(part, failure);
              finishPart();
            });
  }

  private void finishPart() {
    services.workingSetReadPermits().release();
    if (--pendingPartCount == 0) {
      onDone.run();
    }
  }

  private static void logFailure(ObjectRange part, Exception failure) {
    LOG.warn("Recovering without the working set in {}: {}", part, failure.toString());
  }
}

package dev.ebb.cluster.system;

import java.io.IOException;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The writes and syncs that are in progress on a disk, on any thread. */
public final class PendingWrites {
  /** A blocking write or sync. */
  @FunctionalInterface
  public interface Write {
    void run() throws IOException;
  }

  private final AtomicLong nextId = new AtomicLong();
  private final Set<Long> ids = ConcurrentHashMap.newKeySet();

  public void runWrite(Write write) throws IOException {
    Long id = nextId.getAndIncrement();
    ids.add(id);
    try {
      write.run();
    } finally {
      ids.remove(id);
    }
  }

  /** Returns an id for {@link StallDetector#recordPoll}. */
  public OptionalLong findOldestWrite() {
    return ids.stream().mapToLong(Long::longValue).min();
  }
}

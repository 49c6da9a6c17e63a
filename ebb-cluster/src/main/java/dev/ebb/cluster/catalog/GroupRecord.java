package dev.ebb.cluster.catalog;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A consumer group as it is stored.
 *
 * @param revision a random number that every update replaces
 * @param updateTimeMs the time of the last update, which is repeated hourly while there are members
 * @param owner the name of its first user, or null if no authenticated user has changed it
 */
public record GroupRecord(
    String id,
    long revision,
    long updateTimeMs,
    Generation generation,
    List<CommittedOffset> offsets,
    @Nullable String owner) {
  public static final long ABSENT_REVISION = 0;

  /** Kafka's default for {@code offsets.retention.minutes}. */
  public static final Duration INACTIVITY_TIMEOUT = Duration.ofDays(7);

  static GroupRecord createAbsent(String id) {
    return new GroupRecord(id, ABSENT_REVISION, 0, Generation.NONE, List.of(), /* owner= */ null);
  }

  public boolean exists() {
    return revision != ABSENT_REVISION;
  }

  boolean isActive(long nowMs) {
    return nowMs - updateTimeMs < INACTIVITY_TIMEOUT.toMillis();
  }

  /** Returns the group with {@code keptOffsets}, which hold back no retention. */
  GroupRecord deactivate(List<CommittedOffset> keptOffsets) {
    return new GroupRecord(id, revision, 0, generation, List.copyOf(keptOffsets), owner);
  }

  long estimateBytes() {
    return 256
        + 3L * id.length()
        + generation.estimateBytes()
        + offsets.stream().mapToLong(CommittedOffset::estimateBytes).sum();
  }
}

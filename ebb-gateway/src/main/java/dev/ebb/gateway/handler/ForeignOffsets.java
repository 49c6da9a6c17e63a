package dev.ebb.gateway.handler;

import dev.ebb.cluster.io.EventLoop;
import java.time.Duration;
import java.util.LinkedHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a fetch at an offset from before a restore fails permanently. A fetch does not tell
 * whether its consumer is the member of a group, which replaces its offsets after a heartbeat.
 */
final class ForeignOffsets {
  private static final Logger LOG = LoggerFactory.getLogger(ForeignOffsets.class);

  /** Exceeds the default session timeout, for which a member fetches without a coordinator. */
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(60);

  private static final int MAX_CONNECTION_COUNT = 10_000;

  private final EventLoop loop;

  /** By connection id. */
  private final LinkedHashMap<Long, Long> deadlinesNanos = new LinkedHashMap<>();

  ForeignOffsets(EventLoop loop) {
    this.loop = loop;
  }

  /** Takes a fetch at a foreign offset, and returns whether the client should retry it. */
  boolean allowsRetry(long connectionId, String client) {
    Long deadlineNanos = deadlinesNanos.get(connectionId);
    if (deadlineNanos != null) {
      return loop.getNanoTime() - deadlineNanos < 0;
    }
    LOG.warn(
        "{} fetches at an offset from before a restore with another shard count. It gets"
            + " POLICY_VIOLATION in {} s, unless it seeks or rejoins its group",
        client,
        GRACE_PERIOD.toSeconds());
    deadlinesNanos.put(connectionId, loop.getNanoTime() + GRACE_PERIOD.toNanos());
    if (deadlinesNanos.size() > MAX_CONNECTION_COUNT) {
      deadlinesNanos.pollFirstEntry();
    }
    return true;
  }
}

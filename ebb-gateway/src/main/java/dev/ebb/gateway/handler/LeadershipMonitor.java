package dev.ebb.gateway.handler;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.worker.topic.TopicService;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Ends long polls when this worker's set of partitions changes. A consumer has one fetch in flight
 * per worker, so it cannot ask for a partition that moved here until its long poll ends.
 */
final class LeadershipMonitor {
  private static final Duration MAX_WAIT_AFTER_CHANGE = Duration.ofMillis(50);

  /** How long after a change consumers may still be learning of it. */
  private static final Duration PROPAGATION_TIME = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final Set<PendingFetch> fetches = new LinkedHashSet<>();
  private long lastChangeNanos;

  LeadershipMonitor(EventLoop loop, TopicService service) {
    this.loop = loop;
    this.lastChangeNanos = loop.getNanoTime() - PROPAGATION_TIME.toNanos();
    service.addLeadershipListener(this::endWaits);
  }

  Duration limitWait(Duration wait) {
    boolean hasChangedRecently = loop.getNanoTime() - lastChangeNanos < PROPAGATION_TIME.toNanos();
    return hasChangedRecently ? Collections.min(List.of(wait, MAX_WAIT_AFTER_CHANGE)) : wait;
  }

  void addFetch(PendingFetch fetch) {
    fetches.add(fetch);
  }

  void removeFetch(PendingFetch fetch) {
    fetches.remove(fetch);
  }

  private void endWaits() {
    lastChangeNanos = loop.getNanoTime();
    fetches.forEach(PendingFetch::stopWaiting);
  }
}

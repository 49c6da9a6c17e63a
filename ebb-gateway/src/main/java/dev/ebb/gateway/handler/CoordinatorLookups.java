package dev.ebb.gateway.handler;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.worker.topic.TopicService.Broker;
import java.time.Duration;
import java.util.LinkedHashMap;

/**
 * Detects a librdkafka member that may be connecting to a former address of its coordinator. It
 * repeats its lookup every second, but uses a new address only after an error or another node id.
 */
final class CoordinatorLookups {
  /** Exceeds the burst of lookups with which a member starts. */
  private static final Duration MIN_REPEAT_DELAY = Duration.ofSeconds(3);

  /** Excludes the periodic lookup of a connected member. */
  private static final Duration MAX_REPEAT_DELAY = Duration.ofMinutes(1);

  private static final int MAX_MEMBER_COUNT = 10_000;

  private record Member(long connectionId, int groupHash) {}

  private record Lookup(Broker coordinator, long timeNanos, boolean hasFailed) {}

  private final EventLoop loop;
  private final LinkedHashMap<Member, Lookup> firstLookups = new LinkedHashMap<>();

  CoordinatorLookups(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns whether the lookup must fail, which is once per connection and {@code coordinator}. */
  boolean trackLookup(Exchange exchange, String group, Broker coordinator) {
    // librdkafka always sends a name, but an application can choose it.
    if (exchange.getSoftwareName().isEmpty() || exchange.isJavaClient()) {
      return false;
    }
    var member = new Member(exchange.getConnectionId(), group.hashCode());
    long nowNanos = loop.getNanoTime();
    Lookup first = firstLookups.get(member);
    boolean mustFail = false;
    if (first != null && first.coordinator().equals(coordinator)) {
      long delayNanos = nowNanos - first.timeNanos();
      if (first.hasFailed() || delayNanos < MIN_REPEAT_DELAY.toNanos()) {
        return false;
      }
      mustFail = delayNanos < MAX_REPEAT_DELAY.toNanos();
    }
    firstLookups.putLast(member, new Lookup(coordinator, nowNanos, mustFail));
    if (firstLookups.size() > MAX_MEMBER_COUNT) {
      firstLookups.pollFirstEntry();
    }
    return mustFail;
  }
}

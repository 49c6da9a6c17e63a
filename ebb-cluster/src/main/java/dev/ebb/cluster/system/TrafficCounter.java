package dev.ebb.cluster.system;

import dev.ebb.cluster.io.Network;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** Counts the frames of some of a node's sockets. Any thread may call it. */
final class TrafficCounter {
  private final LongAdder messageCount;
  private final LongAdder byteCount;
  private final AtomicLong ownByteCount = new AtomicLong();

  TrafficCounter() {
    messageCount = new LongAdder();
    byteCount = new LongAdder();
  }

  /** Creates a counter that shares the totals of {@code parent}. */
  TrafficCounter(TrafficCounter parent) {
    messageCount = parent.messageCount;
    byteCount = parent.byteCount;
  }

  void recordMessage(int messageBytes) {
    messageCount.increment();
    byteCount.add(messageBytes);
    ownByteCount.addAndGet(messageBytes);
  }

  long takeOwnByteCount() {
    return ownByteCount.getAndSet(0);
  }

  Network.Traffic getTraffic() {
    return new Network.Traffic(messageCount.sum(), byteCount.sum());
  }
}

package dev.ebb.cluster.system;

import dev.ebb.cluster.io.Network;
import java.util.concurrent.atomic.LongAdder;

/** Counts the frames of all of a node's sockets. Any thread may call it. */
final class TrafficCounter {
  private final LongAdder messageCount = new LongAdder();
  private final LongAdder byteCount = new LongAdder();

  void recordMessage(int messageBytes) {
    messageCount.increment();
    byteCount.add(messageBytes);
  }

  Network.Traffic getTraffic() {
    return new Network.Traffic(messageCount.sum(), byteCount.sum());
  }
}

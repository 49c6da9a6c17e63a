package dev.ebb.worker.standby;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Receiver;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.worker.ownership.WorkerServices;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** An owner's connection to one worker, which carries the feeds of all its standbys there. */
final class StandbyLink implements Receiver<StandbyMessage> {
  /** A longer interval sends a row that keeps changing less often, and leaves more to replay. */
  private static final long CUT_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final Incarnation holder;
  private final Connection<StandbyMessage> connection;
  private final Map<Long, StandbyFeed> feeds = new LinkedHashMap<>();
  private long streamCount;
  private long nextCutNanos;

  StandbyLink(WorkerServices worker, Member holder) {
    this.holder = holder.getIncarnation();
    EventLoop loop = worker.loop();
    nextCutNanos = loop.getNanoTime() + loop.getRandom().nextLong(CUT_INTERVAL_NANOS);
    connection =
        worker
            .network()
            .connect(holder.descriptor().address(), StandbyMessage.PROTOCOL, loop, this);
  }

  Incarnation getHolder() {
    return holder;
  }

  /** Returns the number of the feed's stream. */
  long addFeed(StandbyFeed feed) {
    feeds.put(streamCount, feed);
    return streamCount++;
  }

  void removeFeed(long stream) {
    feeds.remove(stream);
  }

  boolean isUsed() {
    return !feeds.isEmpty();
  }

  void send(StandbyMessage message) {
    connection.send(message);
  }

  /** All feeds cut at the same tick, so that their deltas leave in one burst. */
  void tick(long nowNanos) {
    boolean isCutDue = nowNanos - nextCutNanos >= 0;
    if (isCutDue) {
      nextCutNanos +=
          Math.ceilDiv(nowNanos - nextCutNanos + 1, CUT_INTERVAL_NANOS) * CUT_INTERVAL_NANOS;
    }
    for (StandbyFeed feed : List.copyOf(feeds.values())) {
      feed.tick(isCutDue);
    }
  }

  @Override
  public void onMessage(Connection<StandbyMessage> source, StandbyMessage message) {
    StandbyFeed feed = feeds.get(message.stream());
    if (feed != null) {
      feed.onMessage(message);
    }
  }

  @Override
  public void onClose(Connection<StandbyMessage> source) {
    close("the connection closed");
  }

  boolean isOpen() {
    return connection.isOpen();
  }

  /** Closes the connection first, so that the holder keeps its standbys for a failover. */
  void close(String reason) {
    connection.close();
    List.copyOf(feeds.values()).forEach(feed -> feed.close(reason));
  }
}

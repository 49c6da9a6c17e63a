package dev.ebb.worker.standby;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Receiver;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.worker.commit.ScanPacer;
import dev.ebb.worker.external.ExternalValueCache.KnownValue;
import dev.ebb.worker.ownership.WorkerServices;
import dev.ebb.worker.scheduler.CatchUpGate;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** An owner's connection to one worker, which carries the feeds of all its standbys there. */
final class StandbyLink implements Receiver<StandbyMessage> {
  private static final long MIN_CUT_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MAX_CUT_INTERVAL_NANOS = Duration.ofSeconds(4).toNanos();

  /**
   * The execution time between two cuts, which the holder repeats in a failover. With more, a row
   * that keeps changing is sent less often: see journal/decisions/cluster-cost.md.
   */
  private static final long CUT_EXECUTION_NANOS = Duration.ofMillis(300).toNanos();

  private static final int MAX_CUTS_PER_TICK = 24;

  private final Incarnation holder;
  private final Connection<StandbyMessage> connection;
  private final Map<Long, StandbyFeed> feeds = new LinkedHashMap<>();
  private final Set<StandbyFeed> busyFeeds = new LinkedHashSet<>();
  private final ArrayDeque<StandbyFeed> feedsToCut = new ArrayDeque<>();
  private final ScanPacer scans = new ScanPacer();
  private final CatchUpGate cutGate;
  private final List<KnownValue> knownValues;
  private int sentValueCount;
  private long streamCount;
  private long cutNanos;
  private long uncutExecutionNanos;

  StandbyLink(WorkerServices worker, Member holder) {
    this.holder = holder.getIncarnation();
    cutGate = worker.resources().scheduler().createCatchUpGate();
    knownValues = worker.pipeline().externalValues().getKnownValues();
    EventLoop loop = worker.loop();
    cutNanos = loop.getNanoTime() - loop.getRandom().nextLong(MAX_CUT_INTERVAL_NANOS);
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

  /** Has {@code feed} get every tick until it is idle. */
  void markBusy(StandbyFeed feed) {
    busyFeeds.add(feed);
  }

  /** The feeds cut together, so that their deltas leave in one burst, but stall no wave. */
  void tick(long nowNanos) {
    if (sentValueCount < knownValues.size()) {
      send(new StandbyMessage.ExternalValue(knownValues.get(sentValueCount++)));
    }
    if (scans.tryStartScan(feeds.size())) {
      for (StandbyFeed feed : feeds.values()) {
        uncutExecutionNanos += feed.takeExecutionNanos();
        if (feed.hasTaskLeft()) {
          markBusy(feed);
        }
      }
    }
    boolean isCutDue =
        nowNanos - cutNanos
            >= (uncutExecutionNanos < CUT_EXECUTION_NANOS
                ? MAX_CUT_INTERVAL_NANOS
                : MIN_CUT_INTERVAL_NANOS);
    if (cutGate.tryPass(isCutDue && feedsToCut.isEmpty())) {
      feedsToCut.addAll(feeds.values());
      cutNanos = nowNanos;
      uncutExecutionNanos = 0;
    }
    for (int count = 0; count < MAX_CUTS_PER_TICK && !feedsToCut.isEmpty(); count++) {
      feedsToCut.removeFirst().requestPeriodicCut();
    }
    List.copyOf(busyFeeds).forEach(StandbyFeed::tick);
    busyFeeds.removeIf(StandbyFeed::isIdle);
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

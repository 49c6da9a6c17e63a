package dev.ebb.simulated.ordered;

import dev.ebb.api.Format;
import dev.ebb.api.codec.Bytes;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.simulated.client.BufferingProducer;
import dev.ebb.simulated.client.BufferingProducer.Config;
import dev.ebb.simulated.client.Topics;
import dev.ebb.simulated.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Applications that send readings on a schedule, each in order. One whose producer's buffer is full
 * waits, and catches up later. Eight keep their producers, and two replace theirs all the time.
 */
final class OrderedFeeds {
  /** The time in which the long-lived producers become known to all partitions. */
  static final Duration WARM_UP_TIME = Duration.ofSeconds(12);

  private static final int LONG_LIVED_COUNT = 8;
  private static final int FEED_COUNT = LONG_LIVED_COUNT + 2;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration ROW_INTERVAL = Duration.ofMillis(500);
  private static final int MAX_START_DELAY_MS = 8000;

  /** The recommended settings of the Java client and of librdkafka, and then their defaults. */
  private static final long[] REQUEST_TIMEOUTS_MS = {1500, 3000, 30_000, 60_000};

  private static final long[] MAX_BACKOFFS_MS = {200, 200, 1000, 10_000};
  private static final int[] BUFFER_SIZES = {20, 200, 100_000};

  private final OrderedWorkload workload;
  private final long maxDisorderMs;
  private final EventLoop loop;
  private final RandomGenerator random;
  private final Topics topics;
  private final List<Feed> feeds = new ArrayList<>();
  private final BufferingProducer rowProducer;
  private final long phaseStartMs;
  private long stopTimeMs = Long.MAX_VALUE;
  private long sentRowCount;
  private Bytes padding = Bytes.EMPTY;

  /** Starts with the readings of {@code firstTimeMs}. If that has passed, the feeds start apart. */
  OrderedFeeds(
      SimulatedCluster cluster, OrderedWorkload workload, Duration maxDisorder, long firstTimeMs) {
    this.workload = workload;
    maxDisorderMs = maxDisorder.toMillis();
    loop = cluster.getLoop();
    random = cluster.getSimulation().getRandom();
    topics = new Topics(cluster);
    topics.consumeOutputs(workload.getRestoreCount(), workload::addOutput);
    rowProducer = createProducer(OrderedWorkload.ROW_TOPIC, 0);
    loop.schedulePeriodically(ROW_INTERVAL, this::sendRow);
    sendRow();
    cluster.getSimulation().runUntil(rowProducer::isFullyAcknowledged, Duration.ofMinutes(1));
    int maxDelayMs = firstTimeMs < loop.getWallTimeMs() ? MAX_START_DELAY_MS : 0;
    phaseStartMs = Math.max(firstTimeMs, loop.getWallTimeMs() + maxDelayMs);
    for (int index = 0; index < FEED_COUNT; index++) {
      var feed = new Feed(index, firstTimeMs);
      feeds.add(feed);
      loop.schedule(
          Duration.ofMillis(random.nextInt(maxDelayMs + 1)),
          () -> loop.schedulePeriodically(POLL_INTERVAL, feed::sendDueReadings));
    }
  }

  boolean isWarmedUp() {
    return loop.getWallTimeMs() >= phaseStartMs + WARM_UP_TIME.toMillis();
  }

  void setPadding(int byteCount) {
    padding = Bytes.wrap(new byte[byteCount]);
  }

  /** Sends no reading that is due at {@code timeMs} or later. */
  void setStopTime(long timeMs) {
    stopTimeMs = timeMs;
  }

  boolean hasSentAllBefore(long timeMs) {
    return feeds.stream().allMatch(feed -> feed.nextTimeMs >= timeMs);
  }

  boolean isFullyAcknowledged() {
    return feeds.stream().allMatch(feed -> feed.producer.isFullyAcknowledged());
  }

  private void sendRow() {
    if (rowProducer.isFullyAcknowledged()) {
      rowProducer.sendMessage(
          random.nextInt(rowProducer.getPartitionCount()),
          Format.TEXT.toMessage(Long.toString(sentRowCount++)));
    }
  }

  private BufferingProducer createProducer(String topic, int clientIndex) {
    var config =
        new Config(
            Duration.ofMillis(REQUEST_TIMEOUTS_MS[clientIndex]),
            Duration.ofMillis(MAX_BACKOFFS_MS[clientIndex]),
            BUFFER_SIZES[random.nextInt(BUFFER_SIZES.length)]);
    return topics.createProducer(topic, random.nextLong(1L << 40), config);
  }

  private final class Feed {
    private final int index;
    private final long intervalMs;
    BufferingProducer producer;
    long nextTimeMs;

    Feed(int index, long firstTimeMs) {
      this.index = index;
      intervalMs = 130 + 40L * (index / 2);
      nextTimeMs = Math.ceilDiv(firstTimeMs, intervalMs) * intervalMs;
      producer = createFeedProducer();
    }

    void sendDueReadings() {
      long endTimeMs = Math.min(loop.getWallTimeMs() + 1, stopTimeMs);
      if (nextTimeMs < endTimeMs && index >= LONG_LIVED_COUNT && producer.isFullyAcknowledged()) {
        producer = createFeedProducer();
      }
      for (; nextTimeMs < endTimeMs && !producer.isFull(); nextTimeMs += intervalMs) {
        long eventTimeMs = nextTimeMs - random.nextLong(maxDisorderMs / 4);
        long row = sentRowCount - (rowProducer.isFullyAcknowledged() ? 1 : 2);
        var reading = new Reading(index, nextTimeMs, eventTimeMs, row, padding);
        workload.addSentReading(reading);
        producer.sendMessage(selectPartition(), reading.toMessage());
      }
    }

    /** In every second phase, the last partition gets no records, and may turn idle. */
    private int selectPartition() {
      long phase = Math.max(0, nextTimeMs - phaseStartMs) / WARM_UP_TIME.toMillis();
      long usedCount = Math.max(1, producer.getPartitionCount() - phase % 2);
      return (int) ((nextTimeMs / intervalMs + index) % usedCount);
    }

    private BufferingProducer createFeedProducer() {
      return createProducer(
          OrderedWorkload.getTopic(index), random.nextInt(REQUEST_TIMEOUTS_MS.length));
    }
  }
}

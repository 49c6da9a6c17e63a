package dev.ebb.gateway.kafka;

import dev.ebb.cluster.io.EventLoop;
import dev.ebb.worker.topic.TopicService;
import java.time.Duration;

/**
 * Detects that this worker's set of output partitions has just changed. A consumer has one fetch in
 * flight per worker, so it cannot ask for a partition that moved here until its long poll ends.
 */
final class LeadershipMonitor {
  static final Duration SCAN_INTERVAL = Duration.ofMillis(50);

  /** How long after a change consumers may still be learning of it. */
  private static final Duration PROPAGATION_TIME = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final TopicService service;
  private final TopicDirectory directory;
  private long epochSum;
  private long lastScanNanos;
  private long lastChangeNanos;

  LeadershipMonitor(EventLoop loop, TopicService service, TopicDirectory directory) {
    this.loop = loop;
    this.service = service;
    this.directory = directory;
    this.epochSum = sumEpochs();
    this.lastScanNanos = loop.getNanoTime();
    this.lastChangeNanos = lastScanNanos - PROPAGATION_TIME.toNanos();
  }

  /** Scans on demand, at most once per interval however many fetches are waiting. */
  boolean hasChangedRecently() {
    long nowNanos = loop.getNanoTime();
    if (nowNanos - lastScanNanos >= SCAN_INTERVAL.toNanos()) {
      lastScanNanos = nowNanos;
      long previousSum = epochSum;
      epochSum = sumEpochs();
      if (epochSum != previousSum) {
        lastChangeNanos = nowNanos;
      }
    }
    return nowNanos - lastChangeNanos < PROPAGATION_TIME.toNanos();
  }

  private long sumEpochs() {
    return service.getTopics().stream()
        .filter(topic -> !topic.isInput())
        .mapToLong(directory::sumLocalEpochs)
        .sum();
  }
}

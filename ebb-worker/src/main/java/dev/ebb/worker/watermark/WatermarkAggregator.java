package dev.ebb.worker.watermark;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Receiver;
import dev.ebb.worker.output.PublishedWatermarks;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Merges the workers' reports, and sends each worker the summary. It stores nothing, and every
 * summary is valid by itself, so any worker can be the aggregator, and several can be at once.
 */
final class WatermarkAggregator implements Receiver<WatermarkMessage> {
  /** Workers report at the same tick, so one summary after this delay has most of their reports. */
  private static final Duration MIN_BATCH_DELAY = Duration.ofMillis(5);

  /** Bounds the rate of messages in a large cluster, whose reports arrive less evenly. */
  private static final Duration BATCH_DELAY_PER_WORKER = Duration.ofNanos(250_000);

  private record ReceivedReport(long number, PublishedWatermarks watermarks, long receiveNanos) {}

  private static final class Session {
    long receiveNanos;
    WatermarkMessage.Summary sentSummary = WatermarkMessage.Summary.EMPTY;
    long sendNanos;

    Session(long nowNanos) {
      sendNanos = nowNanos;
    }
  }

  private final EventLoop loop;
  private final Predicate<Incarnation> isLive;
  private final Map<Connection<WatermarkMessage>, Session> sessions = new LinkedHashMap<>();

  /**
   * A task that moves keeps its old owner's report meanwhile, or frequent moves would leave no
   * summary complete.
   */
  private final Map<TaskId, ReceivedReport> reportsByTask = new LinkedHashMap<>();

  private long reportCount;
  private boolean isBroadcastScheduled;

  WatermarkAggregator(EventLoop loop, Predicate<Incarnation> isLive) {
    this.loop = loop;
    this.isLive = isLive;
  }

  @Override
  public void onMessage(Connection<WatermarkMessage> connection, WatermarkMessage message) {
    if (!(message instanceof WatermarkMessage.Report report)) {
      closeSession(connection);
      return;
    }
    long nowNanos = loop.getNanoTime();
    Session session = sessions.computeIfAbsent(connection, _ -> new Session(nowNanos));
    session.receiveNanos = nowNanos;
    if (isLive.test(report.sender())) {
      var received = new ReceivedReport(reportCount++, report.watermarks(), nowNanos);
      report.tasks().forEach(task -> reportsByTask.put(task, received));
    }
    if (!isBroadcastScheduled) {
      isBroadcastScheduled = true;
      loop.schedule(
          MIN_BATCH_DELAY.plus(BATCH_DELAY_PER_WORKER.multipliedBy(sessions.size())),
          this::broadcastSummary);
    }
  }

  @Override
  public void onClose(Connection<WatermarkMessage> connection) {
    sessions.remove(connection);
  }

  private void broadcastSummary() {
    isBroadcastScheduled = false;
    long nowNanos = loop.getNanoTime();
    for (var entry : List.copyOf(sessions.entrySet())) {
      if (nowNanos - entry.getValue().receiveNanos > WatermarkMessage.SILENCE_TIMEOUT_NANOS) {
        closeSession(entry.getKey());
      }
    }
    reportsByTask
        .values()
        .removeIf(
            report -> nowNanos - report.receiveNanos > WatermarkMessage.SILENCE_TIMEOUT_NANOS);
    var reportsByNumber = new LinkedHashMap<Long, PublishedWatermarks>();
    reportsByTask.values().forEach(report -> reportsByNumber.put(report.number, report.watermarks));
    var summary =
        WatermarkMessage.Summary.of(
            PublishedWatermarks.mergeAll(List.copyOf(reportsByNumber.values())));
    sessions.forEach(
        (connection, session) -> {
          if (!summary.equals(session.sentSummary)
              || nowNanos - session.sendNanos >= WatermarkMessage.KEEPALIVE_INTERVAL_NANOS) {
            connection.send(summary);
            session.sentSummary = summary;
            session.sendNanos = nowNanos;
          }
        });
  }

  private void closeSession(Connection<WatermarkMessage> connection) {
    connection.close();
    onClose(connection);
  }
}

package dev.ebb.worker.watermark;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.io.Connection;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.metadata.Member;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A worker's connection to one {@link WatermarkAggregator}. */
final class AggregatorClient implements AutoCloseable {
  private final EventLoop loop;
  private final Incarnation aggregator;
  private final Connection<WatermarkMessage> connection;
  private WatermarkMessage.@Nullable Report sentReport;
  private long sendNanos;
  private long receiveNanos;

  AggregatorClient(
      EventLoop loop,
      Network network,
      Member member,
      Consumer<WatermarkMessage.Summary> onSummary) {
    this.loop = loop;
    aggregator = member.getIncarnation();
    receiveNanos = loop.getNanoTime();
    connection =
        network.connect(
            member.descriptor().address(),
            WatermarkMessage.PROTOCOL,
            loop,
            (_, message) -> {
              if (message instanceof WatermarkMessage.Summary summary) {
                receiveNanos = loop.getNanoTime();
                onSummary.accept(summary);
              }
            });
  }

  Incarnation getAggregator() {
    return aggregator;
  }

  boolean hasFailed() {
    return !connection.isOpen()
        || loop.getNanoTime() - receiveNanos > WatermarkMessage.SILENCE_TIMEOUT_NANOS;
  }

  /** Sends {@code report}, unless it has sent an equal one lately. */
  void sendReport(WatermarkMessage.Report report) {
    long nowNanos = loop.getNanoTime();
    if (!report.equals(sentReport)
        || nowNanos - sendNanos >= WatermarkMessage.KEEPALIVE_INTERVAL_NANOS) {
      connection.send(report);
      sentReport = report;
      sendNanos = nowNanos;
    }
  }

  @Override
  public void close() {
    connection.close();
  }
}

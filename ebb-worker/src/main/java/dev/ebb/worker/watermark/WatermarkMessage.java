package dev.ebb.worker.watermark;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.Protocol;
import dev.ebb.runtime.watermark.WatermarkSummary;
import dev.ebb.worker.output.PublishedWatermarks;
import java.time.Duration;
import java.util.List;

/** The messages between a worker and the aggregator. Each replaces the one before it. */
sealed interface WatermarkMessage {
  Protocol<WatermarkMessage> PROTOCOL = new Protocol<>("watermark", 1, WatermarkMessage.class);

  /** Each side repeats an unchanged message after this time. */
  long KEEPALIVE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** Each side closes a connection that is silent for this time. That only delays watermarks. */
  long SILENCE_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  record Report(Incarnation sender, List<TaskId> tasks, PublishedWatermarks watermarks)
      implements WatermarkMessage {}

  /** The summaries of both reports of {@link PublishedWatermarks}. */
  record Summary(WatermarkSummary delivered, WatermarkSummary latest, List<TaskId> laggingTargets)
      implements WatermarkMessage {
    static final Summary EMPTY =
        new Summary(WatermarkSummary.EMPTY, WatermarkSummary.EMPTY, List.of());

    static Summary of(PublishedWatermarks all) {
      return new Summary(
          all.delivered().createSummary(), all.latest().createSummary(), all.laggingTargets());
    }
  }
}

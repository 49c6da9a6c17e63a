package dev.ebb.testkit;

import dev.ebb.cluster.TaskId;
import dev.ebb.runtime.graph.Topology;
import dev.ebb.runtime.watermark.LinkWatermark;
import dev.ebb.runtime.watermark.WatermarkInbox;
import dev.ebb.runtime.watermark.WatermarkReport;
import dev.ebb.runtime.watermark.WatermarkSummary;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Does for tasks in one thread what the workers' exchange of watermarks does, without its delay.
 */
final class TestWatermarkExchange {
  private static final class Participant {
    final WatermarkInbox inbox = new WatermarkInbox();
    WatermarkReport report = WatermarkReport.EMPTY;
    long blockTimeMs;
    boolean isSource;
  }

  private final Map<TaskId, Participant> participants = new LinkedHashMap<>();

  /** The targets must process the task's earlier handoffs before they get a later summary. */
  void publishReport(TaskId task, WatermarkReport report) {
    getParticipant(task).report = report;
  }

  void distributeSummary(Topology topology) {
    WatermarkSummary summary =
        WatermarkReport.mergeReports(
                participants.values().stream().map(each -> each.report).toList())
            .createSummary();
    participants.forEach(
        (task, participant) -> {
          participant.isSource = topology.getChain(task).isSource();
          participant.inbox.offerSummary(
              summary.selectLinksTo(task.chain(), topology.layout(), topology));
        });
  }

  /** Returns whether {@code task} has new watermarks, or must confirm {@code timeMs}. */
  boolean needsBlock(TaskId task, long timeMs) {
    Participant participant = getParticipant(task);
    return participant.inbox.hasWatermarks(timeMs)
        || (participant.isSource
            && participant.blockTimeMs < timeMs
            && participant.inbox.isConfirmationAwaited(timeMs));
  }

  /** Returns the watermarks for a block of {@code task} that begins at {@code timeMs}. */
  List<LinkWatermark> takeWatermarks(TaskId task, long timeMs) {
    Participant participant = getParticipant(task);
    participant.blockTimeMs = timeMs;
    return participant.inbox.takeWatermarks(timeMs);
  }

  /** Returns the first time after {@code timeMs} whose confirmation a task waits for. */
  long findNextAwaitedTimeMs(long timeMs) {
    return participants.values().stream()
        .mapToLong(participant -> participant.report.awaitedTimeMs())
        .filter(awaitedTimeMs -> awaitedTimeMs > timeMs)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  private Participant getParticipant(TaskId task) {
    return participants.computeIfAbsent(task, _ -> new Participant());
  }
}

package dev.ebb.worker.output;

import dev.ebb.cluster.TaskId;
import dev.ebb.runtime.watermark.WatermarkReport;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Publishes the watermarks of a task's block once the block is durable, and the targets' logs hold
 * all slices up to it. They can then take any path to any owner of a target without overtaking a
 * record.
 */
final class WatermarkPublisher {
  /** While a target is down, later blocks replace one report instead of queuing more. */
  private static final int MAX_PENDING_REPORTS = 16;

  /** Finding the targets that lag takes a pass over all channels, so it starts after this wait. */
  private static final long LAG_THRESHOLD_NANOS = Duration.ofMillis(400).toNanos();

  private record BlockReport(long blockNumber, WatermarkReport report) {}

  private record PendingReport(BlockReport block, SliceGroup slices, long queueNanos) {}

  private record MarkedReport(BlockReport block, List<Outbox.Mark> marks, long markNanos) {}

  private final Outbox outbox;
  private final LongSupplier nanoClock;
  private final ArrayDeque<PendingReport> pendingReports = new ArrayDeque<>();
  private @Nullable BlockReport unqueuedReport;
  private @Nullable MarkedReport markedReport;
  private long releasedEndNumber;

  // See PublishedWatermarks.
  private BlockReport delivered = new BlockReport(-1, WatermarkReport.EMPTY);
  private BlockReport latest = delivered;
  private List<TaskId> laggingTargets = List.of();

  WatermarkPublisher(Outbox outbox, LongSupplier nanoClock) {
    this.outbox = outbox;
    this.nanoClock = nanoClock;
  }

  /** Call it after the outbox has taken the block's slices. */
  void addReport(long blockNumber, WatermarkReport report) {
    unqueuedReport = new BlockReport(blockNumber, report);
    advanceQueue();
  }

  void onBlocksReleased(long endBlockNumber) {
    releasedEndNumber = Math.max(releasedEndNumber, endBlockNumber);
  }

  PublishedWatermarks publishWatermarks() {
    advanceQueue();
    bypassLaggingTargets();
    if (delivered.blockNumber >= latest.blockNumber) {
      latest = delivered;
      laggingTargets = List.of();
    }
    return new PublishedWatermarks(delivered.report, latest.report, laggingTargets);
  }

  private void advanceQueue() {
    removeDeliveredReports();
    if (unqueuedReport != null && pendingReports.size() < MAX_PENDING_REPORTS) {
      pendingReports.add(
          new PendingReport(unqueuedReport, outbox.closeSliceGroup(), nanoClock.getAsLong()));
      unqueuedReport = null;
    }
  }

  private void removeDeliveredReports() {
    while (!pendingReports.isEmpty()
        && isDurable(pendingReports.getFirst().block)
        && pendingReports.getFirst().slices.isAcknowledged()) {
      delivered = pendingReports.removeFirst().block;
    }
  }

  private void bypassLaggingTargets() {
    if (markedReport != null
        && hasExceededThreshold(markedReport.markNanos)
        && isDurable(markedReport.block)) {
      latest = markedReport.block;
      laggingTargets =
          markedReport.marks.stream()
              .filter(mark -> !mark.isAcknowledged())
              .map(mark -> mark.channel().getTarget())
              .toList();
      markedReport = null;
    }
    if (markedReport == null
        && !pendingReports.isEmpty()
        && hasExceededThreshold(pendingReports.getFirst().queueNanos)) {
      BlockReport newest =
          Objects.requireNonNullElse(unqueuedReport, pendingReports.getLast().block);
      markedReport = new MarkedReport(newest, outbox.markUnacknowledged(), nanoClock.getAsLong());
    }
  }

  private boolean isDurable(BlockReport block) {
    return block.blockNumber < releasedEndNumber;
  }

  private boolean hasExceededThreshold(long startNanos) {
    return nanoClock.getAsLong() - startNanos >= LAG_THRESHOLD_NANOS;
  }
}

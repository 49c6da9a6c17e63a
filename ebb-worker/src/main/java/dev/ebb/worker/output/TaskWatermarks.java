package dev.ebb.worker.output;

import dev.ebb.runtime.operator.ChainExecutor;
import dev.ebb.runtime.watermark.LinkWatermark;
import dev.ebb.runtime.watermark.WatermarkInbox;
import dev.ebb.runtime.watermark.WatermarkReport;
import dev.ebb.runtime.watermark.WatermarkSummary;
import dev.ebb.worker.format.Input;
import java.util.List;

/** The watermarks that one task sends and receives. */
public final class TaskWatermarks {
  private final WatermarkPublisher publisher;
  private final WatermarkInbox inbox = new WatermarkInbox();
  private final Runnable onOffered;
  private boolean isUsed;
  private int requiredVersion;
  private long minBlockIntervalMs = 1;
  private long phaseMs;

  /** {@code onOffered} runs after each summary. */
  public TaskWatermarks(WatermarkPublisher publisher, Runnable onOffered) {
    this.onOffered = onOffered;
    this.publisher = publisher;
  }

  /** Returns whether a stage had a watermark in the task's last block. */
  public boolean isUsed() {
    return isUsed;
  }

  public PublishedWatermarks publishWatermarks() {
    return publisher.publishWatermarks();
  }

  /**
   * Takes the part of a summary that the task's chain reads, for its next block.
   *
   * @param minBlockIntervalMs how long after a block the task opens none for watermarks alone
   * @param phaseMs when within that interval it opens such a block, or -1 for any time
   */
  public void offerSummary(WatermarkSummary summary, long minBlockIntervalMs, long phaseMs) {
    this.minBlockIntervalMs = minBlockIntervalMs;
    this.phaseMs = phaseMs;
    inbox.offerSummary(summary);
    for (LinkWatermark link : summary.links()) {
      requiredVersion = Math.max(requiredVersion, link.version());
    }
    onOffered.run();
  }

  /** Returns the earliest version of the pipeline that may read the offered watermarks. */
  public int getRequiredVersion() {
    return requiredVersion;
  }

  /** Call it after the outbox has taken the block's slices. */
  public void onBlockProcessed(long blockNumber, ChainExecutor executor) {
    isUsed = executor.hasWatermarks();
    WatermarkReport report = isUsed ? executor.createWatermarkReport() : null;
    if (report != null) {
      publisher.addReport(blockNumber, report);
    }
  }

  public void onBlocksReleased(long endBlockNumber) {
    publisher.onBlocksReleased(endBlockNumber);
  }

  /**
   * Returns when the task needs a block for the watermarks offered so far. An empty block of a
   * source task is its heartbeat: once logged, it confirms the silence.
   */
  public long findNextBlockTimeMs(long lastBlockTimeMs, boolean isSource) {
    if (!isUsed) {
      return Long.MAX_VALUE;
    }
    long delayMs =
        phaseMs < 0
            ? minBlockIntervalMs
            : minBlockIntervalMs - Math.floorMod(lastBlockTimeMs - phaseMs, minBlockIntervalMs);
    return Math.max(lastBlockTimeMs + delayMs, inbox.findDueTimeMs(isSource));
  }

  /** Returns the first inputs of a block that opens at {@code timeMs}, and runs {@code version}. */
  public List<Input> takeInputs(long timeMs, int version) {
    List<LinkWatermark> links =
        version < requiredVersion ? List.of() : inbox.takeWatermarks(timeMs);
    return links.isEmpty() ? List.of() : List.of(new Input.Watermarks(links));
  }
}

package dev.ebb.worker.execution;

import dev.ebb.runtime.watermark.WatermarkReport;
import dev.ebb.worker.format.Block;
import dev.ebb.worker.format.LogRecord;
import org.jspecify.annotations.Nullable;

/**
 * A processed block, whose outputs the task holds.
 *
 * @param outputVersion the version of the pipeline that has made those outputs
 * @param checksums null if an earlier owner has logged them, so that the block is durable
 * @param watermarks null if the block has left none to publish
 */
public record BlockResult(
    Block block,
    int outputVersion,
    LogRecord.@Nullable Checksums checksums,
    @Nullable WatermarkReport watermarks) {
  public boolean isDurable() {
    return checksums == null;
  }
}

package dev.ebb.worker.format;

import dev.ebb.api.compat.Revision;
import dev.ebb.api.compat.Since;
import dev.ebb.runtime.call.SkippedCall;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one task adds to one log entry. A block and its checksums normally share a record, but a
 * task that is behind logs the block first, and its checksums once it has processed it.
 */
public record LogRecord(List<Block> blocks, List<Checksums> checksums) {

  /**
   * A checksum of each stage's outputs from one block, and the version of the pipeline that ran it.
   *
   * @param effects if present, the logged block's slices may lack their records
   * @param replacementCounts omits the external values of which the block has seen no replacement
   */
  public record Checksums(
      long blockNumber,
      int version,
      int[] values,
      List<SkippedCall> skippedCalls,
      @Nullable BlockChangelog effects,
      @Since(Revision.V6) List<ReplacementCount> replacementCounts) {}

  /** Returns the size of the blocks and their effects. */
  public long getSizeBytes() {
    long sizeBytes = blocks.stream().mapToLong(Block::getSizeBytes).sum();
    for (Checksums each : checksums) {
      BlockChangelog effects = each.effects;
      if (effects != null) {
        sizeBytes +=
            (long) effects.writes().length()
                + effects.handoffs().length()
                + effects.messages().length();
      }
    }
    return sizeBytes;
  }

  public boolean isEmpty() {
    return blocks.isEmpty() && checksums.isEmpty();
  }
}

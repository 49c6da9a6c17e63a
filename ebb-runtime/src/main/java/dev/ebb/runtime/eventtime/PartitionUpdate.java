package dev.ebb.runtime.eventtime;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a partition has received since its watermark was last updated.
 *
 * @param sender null if there was no batch
 */
public record PartitionUpdate(
    List<SourceTable.Entry> sources, @Nullable BatchSender sender, BatchTimes times, long nowMs) {}

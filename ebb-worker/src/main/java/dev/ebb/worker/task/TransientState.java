package dev.ebb.worker.task;

import dev.ebb.cluster.metadata.FailedRecord;
import dev.ebb.runtime.eventtime.IngressStall;
import java.util.List;

/**
 * What a task takes along in a migration, although no checkpoint needs it.
 *
 * @param isHalted whether {@code recordsToSkip} may lack an operator's latest request
 */
public record TransientState(
    List<FailedRecord> recordsToSkip,
    boolean isHalted,
    long maxQueuedRecords,
    boolean isThrottling,
    IngressStall stall) {}

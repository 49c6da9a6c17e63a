package dev.ebb.worker.task;

import dev.ebb.cluster.metadata.FailedRecord;
import dev.ebb.runtime.eventtime.IngressStall;
import java.util.List;

/** What a task takes along in a migration, although no checkpoint needs it. */
public record TransientState(
    List<FailedRecord> recordsToSkip,
    long maxQueuedRecords,
    boolean isThrottling,
    IngressStall stall) {}

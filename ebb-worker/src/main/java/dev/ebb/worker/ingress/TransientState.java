package dev.ebb.worker.ingress;

import dev.ebb.api.compat.Revision;
import dev.ebb.api.compat.Since;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.metadata.FailedRecord;
import dev.ebb.runtime.eventtime.IngressStall;
import dev.ebb.worker.forwarding.ForwardedProducers;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
    IngressStall stall,
    @Since(Revision.V5) @Nullable FailoverWait failoverWait,
    @Since(Revision.V5) List<ForwardedProducers.Handover> forwardedProducers) {
  /** Returns the wait, which is empty below feature level 5. */
  public FailoverWait getFailoverWait() {
    return failoverWait == null ? new FailoverWait(List.of(), 0, 0) : failoverWait;
  }

  /**
   * The wait for producers that a silent owner may have held back.
   *
   * @param takeoverTimeMs the task time of the failover, or 0 if there was none
   * @param endMs until when the wait is prolonged in any case
   */
  public record FailoverWait(List<NodeId> failedNodes, long takeoverTimeMs, long endMs) {}
}

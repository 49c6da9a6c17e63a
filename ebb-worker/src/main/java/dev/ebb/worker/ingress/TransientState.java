package dev.ebb.worker.ingress;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.metadata.FailedRecord;
import dev.ebb.runtime.eventtime.IngressStall;
import dev.ebb.worker.forwarding.ForwardedProducers;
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
    IngressStall stall,
    FailoverWait failoverWait,
    List<ForwardedProducers.Handover> forwardedProducers) {
  /**
   * The wait for producers that a silent owner may have held back.
   *
   * @param takeoverTimeMs the task time of the failover, or 0 if there was none
   * @param endMs until when the wait is prolonged in any case
   */
  public record FailoverWait(List<NodeId> failedNodes, long takeoverTimeMs, long endMs) {}
}

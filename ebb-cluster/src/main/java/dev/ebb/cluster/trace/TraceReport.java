package dev.ebb.cluster.trace;

import dev.ebb.cluster.NodeId;
import java.util.List;
import java.util.Map;

/**
 * What a worker has traced since its previous report.
 *
 * @param traces a weighted sample of the traces that ended here, in which slow ones are frequent
 * @param busiestStage the stage that ran for longest, or an empty string
 * @param commitMsByReplica the mean time of a commit, divided among the replicas that came last
 */
public record TraceReport(
    List<Trace> traces,
    Map<Stall, Long> stallsMs,
    String busiestStage,
    long busiestStageMs,
    Map<NodeId, Long> commitMsByReplica) {
  public static final TraceReport EMPTY = new TraceReport(List.of(), Map.of(), "", 0, Map.of());
}

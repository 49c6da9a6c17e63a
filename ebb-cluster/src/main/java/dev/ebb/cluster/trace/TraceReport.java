package dev.ebb.cluster.trace;

import java.util.List;
import java.util.Map;

/**
 * What a worker has traced since its previous report.
 *
 * @param traces a weighted sample of the traces that ended here, in which slow ones are frequent
 * @param busiestStage the stage that ran for longest, or an empty string
 */
public record TraceReport(
    List<Trace> traces, Map<Stall, Long> stallsMs, String busiestStage, long busiestStageMs) {
  public static final TraceReport EMPTY = new TraceReport(List.of(), Map.of(), "", 0);
}

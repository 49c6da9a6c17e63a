package dev.ebb.cluster.trace;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import java.util.List;
import java.util.Map;

/**
 * What a worker has traced since its previous report.
 *
 * @param traces a weighted sample of the traces that ended here, in which slow ones are frequent
 * @param stageNanos the execution time, by chain number and stage name
 * @param commitMsByReplica the mean time of a commit, divided among the replicas that came last
 * @param tasks only those with a long delay or with hot keys
 * @param disconnectedTasks those whose latest batch came on a connection that has closed since the
 *     previous report
 */
public record TraceReport(
    List<Trace> traces,
    Map<Stall, Long> stallsMs,
    Map<Integer, Map<String, Long>> stageNanos,
    Map<NodeId, Long> commitMsByReplica,
    List<TaskDiagnostics> tasks,
    List<TaskId> disconnectedTasks) {
  public static final TraceReport EMPTY =
      new TraceReport(List.of(), Map.of(), Map.of(), Map.of(), List.of());

  /** Creates a report without {@code disconnectedTasks}. */
  public TraceReport(
      List<Trace> traces,
      Map<Stall, Long> stallsMs,
      Map<Integer, Map<String, Long>> stageNanos,
      Map<NodeId, Long> commitMsByReplica,
      List<TaskDiagnostics> tasks) {
    this(traces, stallsMs, stageNanos, commitMsByReplica, tasks, List.of());
  }
}

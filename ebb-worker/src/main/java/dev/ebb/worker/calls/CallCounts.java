package dev.ebb.worker.calls;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.TaskId;
import dev.ebb.cluster.io.Protocol;
import java.util.List;
import java.util.Map;

/**
 * A holder's answer to a poll, which has only the task.
 *
 * @param countsByStage see {@link dev.ebb.runtime.async.OverdueCalls#countLocalCalls}
 */
record CallCounts(TaskId task, Map<String, Integer> countsByStage, List<Incarnation> otherHolders) {
  static final Protocol<CallCounts> PROTOCOL = new Protocol<>("overdue-calls", 1, CallCounts.class);
}

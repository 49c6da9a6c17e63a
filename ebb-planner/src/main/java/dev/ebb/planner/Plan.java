package dev.ebb.planner;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * What the cluster should look like now. Each plan replaces the previous one.
 *
 * @param workerCount the desired number of non-draining workers, which may exceed those present
 * @param placement the owner of every task, among the present workers that are neither draining nor
 *     in {@code workersToRelease}; empty if there is no such worker
 * @param workersToRelease the workers that should start to drain
 * @param reason why this worker count was chosen, for operators
 * @param costs the fitted costs
 * @param predictedLoads each worker's load under {@code placement}, where 1 is saturation
 */
public record Plan(
    int workerCount,
    Map<TaskId, NodeId> placement,
    List<NodeId> workersToRelease,
    Duration flushInterval,
    String reason,
    CostModel costs,
    Map<NodeId, Double> predictedLoads) {}

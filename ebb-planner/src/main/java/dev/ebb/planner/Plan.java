package dev.ebb.planner;

import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.TaskId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster should look like. Each plan replaces the previous one.
 *
 * @param workerCount the desired number of non-draining workers, which may exceed those present
 * @param placement the owner that every task should get; empty if there is no active worker
 * @param workersToRelease the workers that should start to drain
 * @param reason why this worker count was chosen, for operators
 * @param explanation null from a planner that has no cost model
 */
public record Plan(
    int workerCount,
    Map<TaskId, NodeId> placement,
    List<NodeId> workersToRelease,
    Duration flushInterval,
    String reason,
    @Nullable Explanation explanation) {}

package dev.ebb.planner;

/**
 * A summary of the latest report of every worker.
 *
 * @param ingressRate the admitted records per second
 * @param warmBacklogSeconds the backlog of warm workers, relative to the rate of processing
 * @param busyFraction the fraction of workers that are warm and have little capacity to spare
 * @param isOverloaded whether ingress is throttled while a worker is saturated
 * @param isCatchingUp whether there is throttling, saturation, a backlog or a recovery
 * @param isColdStart whether workers are warming up and none is warm, so that costs are uncertain
 * @param peakLoad the highest load of a warm worker
 * @param latencyP99Ms the highest p99 latency on a warm worker
 */
record ClusterSample(
    double ingressRate,
    double warmBacklogSeconds,
    double busyFraction,
    boolean isOverloaded,
    boolean isCatchingUp,
    boolean isColdStart,
    double peakLoad,
    int latencyP99Ms) {}

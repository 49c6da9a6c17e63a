package dev.ebb.planner;

import java.util.List;

/**
 * The time that each unit of work takes on a worker of speed 1.
 *
 * @param executionNanos per processed record, by chain number
 * @param localRecordNanos per handoff within a worker
 * @param remoteRecordNanos per handoff between workers, at each end
 * @param byteNanos per byte sent or received
 * @param messageNanos per message sent or received
 * @param baseLoad the load of a worker that has no work, as a fraction of its capacity
 */
public record CostModel(
    List<Double> executionNanos,
    double localRecordNanos,
    double remoteRecordNanos,
    double byteNanos,
    double messageNanos,
    double baseLoad) {}

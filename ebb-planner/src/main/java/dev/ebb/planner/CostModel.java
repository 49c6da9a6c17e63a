package dev.ebb.planner;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The time that each unit of work takes on a core of speed 1.
 *
 * @param executionNanos the measured CPU time per record, by chain number
 * @param executionFactor the load that a nanosecond of execution causes, with garbage collection
 * @param localRecordNanos per handoff within a worker
 * @param remoteRecordNanos per handoff between workers, at each end
 * @param byteNanos per byte sent or received
 * @param messageNanos per message sent or received
 * @param clientLoad the load of serving all producers, whatever their rate
 * @param taskNanos per task and second
 * @param baseLoad the load of having any task
 */
public record CostModel(
    List<Double> executionNanos,
    double executionFactor,
    double localRecordNanos,
    double remoteRecordNanos,
    double byteNanos,
    double messageNanos,
    double clientLoad,
    double taskNanos,
    double baseLoad) {
  /** Returns the load of {@code usage} on one core of speed 1. */
  public double computeLoad(Usage usage) {
    double nanos =
        usage.executionNanos() * executionFactor
            + usage.localRecords() * localRecordNanos
            + usage.remoteRecords() * remoteRecordNanos
            + usage.byteCount() * byteNanos
            + usage.messageCount() * messageNanos
            + usage.taskCount() * taskNanos;
    return nanos / Numerics.NANOS_PER_SECOND + (usage.hasProducers() ? clientLoad : 0) + baseLoad;
  }

  /** Returns the load of each term on a worker that is as fast as {@code speed} cores. */
  public Map<CostTerm, Double> splitLoad(Usage usage, double speed) {
    var loads = new EnumMap<CostTerm, Double>(CostTerm.class);
    for (CostTerm term : CostTerm.values()) {
      loads.put(term, usage.getAmount(term) * getNanos(term) / Numerics.NANOS_PER_SECOND / speed);
    }
    return loads;
  }

  /** Returns {@link #getNanos} by the name of each term. */
  public Map<String, Double> toUnitCosts() {
    var costs = new TreeMap<String, Double>();
    for (CostTerm term : CostTerm.values()) {
      costs.put(term.name(), getNanos(term));
    }
    return costs;
  }

  /** Returns the nanoseconds per unit of {@link Usage#getAmount}. */
  public double getNanos(CostTerm term) {
    return switch (term) {
      case EXECUTION -> executionFactor;
      case LOCAL_HANDOFFS -> localRecordNanos;
      case REMOTE_HANDOFFS -> remoteRecordNanos;
      case BYTES -> byteNanos;
      case MESSAGES -> messageNanos;
      case CLIENTS -> clientLoad * Numerics.NANOS_PER_SECOND;
      case TASKS -> taskNanos;
      case BASE -> baseLoad * Numerics.NANOS_PER_SECOND;
    };
  }
}

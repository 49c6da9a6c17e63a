package dev.ebb.planner;

/** The work of one worker in one second. */
public record Usage(
    double executionNanos,
    double localRecords,
    double remoteRecords,
    double byteCount,
    double messageCount,
    boolean hasProducers,
    int taskCount) {
  /** Returns the quantity that {@code term} puts a cost on. */
  public double getAmount(CostTerm term) {
    return switch (term) {
      case EXECUTION -> executionNanos;
      case LOCAL_HANDOFFS -> localRecords;
      case REMOTE_HANDOFFS -> remoteRecords;
      case BYTES -> byteCount;
      case MESSAGES -> messageCount;
      case CLIENTS -> hasProducers ? 1 : 0;
      case TASKS -> taskCount;
      case BASE -> 1;
    };
  }

  public Usage withExecutionNanos(double newExecutionNanos) {
    return new Usage(
        newExecutionNanos,
        localRecords,
        remoteRecords,
        byteCount,
        messageCount,
        hasProducers,
        taskCount);
  }
}

package dev.ebb.benchmarks.checker;

/** Is told of each output whose latency counts, with the fields of the position that caused it. */
@FunctionalInterface
public interface ReceiptListener {
  /**
   * A {@code low_score} alert passes one chain more than the others, and is too rare for their p99.
   */
  void recordReceipt(int truck, long timestamp, int outputPartition, boolean isLowScore);
}

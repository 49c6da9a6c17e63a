package dev.ebb.benchmarks.checker;

import dev.ebb.benchmarks.workload.LoadClock;
import dev.ebb.benchmarks.workload.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.function.IntUnaryOperator;

/**
 * Writes one CSV line per alert, which attributes its latency to tasks: the scheduled send time in
 * epoch milliseconds, the input partition, the output partition, and the latency in milliseconds.
 */
public record LatencyTrace(
    Writer output, Workload workload, LoadClock clock, IntUnaryOperator partitionByTruck) {
  /** Reads the clock, and returns a listener that records alerts as received at that time. */
  public ReceiptListener stampReceipt() {
    long receiptMillis = clock.getMillis();
    long receiptEpochMillis = System.currentTimeMillis();
    return (truck, timestamp, outputPartition, _) -> {
      long latencyMillis = receiptMillis - workload.getSendMillis(truck, timestamp);
      writeLine(
          receiptEpochMillis - latencyMillis,
          partitionByTruck.applyAsInt(truck),
          outputPartition,
          latencyMillis);
    };
  }

  private void writeLine(long... fields) {
    try {
      for (int index = 0; index < fields.length; index++) {
        output.append(Long.toString(fields[index])).append(index + 1 < fields.length ? ',' : '\n');
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the latency trace", e);
    }
  }
}

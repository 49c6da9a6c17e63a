package dev.ebb.runtime.operator;

import java.util.ArrayList;
import java.util.List;

/** Ends a call that emits without bound, while the heap still has room for the other threads. */
public final class OutputLimit {
  private static final long MAX_CALL_BYTES = 128 << 20;

  /** Most calls emit fewer records to each output, and then none is encoded to measure it. */
  static final int UNMEASURED_RECORD_COUNT = 4;

  /** Up to this many records are only sampled, until a sample is large. */
  private static final int MAX_SAMPLED_RECORD_COUNT = 256;

  private static final int LARGE_RECORD_BYTES = 16 << 10;

  /** Not an exception, which would make the record a dead letter without an operator's decision. */
  public static final class ExceededError extends Error {
    private ExceededError() {
      super("emitted more than " + (MAX_CALL_BYTES >> 20) + " MiB in one call");
    }
  }

  private final ChainContext chain;
  private final List<OutputPort> measuredPorts = new ArrayList<>();
  private long measuredCallNumber;

  /**
   * The first {@link #MAX_SAMPLED_RECORD_COUNT} records of each output have a limit of their own.
   */
  private long leadingBytes;

  private long laterBytes;

  OutputLimit(ChainContext chain) {
    this.chain = chain;
  }

  /** Call it before a call's number is used again. */
  void resetCount() {
    leadingBytes = 0;
    laterBytes = 0;
    measuredPorts.clear();
  }

  /** Takes a call's record number {@code recordCount}, above {@link #UNMEASURED_RECORD_COUNT}. */
  void addRecord(Object record, OutputPort port, long callNumber, int recordCount) {
    if (chain.guard.isRepeatingBlock()) {
      return;
    }
    if (callNumber != measuredCallNumber) {
      measuredCallNumber = callNumber;
      resetCount();
    }
    if (recordCount > MAX_SAMPLED_RECORD_COUNT) {
      laterBytes += port.measureRecord(record);
    } else if (measuredPorts.contains(port)) {
      leadingBytes += port.measureRecord(record);
    } else if (isSampled(recordCount) && port.measureRecord(record) >= LARGE_RECORD_BYTES) {
      measuredPorts.add(port);
      leadingBytes += port.measureLastCall();
    }
    if (Math.max(leadingBytes, laterBytes) > MAX_CALL_BYTES) {
      throw new ExceededError();
    }
  }

  /** Selects one record in four, and evenly on each phase of any period in the sizes. */
  private static boolean isSampled(int recordCount) {
    return (recordCount * 0x9E3779B9) >>> (Integer.SIZE - 2) == 0;
  }
}

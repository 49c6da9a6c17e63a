package dev.ebb.runtime.operator;

/** Ends a call that emits without bound, while the heap still has room for the other threads. */
public final class OutputLimit {
  private static final long MAX_CALL_BYTES = 128 << 20;

  /** Most calls emit fewer records to each output, and then none is encoded to measure it. */
  static final int UNMEASURED_RECORD_COUNT = 256;

  /** Not an exception, which would make the record a dead letter without an operator's decision. */
  public static final class ExceededError extends Error {
    private ExceededError() {
      super("emitted more than " + (MAX_CALL_BYTES >> 20) + " MiB in one call");
    }
  }

  private final ChainContext chain;
  private long measuredCallNumber;
  private long byteCount;

  OutputLimit(ChainContext chain) {
    this.chain = chain;
  }

  /** Call it before a call's number is used again. */
  void resetCount() {
    byteCount = 0;
  }

  /** Counts a record that a call has emitted after {@link #UNMEASURED_RECORD_COUNT} others. */
  void addRecord(Object record, OutputPort port, long callNumber) {
    if (chain.guard.isRepeatingBlock()) {
      return;
    }
    if (callNumber != measuredCallNumber) {
      measuredCallNumber = callNumber;
      resetCount();
    }
    byteCount += port.measureRecord(record);
    if (byteCount > MAX_CALL_BYTES) {
      throw new ExceededError();
    }
  }
}

package dev.ebb.worker.topic;

/** The timestamp of a batch's first record, and the latest of all its timestamps. */
public record TimestampRange(long firstMs, long latestMs) {
  public static final TimestampRange UNKNOWN = new TimestampRange(0, 0);
}

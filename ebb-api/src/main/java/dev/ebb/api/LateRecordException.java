package dev.ebb.api;

/** Makes a late record a dead letter, where its window has no side output for it. */
public final class LateRecordException extends IllegalArgumentException {
  /** The counter of a stage's late records, wherever they go. */
  public static final String COUNTER_NAME = "late-records";

  LateRecordException(long eventTimeMs, long watermarkMs) {
    super("event time " + eventTimeMs + " is late, as the watermark is " + watermarkMs);
  }
}

package dev.ebb.runtime.watermark.compat;

/** A stored period in which an input's task was down. */
record InputOutage(long startTimeMs, long expiryTimeMs) {
  static final InputOutage NONE = new InputOutage(0, 0);
}

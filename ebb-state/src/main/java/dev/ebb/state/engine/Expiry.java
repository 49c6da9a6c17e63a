package dev.ebb.state.engine;

import dev.ebb.state.DeadlineReader;
import dev.ebb.state.format.EntryCursor;

/** Which entries a task treats as absent from some block on: those due by {@code time}. */
record Expiry(DeadlineReader reader, long time) {
  static final Expiry NONE = new Expiry(DeadlineReader.NONE, Long.MIN_VALUE);

  Expiry withReader(DeadlineReader newReader) {
    return new Expiry(newReader, time);
  }

  Expiry advanceTo(long newTime) {
    return new Expiry(reader, Math.clamp(newTime, time, DeadlineReader.NEVER - 1));
  }

  long getDeadline(EntryCursor entry) {
    return reader.getDeadline(entry);
  }
}

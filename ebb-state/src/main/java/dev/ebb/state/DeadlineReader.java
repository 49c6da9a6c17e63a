package dev.ebb.state;

import dev.ebb.state.format.EntryCursor;

/** Finds the time at which an entry expires. It is immutable, and any thread may call it. */
@FunctionalInterface
public interface DeadlineReader {
  long NEVER = Long.MAX_VALUE;
  DeadlineReader NONE = (_, _, _, _, _) -> NEVER;

  long getDeadline(byte[] array, int keyOffset, int keyLength, int valueOffset, int valueLength);

  default long getDeadline(EntryCursor entry) {
    return entry.getValueLength() == EntryCursor.TOMBSTONE
        ? NEVER
        : getDeadline(
            entry.getArray(),
            entry.getKeyOffset(),
            entry.getKeyLength(),
            entry.getValueOffset(),
            entry.getValueLength());
  }
}

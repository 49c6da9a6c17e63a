package dev.ebb.state;

/** Finds the time at which an entry expires. It is immutable, and any thread may call it. */
@FunctionalInterface
public interface DeadlineReader {
  long NEVER = Long.MAX_VALUE;

  long getDeadline(byte[] array, int keyOffset, int keyLength, int valueOffset, int valueLength);
}

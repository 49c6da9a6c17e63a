package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Bytes;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Deletes the entries of a task that have their deadlines in a queue, as earlier releases did. */
public interface DeadlineQueue {
  /** The kinds of state. The names are stored. */
  enum Kind {
    VALUE,
    MAP,
    LIST,
    BLOB
  }

  /** Keeps the deadlines of one state's entries. */
  interface Writer {
    /** Runs {@code write}, which sets the current key's entry {@code encodedName}. */
    void writeEntry(byte[] encodedName, BooleanSupplier isPresent, Runnable write);
  }

  Writer openTtl(Kind kind, String stageName, String stateName, Duration ttl);

  /**
   * Returns null unless the state has had a time to live. A deadline outlives an entry that user
   * code removes, and must not pass to a new entry of the same name.
   */
  @Nullable Writer findRemovedTtl(Kind kind, String stageName, String stateName);

  /**
   * Adds a wakeup for the entry {@code encodedName} of the key that {@code wakeupKey} encodes, no
   * later than its deadline. A second one is harmless. A table of deadlines must have existed at
   * this object's creation.
   */
  void restoreWakeup(int deadlineTable, Bytes wakeupKey, Bytes encodedName, long deadlineMs);

  /** Names the stages whose entries only {@link #deleteJoinEntries} deletes. */
  void setJoinNames(List<String> stageNames);

  /** Returns a time before which no record of a join expires. */
  long getJoinWakeupTimeMs();

  /** Returns a time before which nothing else expires. */
  long getWakeupTimeMs();

  /**
   * Handles a few wakeups that are due at {@code timeMs} in a transaction of its own, and returns
   * false if there were none. Call it only when no record is in the chain.
   */
  boolean deleteExpiredEntries(long timeMs);

  /** Like {@link #deleteExpiredEntries}, for the records of joins. */
  boolean deleteJoinEntries(long confirmedTimeMs);
}

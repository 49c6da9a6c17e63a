package dev.ebb.runtime.keyed;

import dev.ebb.state.TaskStore;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Finds the calls of keyed functions whose use of state would exhaust their worker's memory. */
public final class StateLimits {
  /** A call's writes stay in memory until it ends, since it may be undone. */
  public static final long DEFAULT_MAX_CALL_BYTES = 512 << 20;

  private static final long CHECK_INTERVAL_BYTES = 4 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 64;

  /** A task with fewer names is not the reason why the budget is exhausted. */
  private static final int MIN_NAME_COUNT = 128;

  private final TaskStore store;
  private long maxCallBytes = DEFAULT_MAX_CALL_BYTES;
  private boolean isEnforced;
  private long uncheckedBytes;

  /** The cache's size at the call's first check, or -1. */
  private long baseCachedBytes;

  private @Nullable StateNameBudget nameBudget;
  private int nameCount;
  private long nameBytes;

  StateLimits(TaskStore store) {
    this.store = store;
  }

  /** Counts {@code existingNames} and all later ones toward {@code budget}. */
  void joinBudget(StateNameBudget budget, Collection<String> existingNames) {
    nameBudget = budget;
    existingNames.forEach(this::addName);
  }

  public void leaveBudget() {
    if (nameBudget != null) {
      nameBudget.addBytes(-nameBytes);
      nameBudget = null;
    }
  }

  public void setMaxCallBytes(long maxCallBytes) {
    this.maxCallBytes = maxCallBytes;
  }

  /** {@code mayRefuse} is false for a call that must repeat its earlier outcome. */
  public void beginCall(boolean mayRefuse) {
    isEnforced = mayRefuse;
    uncheckedBytes = 0;
    baseCachedBytes = -1;
  }

  public void endCall() {
    isEnforced = false;
  }

  /** Returns an error if the call must end. Writes to one entry do not add up. */
  @Nullable StateLimitError recordWrite(int sizeBytes) {
    uncheckedBytes += sizeBytes + ENTRY_OVERHEAD_BYTES;
    return uncheckedBytes >= CHECK_INTERVAL_BYTES && isEnforced ? checkCacheGrowth() : null;
  }

  /** Counts a name that the task has not used yet, or returns the error that refuses it. */
  @Nullable StateLimitError admitName(String name) {
    if (isEnforced
        && nameCount >= MIN_NAME_COUNT
        && nameBudget != null
        && nameBudget.isExhausted()) {
      return new StateLimitError(
          ("the names of states take the worker's limit of %d MiB, and this task has %d; use the"
                  + " keys of a MapState instead of computed names")
              .formatted(nameBudget.getMaxBytes() >> 20, nameCount));
    }
    addName(name);
    return null;
  }

  private @Nullable StateLimitError checkCacheGrowth() {
    long cachedBytes = store.getCachedBytes();
    if (baseCachedBytes < 0) {
      baseCachedBytes = cachedBytes;
    }
    if (cachedBytes - baseCachedBytes > maxCallBytes) {
      return new StateLimitError(
          "the call has written over %d MiB of state; divide the work among several calls, or raise --memory"
              .formatted(maxCallBytes >> 20));
    }
    uncheckedBytes = 0;
    return null;
  }

  /** A name has a schema and up to three tables, each of which repeats its text. */
  private void addName(String name) {
    if (nameBudget != null) {
      long sizeBytes = 720 + 4L * name.length();
      nameCount++;
      nameBytes += sizeBytes;
      nameBudget.addBytes(sizeBytes);
    }
  }
}

package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Encoder;

/**
 * The times of the current key's timers that do not fit in its row. Those of about four seconds
 * share an entry, a sorted array of 16-bit offsets, so that few timers create or remove one.
 */
final class TimerPages {
  static final String TABLE_PREFIX = "timer-pages/";

  private static final int PAGE_BITS = 12;

  private final LazyHandle<KeyedTable> table;
  private final Encoder page;
  private final UseRate additions = new UseRate();
  private long earliestAddedMs = Long.MAX_VALUE;

  TimerPages(TaskState state, String stageName, BatchKeys keys) {
    page = state.getBuffers().createEncoder();
    TaskState.Table pages = state.getTable(TABLE_PREFIX + stageName);
    table = new LazyHandle<>(pages, () -> new KeyedTable(state, pages.open(), keys));
  }

  boolean containsTime(long timeMs) {
    readPage(selectPage(timeMs));
    return findOffset(timeMs) >= 0;
  }

  /** Returns false if the time is present. It does not change the key's {@code timers}. */
  boolean addTime(long timeMs, KeyTimers timers) {
    additions.addUse();
    earliestAddedMs = Math.min(earliestAddedMs, timeMs);
    TaskState selected = selectPage(timeMs);
    if (timers.mayHavePagedTimerFrom(timeMs - getOffset(timeMs))) {
      readPage(selected);
    } else {
      page.clear(); // A search for an absent entry would probe every run.
    }
    int index = ~findOffset(timeMs);
    if (index < 0) {
      return false;
    }
    int start = index * Short.BYTES;
    int oldSize = page.extend(Short.BYTES);
    byte[] offsets = page.getArray();
    System.arraycopy(offsets, start, offsets, start + Short.BYTES, oldSize - start);
    offsets[start] = (byte) getOffset(timeMs);
    offsets[start + 1] = (byte) (getOffset(timeMs) >>> Byte.SIZE);
    selected.putRaw(offsets, page.getSize());
    return true;
  }

  /** Returns false if the time is absent. */
  boolean removeTime(long timeMs) {
    TaskState selected = readPage(selectPage(timeMs));
    int start = findOffset(timeMs) * Short.BYTES;
    if (start < 0) {
      return false;
    }
    int newSize = page.getSize() - Short.BYTES;
    if (newSize == 0) {
      selected.remove();
    } else {
      byte[] offsets = page.getArray();
      System.arraycopy(offsets, start + Short.BYTES, offsets, start, newSize - start);
      selected.putRaw(offsets, newSize);
    }
    return true;
  }

  /**
   * Starts a batch of records. Returns a time near which their keys will probably add timers, as
   * those of the previous batch have, or else the largest long.
   */
  long predictTimeMs(int keyCount) {
    long predictedMs = additions.isFrequent() ? earliestAddedMs : Long.MAX_VALUE;
    additions.addKeys(keyCount);
    earliestAddedMs = Long.MAX_VALUE;
    return predictedMs;
  }

  void prefetchPage(long timeMs) {
    if (table.find() != null) {
      selectPage(timeMs).addPrefetch(0);
    }
  }

  private TaskState readPage(TaskState selected) {
    if (!selected.readInto(page)) {
      page.clear();
    }
    return selected;
  }

  private TaskState selectPage(long timeMs) {
    return table.open().select(0, Codecs.LONG, timeMs >> PAGE_BITS);
  }

  /** Returns the index of the time in {@link #page}, or the complement of where it belongs. */
  private int findOffset(long timeMs) {
    byte[] offsets = page.getArray();
    int low = 0;
    int high = page.getSize() / Short.BYTES - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int offset = (offsets[2 * middle] & 0xFF) | (offsets[2 * middle + 1] << Byte.SIZE);
      if (offset == getOffset(timeMs)) {
        return middle;
      }
      if (offset < getOffset(timeMs)) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return ~low;
  }

  private static int getOffset(long timeMs) {
    return (int) timeMs & ((1 << PAGE_BITS) - 1);
  }
}

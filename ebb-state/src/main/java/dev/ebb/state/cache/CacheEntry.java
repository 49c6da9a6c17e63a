package dev.ebb.state.cache;

import dev.ebb.api.codec.Encoder;
import dev.ebb.state.TaskStore;
import dev.ebb.state.format.EntryCursor;
import dev.ebb.state.format.KeyHash;
import java.util.Objects;

/**
 * Accessors for the cached entry at an address, which is a multiple of 8.
 *
 * <pre>
 *  0  size of the whole entry, with spare room for the value, plus the number of links
 *  4  value length, or -1 for a key without a value
 *  8  state: the index in the dirty list, DEAD, or the complement of the flush that cleaned it
 * 12  access time (13 bits), access count (2 bits), key length (17 bits)
 * 16  key, then value; the entry ends with its {@link EntryLinks links}
 * </pre>
 */
public final class CacheEntry {
  /** The address of no entry. */
  public static final long NONE = 0;

  /** Also the mask of the 17 bits that hold the key length. */
  public static final int MAX_KEY_BYTES = TaskStore.MAX_KEY_BYTES;

  /** The state of an entry that the index no longer refers to. */
  static final int DEAD = Integer.MIN_VALUE;

  static final int TIME_MASK = (1 << 13) - 1;
  static final int MAX_ACCESS_COUNT = 3;

  private static final int VALUE_LENGTH_OFFSET = 4;
  private static final int STATE_OFFSET = 8;
  private static final int USAGE_OFFSET = 12;
  static final int KEY_OFFSET = 16;
  private static final int COUNT_SHIFT = 17;
  private static final int TIME_SHIFT = 19;
  private static final int MAX_FREE_SPARE_BYTES = 64;

  private CacheEntry() {}

  /** Returns the value's length, or {@link EntryCursor#TOMBSTONE}. */
  public static int getValueLength(long entry) {
    return NativeMemory.getInt(entry + VALUE_LENGTH_OFFSET);
  }

  /** Returns whether the last access was the first since the entry was loaded, or went unused. */
  public static boolean hasOneAccess(long entry) {
    return getAccessCount(entry) == 1;
  }

  /** Returns whether the entry has a value, and has not been written since the last flush. */
  public static boolean hasStoredValue(long entry) {
    return getValueLength(entry) >= 0 && !isDirty(entry);
  }

  /** Appends the value, if any, to {@code target}. */
  public static void appendValue(long entry, Encoder target) {
    NativeMemory.append(getValueAddress(entry), Math.max(getValueLength(entry), 0), target);
  }

  /** Copies up to {@code length} bytes from {@code offset} of the value. */
  public static void readValue(long entry, int offset, byte[] target, int length) {
    if (offset < getValueLength(entry)) {
      int byteCount = Math.min(length, getValueLength(entry) - offset);
      NativeMemory.read(getValueAddress(entry) + offset, target, 0, byteCount);
    }
  }

  /** An entry with links takes whole cache lines, so that its page can keep it aligned. */
  static int computeSize(int keyLength, int valueLength, int linkCount) {
    int size =
        KEY_OFFSET + keyLength + Math.max(valueLength, 0) + linkCount * EntryLinks.LINK_BYTES;
    int unit = linkCount == 0 ? Long.BYTES : NativeMemory.LINE_BYTES;
    return (size + unit - 1) & -unit;
  }

  /** Writes the header and the key of a clean entry. The caller sets the value. */
  static void initialize(long entry, int size, Encoder key, int time) {
    NativeMemory.setInt(entry, size);
    setState(entry, ~0);
    NativeMemory.setInt(entry + USAGE_OFFSET, (time << TIME_SHIFT) | key.getSize());
    NativeMemory.write(entry + KEY_OFFSET, key.getArray(), 0, key.getSize());
  }

  static int getSize(long entry) {
    return NativeMemory.getInt(entry) & -Long.BYTES;
  }

  static int getLinkCount(long entry) {
    return NativeMemory.getInt(entry) & (Long.BYTES - 1);
  }

  /** Reserves the end of {@code entry} for links that refer to nothing. */
  static void setLinkCount(long entry, int linkCount) {
    NativeMemory.setInt(entry, getSize(entry) | Objects.checkIndex(linkCount, Long.BYTES));
    for (int link = 0; link < linkCount; link++) {
      NativeMemory.setLong(getLinkAddress(entry, link), NONE);
    }
  }

  static long getLinkAddress(long entry, int link) {
    return entry + getSize(entry) - (link + 1L) * EntryLinks.LINK_BYTES;
  }

  /** Returns the offset in {@code entry} of the value's byte, or of its end if it is shorter. */
  static int locateValue(long entry, int valueOffset) {
    return KEY_OFFSET
        + getKeyLength(entry)
        + Math.min(valueOffset, Math.max(getValueLength(entry), 0));
  }

  /** Returns the size of a copy of {@code entry} with links, and with room for a longer value. */
  static int computeCopySize(long entry, int linkCount, int spareBytes) {
    return computeSize(
        getKeyLength(entry), Math.max(getValueLength(entry), 0) + spareBytes, linkCount);
  }

  /** Copies all but the links of {@code source} to {@code target}, which has {@code size} bytes. */
  static void copyContent(long source, long target, int size) {
    NativeMemory.copy(source, target, computeCopySize(source, 0, 0));
    NativeMemory.setInt(target, size);
  }

  static int getState(long entry) {
    return NativeMemory.getInt(entry + STATE_OFFSET);
  }

  static void setState(long entry, int state) {
    NativeMemory.setInt(entry + STATE_OFFSET, state);
  }

  static boolean isDirty(long entry) {
    return getState(entry) >= 0;
  }

  static boolean isDead(long entry) {
    return getState(entry) == DEAD;
  }

  static boolean hasKey(long entry, byte[] key, int offset, int length) {
    return getKeyLength(entry) == length && hasBytes(entry + KEY_OFFSET, key, offset, length);
  }

  /** The key must be at least as long as {@code suffix}. */
  static boolean hasKeySuffix(long entry, Encoder suffix) {
    int length = suffix.getSize();
    return hasBytes(getValueAddress(entry) - length, suffix.getArray(), 0, length);
  }

  private static boolean hasBytes(long address, byte[] key, int offset, int length) {
    return hasWord(address, key, offset, length)
        && (length <= Long.BYTES || hasLaterWords(address, key, offset, length));
  }

  private static boolean hasLaterWords(long address, byte[] key, int offset, int length) {
    if (length <= 2 * Long.BYTES) { // The setup of a compiled loop costs more than one word.
      return hasWord(address + Long.BYTES, key, offset + Long.BYTES, length - Long.BYTES);
    }
    for (int index = Long.BYTES; index < length; index += Long.BYTES) {
      if (!hasWord(address + index, key, offset + index, length - index)) {
        return false;
      }
    }
    return true;
  }

  private static boolean hasWord(long address, byte[] key, int offset, int length) {
    return KeyHash.truncateWord(NativeMemory.getLong(address), length)
        == KeyHash.readWord(key, offset, length);
  }

  /** Returns whether a value of {@code valueLength} fits without wasting half of the entry. */
  static boolean canHold(long entry, int valueLength) {
    int requiredSize = computeSize(getKeyLength(entry), valueLength, getLinkCount(entry));
    int spareBytes = getSize(entry) - requiredSize;
    return spareBytes >= 0 && spareBytes <= Math.max(requiredSize, MAX_FREE_SPARE_BYTES);
  }

  static boolean hasCapacity(long entry, int valueLength) {
    return computeSize(getKeyLength(entry), valueLength, getLinkCount(entry)) <= getSize(entry);
  }

  static void setValue(long entry, byte[] value, int offset, int length) {
    NativeMemory.setInt(entry + VALUE_LENGTH_OFFSET, length);
    if (length > 0) {
      NativeMemory.write(getValueAddress(entry), value, offset, length);
    }
  }

  /** Lengthens the value by {@code growth}, and shifts its bytes from {@code offset} on by that. */
  static void resizeValue(long entry, int offset, int growth) {
    int oldLength = Math.max(getValueLength(entry), 0);
    if (offset < oldLength) {
      long address = getValueAddress(entry) + offset;
      NativeMemory.copy(address, address + growth, oldLength - offset);
    }
    NativeMemory.setInt(entry + VALUE_LENGTH_OFFSET, oldLength + growth);
  }

  /** Hashes the key, with {@code scratch} as a temporary buffer. */
  static long computeHash(long entry, long seed, Encoder scratch) {
    copyKey(entry, scratch);
    return KeyHash.compute(scratch.getArray(), 0, scratch.getSize(), seed);
  }

  static void copyKey(long entry, Encoder target) {
    target.clear();
    NativeMemory.append(entry + KEY_OFFSET, getKeyLength(entry), target);
  }

  /** Appends the entry in the form that {@link EntryCursor} reads. */
  static void encode(long entry, Encoder target) {
    int keyLength = getKeyLength(entry);
    int valueLength = getValueLength(entry);
    EntryCursor.writeHeader(target, keyLength, valueLength);
    NativeMemory.append(entry + KEY_OFFSET, keyLength + Math.max(valueLength, 0), target);
  }

  static void recordAccess(long entry, int time) {
    int count = Math.min(getAccessCount(entry) + 1, MAX_ACCESS_COUNT);
    NativeMemory.setInt(
        entry + USAGE_OFFSET, (time << TIME_SHIFT) | (count << COUNT_SHIFT) | getKeyLength(entry));
  }

  static void setAccessTime(long entry, int time) {
    NativeMemory.setInt(
        entry + USAGE_OFFSET, (time << TIME_SHIFT) | (getUsage(entry) & ((1 << TIME_SHIFT) - 1)));
  }

  static void clearAccessCount(long entry) {
    NativeMemory.setInt(entry + USAGE_OFFSET, getUsage(entry) & ~(MAX_ACCESS_COUNT << COUNT_SHIFT));
  }

  static void decrementAccessCount(long entry) {
    if (getAccessCount(entry) > 0) {
      NativeMemory.setInt(entry + USAGE_OFFSET, getUsage(entry) - (1 << COUNT_SHIFT));
    }
  }

  /** Gives {@code target} the access time and count of {@code source}, which has the same key. */
  static void copyUsage(long source, long target) {
    NativeMemory.setInt(target + USAGE_OFFSET, getUsage(source));
  }

  static int getAccessCount(long entry) {
    return (getUsage(entry) >>> COUNT_SHIFT) & MAX_ACCESS_COUNT;
  }

  /** Returns the time since the last access, modulo the range of access times. */
  static int getIdleTime(long entry, int time) {
    return (time - (getUsage(entry) >>> TIME_SHIFT)) & TIME_MASK;
  }

  private static int getUsage(long entry) {
    return NativeMemory.getInt(entry + USAGE_OFFSET);
  }

  private static int getKeyLength(long entry) {
    return getUsage(entry) & MAX_KEY_BYTES;
  }

  static long getValueAddress(long entry) {
    return entry + KEY_OFFSET + getKeyLength(entry);
  }
}

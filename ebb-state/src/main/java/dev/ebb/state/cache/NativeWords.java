package dev.ebb.state.cache;

import dev.ebb.api.codec.Bytes;

/** An immutable off-heap array of words, which counts against the cache's capacity. */
public final class NativeWords {
  private final SharedCache shared;
  private final long address;
  private final int indexMask;

  /** Copies the non-empty, little-endian {@code words}. */
  public NativeWords(SharedCache shared, Bytes words) {
    this.shared = shared;
    address = shared.memory.allocate(words.length());
    indexMask = words.length() / Long.BYTES - 1;
    NativeMemory.write(address, words.array(), words.offset(), words.length());
    shared.recordGrowth(words.length());
  }

  /** Returns the word that the low bits of {@code hash} select. */
  public long getWord(long hash) {
    return NativeMemory.getLong(address + (hash & indexMask) * Long.BYTES);
  }

  /** Frees the words, which no thread may be reading. */
  public void free() {
    shared.memory.free(address);
  }
}

package dev.ebb.state.cache;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.lang.ref.Cleaner;
import java.nio.ByteOrder;
import java.util.Objects;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * Memory from the C allocator, accessed by address. Unlike a segment per page, an address costs no
 * dependent load and fits in an index slot. Whatever is still allocated when this object becomes
 * unreachable is freed.
 *
 * <p>An access through a {@link java.lang.foreign.MemorySegment} inlines dozens of methods, which
 * exhausts the compiler's budget: see {@code journal/decisions/cost-per-event.md}.
 */
final class NativeMemory {
  static final int LINE_BYTES = Prefetcher.OVERREAD_BYTES;

  private static final long ARRAY_BASE = UnsafeApi.arrayBaseOffset(byte[].class);
  private static final boolean IS_LITTLE_ENDIAN =
      ByteOrder.nativeOrder().equals(ByteOrder.LITTLE_ENDIAN);

  private static final int MAX_WORD_COPY_BYTES = 64;
  private static final Cleaner CLEANER = Cleaner.create();

  private final Long2LongOpenHashMap sizesByAddress;
  private long allocatedBytes;

  NativeMemory() {
    var allocations = new Long2LongOpenHashMap();
    sizesByAddress = allocations;
    CLEANER.register(this, () -> allocations.keySet().forEach(UnsafeApi::freeMemory));
  }

  /** Returns the address of {@code byteCount} uninitialized bytes. */
  synchronized long allocate(long byteCount) {
    long address = UnsafeApi.allocateMemory(byteCount + Prefetcher.OVERREAD_BYTES);
    sizesByAddress.put(address, byteCount);
    allocatedBytes += byteCount;
    return address;
  }

  synchronized void free(long address) {
    long byteCount = sizesByAddress.remove(address);
    if (byteCount == 0) {
      throw new IllegalStateException("address " + address + " is not allocated");
    }
    allocatedBytes -= byteCount;
    UnsafeApi.freeMemory(address);
  }

  synchronized long getAllocatedBytes() {
    return allocatedBytes;
  }

  static int getInt(long address) {
    return UnsafeApi.getInt(address);
  }

  static void setInt(long address, int value) {
    UnsafeApi.putInt(address, value);
  }

  /** Reads a little-endian number, so that a key's words compare with those of an array. */
  static long getLong(long address) {
    long value = UnsafeApi.getLong(address);
    return IS_LITTLE_ENDIAN ? value : Long.reverseBytes(value);
  }

  static void setLong(long address, long value) {
    UnsafeApi.putLong(address, IS_LITTLE_ENDIAN ? value : Long.reverseBytes(value));
  }

  static void read(long address, byte[] target, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, target.length);
    copyRange(null, address, target, ARRAY_BASE + offset, length);
  }

  /**
   * Copies {@code length} bytes, and overwrites the rest of {@link #LINE_BYTES} in {@code target}.
   * Unlike those of {@link #read}, its stores do not overlap, so the CPU can forward them to loads.
   */
  static void readLine(long address, byte[] target, int offset, int length) {
    Objects.checkFromIndexSize(offset, LINE_BYTES, target.length);
    int lastIndex = Math.max(length - 1, 0) & -Long.BYTES; // A later word may miss the CPU's cache.
    for (int index = 0; index < LINE_BYTES; index += Long.BYTES) {
      UnsafeApi.putLong(
          target,
          ARRAY_BASE + offset + index,
          UnsafeApi.getLong(address + Math.min(index, lastIndex)));
    }
  }

  static void write(long address, byte[] source, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, source.length);
    copyRange(source, ARRAY_BASE + offset, null, address, length);
  }

  static void copy(long source, long target, int length) {
    UnsafeApi.copyMemory(source, target, length);
  }

  static void clear(long address, int length) {
    UnsafeApi.setMemory(address, length, (byte) 0);
  }

  /** Copies a short range as eight words that may overlap, so no branch depends on its length. */
  private static void copyRange(
      byte @Nullable [] source,
      long sourceOffset,
      byte @Nullable [] target,
      long targetOffset,
      int length) {
    if (length < Long.BYTES || length > MAX_WORD_COPY_BYTES) {
      UnsafeApi.copyMemory(source, sourceOffset, target, targetOffset, length);
      return;
    }
    for (int index = 0; index < MAX_WORD_COPY_BYTES; index += Long.BYTES) {
      int offset = Math.min(index, length - Long.BYTES);
      UnsafeApi.putLong(
          target, targetOffset + offset, UnsafeApi.getLong(source, sourceOffset + offset));
    }
  }
}

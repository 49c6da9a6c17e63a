package dev.ebb.state.cache;

import dev.ebb.api.codec.Encoder;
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
  static final int LINE_BYTES = 64;

  private static final long ARRAY_BASE = UnsafeApi.arrayBaseOffset(byte[].class);
  static final boolean IS_LITTLE_ENDIAN = ByteOrder.nativeOrder().equals(ByteOrder.LITTLE_ENDIAN);

  private static final int MAX_WORD_COPY_BYTES = 64;
  private static final Cleaner CLEANER = Cleaner.create();

  private final Long2LongOpenHashMap sizesByAddress;
  private long allocatedBytes;

  NativeMemory() {
    var allocations = new Long2LongOpenHashMap();
    sizesByAddress = allocations;
    CLEANER.register(this, () -> allocations.keySet().forEach(NativeMemory::freeAligned));
  }

  /** Returns the address of {@code byteCount} uninitialized bytes, which start a cache line. */
  synchronized long allocate(long byteCount) {
    long start = UnsafeApi.allocateMemory(LINE_BYTES + byteCount + Prefetcher.OVERREAD_BYTES);
    long address = (start + LINE_BYTES) & -LINE_BYTES;
    setLong(address - Long.BYTES, start); // malloc aligns to at least eight bytes.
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
    freeAligned(address);
  }

  synchronized long getAllocatedBytes() {
    return allocatedBytes;
  }

  static byte getByte(long address) {
    return UnsafeApi.getByte(address);
  }

  static void setByte(long address, byte value) {
    UnsafeApi.putByte(address, value);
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

  static void append(long address, int length, Encoder target) {
    int offset = target.extend(length);
    read(address, target.getArray(), offset, length);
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

  private static void freeAligned(long address) {
    UnsafeApi.freeMemory(getLong(address - Long.BYTES));
  }

  /** Copies a short range as its first and last words, which may overlap, and without a loop. */
  private static void copyRange(
      byte @Nullable [] source, long from, byte @Nullable [] target, long to, int length) {
    if (length >= Integer.BYTES && length < Long.BYTES) {
      int last = length - Integer.BYTES;
      UnsafeApi.putInt(target, to, UnsafeApi.getInt(source, from));
      UnsafeApi.putInt(target, to + last, UnsafeApi.getInt(source, from + last));
    } else if (length > 0 && length < Integer.BYTES) {
      UnsafeApi.putByte(target, to, UnsafeApi.getByte(source, from));
      UnsafeApi.putByte(target, to + length / 2, UnsafeApi.getByte(source, from + length / 2));
      UnsafeApi.putByte(target, to + length - 1, UnsafeApi.getByte(source, from + length - 1));
    } else if (length == 0 || length > MAX_WORD_COPY_BYTES) {
      UnsafeApi.copyMemory(source, from, target, to, length);
    } else {
      copyEnds(source, from, target, to, length, 0);
      if (length > 2 * Long.BYTES) {
        copyEnds(source, from, target, to, length, Long.BYTES);
      }
      if (length > 4 * Long.BYTES) {
        copyEnds(source, from, target, to, length, 2 * Long.BYTES);
        copyEnds(source, from, target, to, length, 3 * Long.BYTES);
      }
    }
  }

  /** Copies the two words that are {@code distance} bytes from the ends of a range. */
  private static void copyEnds(
      byte @Nullable [] source,
      long from,
      byte @Nullable [] target,
      long to,
      int length,
      int distance) {
    int last = length - Long.BYTES - distance;
    UnsafeApi.putLong(target, to + distance, UnsafeApi.getLong(source, from + distance));
    UnsafeApi.putLong(target, to + last, UnsafeApi.getLong(source, from + last));
  }
}

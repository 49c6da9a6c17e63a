package dev.ebb.state.cache;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.ref.Cleaner;
import java.nio.ByteOrder;

/**
 * Memory from the C allocator, accessed by address. Unlike a segment per page, an address costs no
 * dependent load and fits in an index slot. Whatever is still allocated when this object becomes
 * unreachable is freed.
 */
@SuppressWarnings("restricted") // Addresses never leave this package, except as entry handles.
final class NativeMemory {
  private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
  private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED;
  private static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle ARRAY_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Up to this length, copying words takes less time than the checks of a bulk copy. */
  private static final int MAX_WORD_COPY_BYTES = 128;

  private static final MethodHandle MALLOC =
      findFunction("malloc", FunctionDescriptor.of(ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG));
  private static final MethodHandle FREE =
      findFunction("free", FunctionDescriptor.ofVoid(ValueLayout.JAVA_LONG));
  private static final Cleaner CLEANER = Cleaner.create();

  private final Long2LongOpenHashMap sizesByAddress;
  private long allocatedBytes;

  NativeMemory() {
    var allocations = new Long2LongOpenHashMap();
    sizesByAddress = allocations;
    CLEANER.register(this, () -> allocations.keySet().forEach(NativeMemory::callFree));
  }

  /** Returns the address of {@code byteCount} uninitialized bytes. */
  long allocate(long byteCount) {
    long address;
    try {
      address = (long) MALLOC.invokeExact(byteCount + Prefetcher.OVERREAD_BYTES);
    } catch (Throwable e) {
      throw new LinkageError("cannot call malloc", e);
    }
    if (address == 0) {
      throw new OutOfMemoryError("cannot allocate " + byteCount + " bytes for the state cache");
    }
    sizesByAddress.put(address, byteCount);
    allocatedBytes += byteCount;
    return address;
  }

  void free(long address) {
    long byteCount = sizesByAddress.remove(address);
    if (byteCount == 0) {
      throw new IllegalStateException("address " + address + " is not allocated");
    }
    allocatedBytes -= byteCount;
    callFree(address);
  }

  long getAllocatedBytes() {
    return allocatedBytes;
  }

  static int getInt(long address) {
    return ALL.get(INT, address);
  }

  static void setInt(long address, int value) {
    ALL.set(INT, address, value);
  }

  static long getLong(long address) {
    return ALL.get(LONG, address);
  }

  static void setLong(long address, long value) {
    ALL.set(LONG, address, value);
  }

  static void read(long address, byte[] target, int offset, int length) {
    if (length < Long.BYTES || length > MAX_WORD_COPY_BYTES) {
      readBytes(address, target, offset, length);
      return;
    }
    int lastIndex = length - Long.BYTES;
    for (int index = 0; index < lastIndex; index += Long.BYTES) {
      ARRAY_LONG.set(target, offset + index, getLong(address + index));
    }
    ARRAY_LONG.set(target, offset + lastIndex, getLong(address + lastIndex));
  }

  static void write(long address, byte[] source, int offset, int length) {
    if (length < Long.BYTES || length > MAX_WORD_COPY_BYTES) {
      writeBytes(address, source, offset, length);
      return;
    }
    int lastIndex = length - Long.BYTES;
    for (int index = 0; index < lastIndex; index += Long.BYTES) {
      setLong(address + index, (long) ARRAY_LONG.get(source, offset + index));
    }
    setLong(address + lastIndex, (long) ARRAY_LONG.get(source, offset + lastIndex));
  }

  static void copy(long source, long target, int length) {
    MemorySegment.copy(ALL, source, ALL, target, length);
  }

  static void clear(long address, int length) {
    ALL.asSlice(address, length).fill((byte) 0);
  }

  private static void readBytes(long address, byte[] target, int offset, int length) {
    MemorySegment.copy(ALL, ValueLayout.JAVA_BYTE, address, target, offset, length);
  }

  private static void writeBytes(long address, byte[] source, int offset, int length) {
    MemorySegment.copy(source, offset, ALL, ValueLayout.JAVA_BYTE, address, length);
  }

  private static void callFree(long address) {
    try {
      FREE.invokeExact(address);
    } catch (Throwable e) {
      throw new LinkageError("cannot call free", e);
    }
  }

  private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }
}

package dev.ebb.state.cache;

import dev.ebb.state.Cells;
import dev.ebb.state.KeyBatch;
import org.agrona.UnsafeApi;

/**
 * Reads and writes a {@linkplain Cells cell} at the address that {@link KeyBatch#findCell} has
 * returned. Nothing checks these accesses. A write needs {@link KeyBatch#tryPrepareOverwrite}
 * first. Numbers are little-endian.
 */
public final class NativeCells {
  private NativeCells() {}

  /** Returns the header, and above it the next two bytes, which may be past the cell's end. */
  public static int getPrefix(long cell) {
    return getInt(cell);
  }

  public static byte getByte(long address) {
    return NativeMemory.getByte(address);
  }

  public static short getShort(long address) {
    short value = UnsafeApi.getShort(address);
    return NativeMemory.IS_LITTLE_ENDIAN ? value : Short.reverseBytes(value);
  }

  public static int getInt(long address) {
    int value = UnsafeApi.getInt(address);
    return NativeMemory.IS_LITTLE_ENDIAN ? value : Integer.reverseBytes(value);
  }

  public static long getLong(long address) {
    return NativeMemory.getLong(address);
  }

  public static void setByte(long address, byte value) {
    NativeMemory.setByte(address, value);
  }

  public static void setShort(long address, short value) {
    UnsafeApi.putShort(address, NativeMemory.IS_LITTLE_ENDIAN ? value : Short.reverseBytes(value));
  }

  public static void setInt(long address, int value) {
    UnsafeApi.putInt(address, NativeMemory.IS_LITTLE_ENDIAN ? value : Integer.reverseBytes(value));
  }

  public static void setLong(long address, long value) {
    NativeMemory.setLong(address, value);
  }

  public static void copyToArray(long address, byte[] target, int length) {
    NativeMemory.read(address, target, 0, length);
  }

  public static void copyFromArray(byte[] source, long address, int length) {
    NativeMemory.write(address, source, 0, length);
  }
}

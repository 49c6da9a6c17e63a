package dev.ebb.state.standby;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Transposes matrices of bytes, in blocks of 8 by 8 that are held in eight words. */
final class ByteMatrices {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int BLOCK_SIZE = Long.BYTES;
  private static final long EVEN_BYTES = 0x00FF00FF00FF00FFL;
  private static final long EVEN_SHORTS = 0x0000FFFF0000FFFFL;
  private static final long EVEN_INT = 0x00000000FFFFFFFFL;

  private ByteMatrices() {}

  /**
   * Copies byte {@code j} of the source's row {@code i} to byte {@code i} of the target's row
   * {@code j}. Each side's rows start at its offsets, and are as long as the other side has rows.
   */
  static void transposeRows(
      byte[] source, int[] sourceOffsets, byte[] target, int[] targetOffsets) {
    int rowCount = sourceOffsets.length;
    int columnCount = targetOffsets.length;
    if (rowCount < BLOCK_SIZE || columnCount < BLOCK_SIZE) {
      for (int row = 0; row < rowCount; row++) {
        for (int column = 0; column < columnCount; column++) {
          target[targetOffsets[column] + row] = source[sourceOffsets[row] + column];
        }
      }
      return;
    }
    // The last block of each dimension overlaps the one before it.
    for (int row = 0; row < rowCount; row += BLOCK_SIZE) {
      for (int column = 0; column < columnCount; column += BLOCK_SIZE) {
        transposeBlock(
            source,
            sourceOffsets,
            target,
            targetOffsets,
            Math.min(row, rowCount - BLOCK_SIZE),
            Math.min(column, columnCount - BLOCK_SIZE));
      }
    }
  }

  private static void transposeBlock(
      byte[] source, int[] sourceOffsets, byte[] target, int[] targetOffsets, int row, int column) {
    long word0 = (long) WORDS.get(source, sourceOffsets[row] + column);
    long word1 = (long) WORDS.get(source, sourceOffsets[row + 1] + column);
    long word2 = (long) WORDS.get(source, sourceOffsets[row + 2] + column);
    long word3 = (long) WORDS.get(source, sourceOffsets[row + 3] + column);
    long word4 = (long) WORDS.get(source, sourceOffsets[row + 4] + column);
    long word5 = (long) WORDS.get(source, sourceOffsets[row + 5] + column);
    long word6 = (long) WORDS.get(source, sourceOffsets[row + 6] + column);
    long word7 = (long) WORDS.get(source, sourceOffsets[row + 7] + column);
    long bytes0 = takeEven(word0, word1, Byte.SIZE, EVEN_BYTES);
    long bytes1 = takeOdd(word0, word1, Byte.SIZE, EVEN_BYTES);
    long bytes2 = takeEven(word2, word3, Byte.SIZE, EVEN_BYTES);
    long bytes3 = takeOdd(word2, word3, Byte.SIZE, EVEN_BYTES);
    long bytes4 = takeEven(word4, word5, Byte.SIZE, EVEN_BYTES);
    long bytes5 = takeOdd(word4, word5, Byte.SIZE, EVEN_BYTES);
    long bytes6 = takeEven(word6, word7, Byte.SIZE, EVEN_BYTES);
    long bytes7 = takeOdd(word6, word7, Byte.SIZE, EVEN_BYTES);
    long shorts0 = takeEven(bytes0, bytes2, Short.SIZE, EVEN_SHORTS);
    long shorts1 = takeEven(bytes1, bytes3, Short.SIZE, EVEN_SHORTS);
    long shorts2 = takeOdd(bytes0, bytes2, Short.SIZE, EVEN_SHORTS);
    long shorts3 = takeOdd(bytes1, bytes3, Short.SIZE, EVEN_SHORTS);
    long shorts4 = takeEven(bytes4, bytes6, Short.SIZE, EVEN_SHORTS);
    long shorts5 = takeEven(bytes5, bytes7, Short.SIZE, EVEN_SHORTS);
    long shorts6 = takeOdd(bytes4, bytes6, Short.SIZE, EVEN_SHORTS);
    long shorts7 = takeOdd(bytes5, bytes7, Short.SIZE, EVEN_SHORTS);
    WORDS.set(
        target, targetOffsets[column] + row, takeEven(shorts0, shorts4, Integer.SIZE, EVEN_INT));
    WORDS.set(
        target,
        targetOffsets[column + 1] + row,
        takeEven(shorts1, shorts5, Integer.SIZE, EVEN_INT));
    WORDS.set(
        target,
        targetOffsets[column + 2] + row,
        takeEven(shorts2, shorts6, Integer.SIZE, EVEN_INT));
    WORDS.set(
        target,
        targetOffsets[column + 3] + row,
        takeEven(shorts3, shorts7, Integer.SIZE, EVEN_INT));
    WORDS.set(
        target, targetOffsets[column + 4] + row, takeOdd(shorts0, shorts4, Integer.SIZE, EVEN_INT));
    WORDS.set(
        target, targetOffsets[column + 5] + row, takeOdd(shorts1, shorts5, Integer.SIZE, EVEN_INT));
    WORDS.set(
        target, targetOffsets[column + 6] + row, takeOdd(shorts2, shorts6, Integer.SIZE, EVEN_INT));
    WORDS.set(
        target, targetOffsets[column + 7] + row, takeOdd(shorts3, shorts7, Integer.SIZE, EVEN_INT));
  }

  /** Interleaves the even fields of two words, whose fields have {@code bitCount} bits. */
  private static long takeEven(long first, long second, int bitCount, long evenMask) {
    return (first & evenMask) | ((second & evenMask) << bitCount);
  }

  private static long takeOdd(long first, long second, int bitCount, long evenMask) {
    return ((first >>> bitCount) & evenMask) | (second & ~evenMask);
  }
}

package dev.ebb.worker.operator;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Encoder;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Shrinks a batch of encoded records that mostly consist of equally many varints. Each column
 * becomes its minimum, and the differences from that in as many bits as the largest needs. The form
 * describes itself and restores any bytes exactly. See {@code journal/cost-per-event.md}.
 */
final class ColumnPacker {
  private static final int MIN_RECORD_COUNT = 16;
  private static final int MAX_RECORD_COUNT = 1 << 12;
  private static final int MAX_COLUMN_COUNT = 16;
  private static final int MAX_WIDTH = 56;

  /** Packing stops when more than one record in this many has another form. */
  private static final int RECORDS_PER_EXCEPTION = 8;

  /** By the count of leading zeros. */
  private static final int[] VARINT_LENGTHS =
      IntStream.range(0, Long.SIZE).map(zeros -> Math.ceilDiv(Long.SIZE - zeros, 7)).toArray();

  private final Decoder record = new Decoder(Bytes.EMPTY);
  private long[] values = {};

  /**
   * Appends the packed form of the records between consecutive {@code offsets} of {@code array}.
   * Returns false, and appends nothing, unless that is smaller.
   */
  boolean tryPack(byte[] array, int[] offsets, Encoder output) {
    int recordCount = offsets.length - 1;
    if (recordCount < MIN_RECORD_COUNT || recordCount > MAX_RECORD_COUNT) {
      return false;
    }
    int columnCount = countVarints(array, offsets[0], offsets[1]);
    if (columnCount > MAX_COLUMN_COUNT) {
      return false;
    }
    if (values.length < recordCount * columnCount) {
      values = new long[recordCount * columnCount];
    }
    int startSize = output.getSize();
    int rowCount = 0;
    for (int index = 0; index < recordCount; index++) {
      int length = offsets[index + 1] - offsets[index];
      if (tryReadRow(array, offsets[index], length, rowCount * columnCount, columnCount)) {
        rowCount++;
      } else if (index - rowCount < recordCount / RECORDS_PER_EXCEPTION) {
        output.writeVarLong(index + 1L);
        output.writeBytes(new Bytes(array, offsets[index], length));
      } else {
        output.truncate(startSize);
        return false;
      }
    }
    output.writeVarLong(0);
    output.writeByte(columnCount);
    for (int column = 0; column < columnCount; column++) {
      writeColumn(column, columnCount, rowCount * columnCount, output);
    }
    boolean isSmaller = output.getSize() - startSize < offsets[recordCount] - offsets[0];
    output.truncate(isSmaller ? output.getSize() : startSize);
    return isSmaller;
  }

  /** Reads what {@link #tryPack} wrote, and returns the records' original bytes. */
  static Bytes unpackRecords(Decoder input, int recordCount) {
    var exceptions = new Int2ObjectOpenHashMap<Bytes>();
    for (long number = input.readVarLong(); number != 0; number = input.readVarLong()) {
      exceptions.put((int) number - 1, input.readBytes());
    }
    var columns = new long[input.readByte()][];
    Arrays.setAll(columns, _ -> readColumn(input, recordCount - exceptions.size()));
    var output = new Encoder();
    int row = 0;
    for (int index = 0; index < recordCount; index++) {
      Bytes exception = exceptions.get(index);
      if (exception != null) {
        output.writeRaw(exception.array(), exception.offset(), exception.length());
        continue;
      }
      for (long[] column : columns) {
        output.writeSignedVarLong(column[row]);
      }
      row++;
    }
    return output.asBytes();
  }

  /** Returns false unless the bytes are {@code count} varints that an encoder would write again. */
  private boolean tryReadRow(byte[] array, int offset, int length, int firstIndex, int count) {
    if (length == 0 || length > count * Long.BYTES || array[offset + length - 1] < 0) {
      return false;
    }
    record.reset(array, offset, length);
    int index = firstIndex;
    int expectedLength = 0;
    long allBits = 0;
    try {
      for (; index < firstIndex + count && record.getRemaining() > 0; index++) {
        long value = record.readSignedVarLong();
        long zigzag = (value << 1) ^ (value >> 63);
        expectedLength += VARINT_LENGTHS[Long.numberOfLeadingZeros(zigzag | 1)];
        allBits |= zigzag;
        values[index] = value;
      }
    } catch (DecodingException _) {
      return false;
    }
    return index == firstIndex + count && expectedLength == length && allBits >>> MAX_WIDTH == 0;
  }

  private void writeColumn(int firstIndex, int stride, int endIndex, Encoder output) {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int index = firstIndex; index < endIndex; index += stride) {
      minimum = Math.min(minimum, values[index]);
      maximum = Math.max(maximum, values[index]);
    }
    int width = Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
    output.writeSignedVarLong(minimum);
    output.writeByte(width);
    long word = 0;
    int bitCount = 0;
    for (int index = firstIndex; index < endIndex && width > 0; index += stride) {
      long difference = values[index] - minimum;
      word |= difference << bitCount;
      bitCount += width;
      if (bitCount >= Long.SIZE) {
        output.writeLong(word);
        bitCount -= Long.SIZE;
        word = difference >>> (width - bitCount);
      }
    }
    if (bitCount > 0) {
      output.writeLong(word);
    }
  }

  private static long[] readColumn(Decoder input, int rowCount) {
    long minimum = input.readSignedVarLong();
    int width = input.readByte();
    var column = new long[rowCount];
    long word = 0;
    int bitCount = 0;
    for (int row = 0; row < rowCount; row++) {
      long bits = word;
      if (bitCount < width) {
        long next = input.readLong();
        bits |= next << bitCount;
        word = next >>> (width - bitCount);
        bitCount += Long.SIZE;
      } else {
        word >>>= width;
      }
      bitCount -= width;
      column[row] = minimum + (bits & ~(-1L << width));
    }
    return column;
  }

  private static int countVarints(byte[] array, int start, int end) {
    return (int) IntStream.range(start, end).filter(index -> array[index] >= 0).count();
  }
}

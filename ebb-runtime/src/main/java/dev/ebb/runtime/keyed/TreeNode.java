package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.ScratchBuffers;
import dev.ebb.state.format.KeyHash;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.Objects;

/**
 * A modifiable copy of one node of a {@link StoredTree}. It is a sequence of <em>cells</em> in the
 * order of their keys. A cell has a key, then either a small value or the id of another entry. The
 * stored form starts with the cells' lengths, so that a read parses only the cells it compares.
 */
final class TreeNode {
  static final long NO_ID = -1;

  /** The node's entry, whose cells start at the first of {@link #offsets}. */
  final Encoder entry;

  long id = NO_ID;

  /** The cell through which the tree's cursor passes. */
  int cursor;

  /** The start of each cell, and the end of the last. */
  private final IntArrayList offsets = new IntArrayList();

  private final Decoder decoder;

  TreeNode(ScratchBuffers buffers) {
    entry = buffers.createEncoder();
    decoder = buffers.createDecoder();
  }

  static void appendValueCell(Bytes key, Bytes value, Encoder target) {
    target.writeBytes(key);
    target.writeVarLong((long) value.length() << 1);
    target.writeRaw(value.array(), value.offset(), value.length());
  }

  static void appendReferenceCell(Bytes key, long referencedId, Encoder target) {
    target.writeBytes(key);
    target.writeVarLong((referencedId << 1) | 1);
  }

  /** Finds the cells, after {@link #entry} has been read with the node from {@code offset} on. */
  void indexCells(int offset) {
    byte[] array = entry.getArray();
    int cellCount = readShort(array, offset);
    offsets.size(cellCount + 1);
    int[] starts = offsets.elements();
    starts[0] = offset + (cellCount + 1) * Short.BYTES;
    for (int cell = 1; cell <= cellCount; cell++) {
      starts[cell] = starts[cell - 1] + readShort(array, offset + cell * Short.BYTES);
    }
  }

  void clear() {
    entry.clear();
    offsets.clear();
    offsets.add(0);
  }

  /** Appends the stored form of a node with the cells from {@code start} up to {@code end}. */
  void encodeCells(int start, int end, Encoder target) {
    int offset = target.extend((end - start + 1) * Short.BYTES);
    byte[] array = target.getArray();
    int[] starts = offsets.elements();
    writeShort(end - start, array, offset);
    for (int cell = start; cell < end; cell++) {
      offset += Short.BYTES;
      writeShort(starts[cell + 1] - starts[cell], array, offset);
    }
    target.writeRaw(entry.getArray(), starts[start], starts[end] - starts[start]);
  }

  int getCellCount() {
    return offsets.size() - 1;
  }

  int getCellBytes() {
    return entry.getSize() - offsets.getInt(0);
  }

  Bytes getKey(int cell) {
    int length = openCell(cell);
    return new Bytes(entry.getArray(), decoder.advance(length), length);
  }

  /** Returns {@link #NO_ID} if the cell has its value. */
  long getReferencedId(int cell) {
    decoder.advance(openCell(cell));
    long header = decoder.readVarLong();
    return (header & 1) == 0 ? NO_ID : header >>> 1;
  }

  /** Adds the ids from {@code firstCell} on, until {@code target} has {@code maxCount}. */
  void addReferencedIds(int firstCell, int step, long maxCount, LongList target) {
    for (int cell = firstCell; cell >= 0 && cell < getCellCount(); cell += step) {
      long referencedId = getReferencedId(cell);
      if (referencedId != NO_ID && target.size() < maxCount) {
        target.add(referencedId);
      }
    }
  }

  Bytes getValue(int cell) {
    decoder.advance(openCell(cell));
    return decoder.readRaw((int) (decoder.readVarLong() >>> 1));
  }

  int compareKey(int cell, Bytes key) {
    byte[] array = entry.getArray();
    int offset = offsets.elements()[cell];
    int length = array[offset++];
    if (length < 0) {
      length = openCell(cell);
      offset = decoder.advance(length);
    }
    // Most keys differ within one word, which is compared without a loop.
    int commonLength = Math.min(length, key.length());
    long word = KeyHash.readWord(array, offset, Math.min(commonLength, Long.BYTES));
    long otherWord =
        KeyHash.readWord(key.array(), key.offset(), Math.min(commonLength, Long.BYTES));
    if (word != otherWord) {
      return Long.compareUnsigned(Long.reverseBytes(word), Long.reverseBytes(otherWord));
    }
    return commonLength <= Long.BYTES
        ? length - key.length()
        : Arrays.compareUnsigned(
            array, offset, offset + length, key.array(), key.offset(), key.offset() + key.length());
  }

  /**
   * Returns the first cell from {@code start} on whose key is above {@code key}, or equal to it if
   * {@code isInclusive}. Without one, returns the cell count.
   */
  int findCell(int start, Bytes key, boolean isInclusive) {
    int low = start;
    for (int high = getCellCount(); low < high; ) {
      int middle = (low + high) >>> 1;
      int comparison = compareKey(middle, key);
      if (comparison > 0 || (comparison == 0 && isInclusive)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  void removeCells(int start, int end) {
    moveTail(end, offsets.getInt(start));
    offsets.removeElements(start, end);
  }

  void insertCell(int index, Bytes cell) {
    int offset = offsets.getInt(index);
    moveTail(index, offset + cell.length());
    System.arraycopy(cell.array(), cell.offset(), entry.getArray(), offset, cell.length());
    offsets.add(index, offset);
  }

  /** Moves the cells from {@code start} on, so that they begin at {@code newOffset}. */
  private void moveTail(int start, int newOffset) {
    int oldOffset = offsets.getInt(start);
    int length = entry.getSize() - oldOffset;
    entry.extend(Math.max(0, newOffset - oldOffset));
    System.arraycopy(entry.getArray(), oldOffset, entry.getArray(), newOffset, length);
    entry.truncate(newOffset + length);
    int[] starts = offsets.elements();
    for (int cell = start; cell < offsets.size(); cell++) {
      starts[cell] += newOffset - oldOffset;
    }
  }

  private static int readShort(byte[] array, int offset) {
    return Byte.toUnsignedInt(array[offset]) | (Byte.toUnsignedInt(array[offset + 1]) << Byte.SIZE);
  }

  private static void writeShort(int value, byte[] array, int offset) {
    Objects.checkIndex(value, 1 << Short.SIZE);
    array[offset] = (byte) value;
    array[offset + 1] = (byte) (value >>> Byte.SIZE);
  }

  /** Returns the length of the cell's key, which the decoder reads next. */
  private int openCell(int cell) {
    int offset = offsets.getInt(cell);
    decoder.reset(entry.getArray(), offset, entry.getSize() - offset);
    return decoder.readLength();
  }
}

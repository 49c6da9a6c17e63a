package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * A modifiable copy of one node of a {@link StoredTree}. It is a sequence of <em>cells</em> in the
 * order of their keys. A cell has a key, then either a small value or the id of another entry.
 */
final class TreeNode {
  static final long NO_ID = -1;

  /** The node's entry, whose cells start at the first of {@link #offsets}. */
  final Encoder entry = new Encoder();

  long id = NO_ID;

  /** The cell through which the tree's cursor passes. */
  int cursor;

  /** The start of each cell, and the end of the last. */
  private final IntArrayList offsets = new IntArrayList();

  private final Decoder decoder = new Decoder(Bytes.EMPTY);

  static void appendValueCell(Bytes key, Bytes value, Encoder target) {
    target.writeBytes(key);
    target.writeVarLong((long) value.length() << 1);
    target.writeRaw(value.array(), value.offset(), value.length());
  }

  static void appendReferenceCell(Bytes key, long referencedId, Encoder target) {
    target.writeBytes(key);
    target.writeVarLong((referencedId << 1) | 1);
  }

  /** Finds the cells, which fill {@link #entry} from {@code startOffset} on. */
  void indexCells(int startOffset) {
    offsets.clear();
    offsets.add(startOffset);
    indexRemainingCells();
  }

  int getCellCount() {
    return offsets.size() - 1;
  }

  /** Returns a view of the cells from {@code start} up to {@code end}. */
  Bytes getCells(int start, int end) {
    return new Bytes(
        entry.getArray(), offsets.getInt(start), offsets.getInt(end) - offsets.getInt(start));
  }

  Bytes getAllCells() {
    return getCells(0, getCellCount());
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

  Bytes getValue(int cell) {
    decoder.advance(openCell(cell));
    return decoder.readRaw((int) (decoder.readVarLong() >>> 1));
  }

  int compareKey(int cell, Bytes key) {
    int length = openCell(cell);
    int offset = decoder.advance(length);
    return Arrays.compareUnsigned(
        entry.getArray(),
        offset,
        offset + length,
        key.array(),
        key.offset(),
        key.offset() + key.length());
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

  /** Replaces the cells from {@code start} up to {@code end} by {@code cells} of another buffer. */
  void replaceCells(int start, int end, Bytes cells) {
    int startOffset = offsets.getInt(start);
    int endOffset = offsets.getInt(end);
    int tailLength = entry.getSize() - endOffset;
    int newSize = startOffset + cells.length() + tailLength;
    entry.extend(Math.max(0, newSize - entry.getSize()));
    byte[] array = entry.getArray();
    System.arraycopy(array, endOffset, array, startOffset + cells.length(), tailLength);
    System.arraycopy(cells.array(), cells.offset(), array, startOffset, cells.length());
    entry.truncate(newSize);
    offsets.size(start + 1);
    indexRemainingCells();
  }

  private void indexRemainingCells() {
    for (int cell = getCellCount(); offsets.getInt(cell) < entry.getSize(); cell++) {
      decoder.advance(openCell(cell));
      long header = decoder.readVarLong();
      int valueLength = (header & 1) == 0 ? (int) (header >>> 1) : 0;
      offsets.add(entry.getSize() - decoder.getRemaining() + valueLength);
    }
  }

  /** Returns the length of the cell's key, which the decoder reads next. */
  private int openCell(int cell) {
    int offset = offsets.getInt(cell);
    decoder.reset(entry.getArray(), offset, entry.getSize() - offset);
    return decoder.readLength();
  }
}

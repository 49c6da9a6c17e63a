package dev.ebb.worker.keyed;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.state.KeyBatch;
import org.jspecify.annotations.Nullable;

/**
 * The small values of one key, from all stages of a chain, in one entry of the store. A lookup
 * waits for memory twice, so a chain with three value states would otherwise wait six times per
 * record.
 *
 * <p>The entry is a sequence of cells: a column number, a length, and that many bytes.
 */
final class ValueRow {
  static final int MAX_COLUMN = Byte.MAX_VALUE;
  static final int MAX_VALUE_BYTES = Byte.MAX_VALUE;

  private static final int HEADER_BYTES = 2;
  private static final int NOT_LOADED = -1;

  private final KeyBatch keys;
  private final Encoder cells = new Encoder();
  private final Decoder decoder = Decoder.createCopying();
  private int keyIndex = NOT_LOADED;

  ValueRow(KeyBatch keys) {
    this.keys = keys;
  }

  /** Returns a copy of {@code row} in which each column has its number in {@code tableNumbers}. */
  static Bytes renumberColumns(Bytes row, int[] tableNumbers) {
    byte[] copy = row.toByteArray();
    for (int offset = 0; offset < copy.length; offset += HEADER_BYTES + copy[offset + 1]) {
      copy[offset] = (byte) tableNumbers[copy[offset]];
    }
    return Bytes.wrap(copy);
  }

  boolean isLoaded() {
    return keyIndex != NOT_LOADED;
  }

  void load(int index) {
    keys.get(index, cells);
    keyIndex = index;
  }

  void unload() {
    keyIndex = NOT_LOADED;
  }

  boolean contains(int column) {
    return findCell(column) < cells.getSize();
  }

  <V> @Nullable V get(int column, Codec<V> codec) {
    int offset = findCell(column);
    if (offset == cells.getSize()) {
      return null;
    }
    decoder.reset(cells.getArray(), offset + HEADER_BYTES, getValueLength(offset));
    return codec.decode(decoder);
  }

  void put(int column, Encoder value) {
    int offset = findCell(column);
    int length = value.getSize();
    if (offset == cells.getSize() || getValueLength(offset) != length) {
      removeCell(offset);
      offset = cells.getSize();
      cells.writeByte(column);
      cells.writeByte(length);
      cells.extend(length);
    }
    System.arraycopy(value.getArray(), 0, cells.getArray(), offset + HEADER_BYTES, length);
    keys.put(keyIndex, cells);
  }

  void remove(int column) {
    if (!removeCell(findCell(column))) {
      return;
    }
    if (cells.getSize() == 0) {
      keys.remove(keyIndex);
    } else {
      keys.put(keyIndex, cells);
    }
  }

  /** Returns the offset of the column's cell, or else the row's size. */
  private int findCell(int column) {
    int offset = 0;
    while (offset < cells.getSize() && cells.getArray()[offset] != column) {
      offset += HEADER_BYTES + getValueLength(offset);
    }
    return offset;
  }

  private boolean removeCell(int offset) {
    if (offset == cells.getSize()) {
      return false;
    }
    int end = offset + HEADER_BYTES + getValueLength(offset);
    System.arraycopy(cells.getArray(), end, cells.getArray(), offset, cells.getSize() - end);
    cells.truncate(cells.getSize() - (end - offset));
    return true;
  }

  private int getValueLength(int cellOffset) {
    return cells.getArray()[cellOffset + 1];
  }
}

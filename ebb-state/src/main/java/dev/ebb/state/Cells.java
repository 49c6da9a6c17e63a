package dev.ebb.state;

import java.util.Objects;

/**
 * The format of a row: a sequence of cells, each a header of two bytes and the content. The header
 * has the column's low 8 bits, then its ninth bit above the 7 bits of the content's length.
 */
public final class Cells {
  public static final int MAX_COLUMN = 511;
  public static final int MAX_CONTENT_BYTES = Byte.MAX_VALUE;
  public static final int HEADER_BYTES = 2;

  /** The bits of a header that {@link #createHeader} takes from the column. */
  public static final int COLUMN_MASK = 0x80FF;

  private Cells() {}

  /**
   * Returns the header as a little-endian number.
   *
   * @throws IndexOutOfBoundsException if {@code column} or {@code contentLength} exceeds its bits
   */
  public static int createHeader(int column, int contentLength) {
    Objects.checkIndex(column, MAX_COLUMN + 1);
    return addContentLength((column & 0xFF) | (column & 0x100) << 7, contentLength);
  }

  /** Like {@link #createHeader}, from the header of an empty cell. */
  public static int addContentLength(int columnBits, int contentLength) {
    return columnBits | Objects.checkIndex(contentLength, MAX_CONTENT_BYTES + 1) << Byte.SIZE;
  }

  public static int readHeader(byte[] row, int cell) {
    return Byte.toUnsignedInt(row[cell]) | Byte.toUnsignedInt(row[cell + 1]) << Byte.SIZE;
  }

  public static void writeHeader(byte[] row, int cell, int header) {
    row[cell] = (byte) header;
    row[cell + 1] = (byte) (header >> Byte.SIZE);
  }

  public static int getColumn(int header) {
    return (header & 0xFF) | (header >> 7 & 0x100);
  }

  public static int getContentLength(int header) {
    return header >> Byte.SIZE & MAX_CONTENT_BYTES;
  }
}

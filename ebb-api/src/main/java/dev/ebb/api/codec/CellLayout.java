package dev.ebb.api.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The form in which a {@link CellCodec} writes a value: a row with one cell of eight bytes for each
 * column. A cell holds a number, or points to a later part of the buffer. The layout alone suffices
 * to pack rows by column, and to convert one to its codec's usual encoding. Pipelines have no use
 * for this class.
 */
public final class CellLayout {
  /** Bounds the columns of a layout and of its variants, and thus their depth. */
  static final int MAX_DESCRIPTOR_BYTES = 1024;

  private static final Kind[] KINDS = Kind.values();

  static final CellLayout EMPTY = new CellLayout(List.of());

  /** What a cell holds, and its usual encoding. The ordinals are part of the descriptor. */
  public enum Kind {
    /** A zigzag varint. */
    SIGNED,

    /** A varint. */
    UNSIGNED,

    /** One byte. */
    BYTE,

    /** The four bytes of a float. */
    FLOAT,

    /** The eight bytes of a double. */
    DOUBLE,

    /** Any eight bytes. */
    WORD,

    /** A pointer to a length and that many bytes, with the size of both. */
    TEXT,

    /** A pointer to any encoding, with its size. */
    ENCODED,

    /** A pointer to the row of a variant, with its index. That is encoded as a varint. */
    UNION
  }

  /** {@code variants} is empty unless {@code kind} is {@link Kind#UNION}. */
  public record Column(Kind kind, List<CellLayout> variants) {
    Column(Kind kind) {
      this(kind, List.of());
    }
  }

  private final Column[] columns;
  private final Bytes descriptor;

  /** The columns of this layout and of its variants, by their kind. */
  private final int[] countsByKind = new int[KINDS.length];

  @SuppressWarnings("EnumOrdinal")
  CellLayout(List<Column> columns) {
    this.columns = columns.toArray(Column[]::new);
    var encoder = new Encoder();
    encoder.writeVarLong(columns.size());
    for (Column column : columns) {
      encoder.writeVarLong(column.kind.ordinal() + (long) column.variants.size());
      countsByKind[column.kind.ordinal()]++;
      for (CellLayout variant : column.variants) {
        encoder.writeRaw(variant.descriptor.array(), 0, variant.descriptor.length());
        Arrays.setAll(countsByKind, kind -> countsByKind[kind] + variant.countsByKind[kind]);
      }
    }
    descriptor = encoder.asBytes();
  }

  /** Reverses {@link #getDescriptor}, or throws {@link DecodingException}. */
  public static CellLayout parseDescriptor(Bytes descriptor) {
    if (descriptor.length() > MAX_DESCRIPTOR_BYTES) {
      throw new DecodingException("a cell layout has " + descriptor.length() + " bytes");
    }
    return readLayout(new Decoder(descriptor));
  }

  /** Returns a cell that points {@code distance} bytes past its own offset. */
  public static long createPointer(int distance, int sizeOrIndex) {
    return (long) sizeOrIndex << Integer.SIZE | Integer.toUnsignedLong(distance);
  }

  public static int getDistance(long pointer) {
    return (int) pointer;
  }

  public static int getSizeOrIndex(long pointer) {
    return (int) (pointer >>> Integer.SIZE);
  }

  /** Returns bytes that are equal exactly for equal layouts. */
  public Bytes getDescriptor() {
    return descriptor;
  }

  public int getColumnCount() {
    return columns.length;
  }

  /** Returns the number of columns of {@code kind}, with those of all variants. */
  @SuppressWarnings("EnumOrdinal")
  public int countColumns(Kind kind) {
    return countsByKind[kind.ordinal()];
  }

  public Column getColumn(int index) {
    return columns[index];
  }

  public int getRowBytes() {
    return Long.BYTES * columns.length;
  }

  /** Appends the usual encoding of the value whose row is at {@code rowOffset}. */
  public void encodeRow(byte[] array, int rowOffset, Encoder output) {
    for (int index = 0; index < columns.length; index++) {
      int offset = rowOffset + Long.BYTES * index;
      long cell = (long) Encoder.LONG.get(array, offset);
      switch (columns[index].kind) {
        case SIGNED -> output.writeSignedVarLong(cell);
        case UNSIGNED -> output.writeVarLong(cell);
        case BYTE -> output.writeByte((int) cell);
        case FLOAT -> output.writeInt((int) cell);
        case DOUBLE, WORD -> output.writeLong(cell);
        case TEXT, ENCODED ->
            output.writeRaw(array, offset + getDistance(cell), getSizeOrIndex(cell));
        case UNION -> {
          output.writeVarLong(getSizeOrIndex(cell));
          getVariant(index, cell).encodeRow(array, offset + getDistance(cell), output);
        }
      }
    }
  }

  /** Returns the number of bytes that {@link #encodeRow} would append. */
  public int measureEncoding(byte[] array, int rowOffset) {
    int byteCount = 0;
    for (int index = 0; index < columns.length; index++) {
      int offset = rowOffset + Long.BYTES * index;
      long cell = (long) Encoder.LONG.get(array, offset);
      byteCount +=
          switch (columns[index].kind) {
            case SIGNED -> measureVarLong((cell << 1) ^ (cell >> 63));
            case UNSIGNED -> measureVarLong(cell);
            case BYTE -> Byte.BYTES;
            case FLOAT -> Float.BYTES;
            case DOUBLE, WORD -> Long.BYTES;
            case TEXT, ENCODED -> getSizeOrIndex(cell);
            case UNION ->
                measureVarLong(getSizeOrIndex(cell))
                    + getVariant(index, cell).measureEncoding(array, offset + getDistance(cell));
          };
    }
    return byteCount;
  }

  private static int measureVarLong(long value) {
    return (Long.SIZE + 6 - Long.numberOfLeadingZeros(value | 1)) / 7;
  }

  private CellLayout getVariant(int columnIndex, long pointer) {
    return columns[columnIndex].variants.get(getSizeOrIndex(pointer));
  }

  /** A column's code is its kind's ordinal plus its number of variants. */
  @SuppressWarnings("EnumOrdinal")
  private static CellLayout readLayout(Decoder input) {
    var columns = new ArrayList<Column>();
    for (int count = input.readLength(); count > 0; count--) {
      int code = Primitives.readTag(MAX_DESCRIPTOR_BYTES, "kind of a column", input);
      var variants = new ArrayList<CellLayout>();
      for (int index = Kind.UNION.ordinal(); index < code; index++) {
        variants.add(readLayout(input));
      }
      columns.add(new Column(KINDS[code - variants.size()], List.copyOf(variants)));
    }
    return new CellLayout(columns);
  }
}

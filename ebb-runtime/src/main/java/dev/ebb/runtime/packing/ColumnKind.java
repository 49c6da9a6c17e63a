package dev.ebb.runtime.packing;

/** What the cells of a column are, and how they are coded. The ordinals are stored. */
enum ColumnKind {
  /** Numbers that are varints in their shortest form, of at most eight bytes. */
  VARINT(0),

  /** See {@link WordColumn}. */
  WORD(Long.BYTES),

  /** See {@link TextColumn}. */
  TEXT(0),

  /** See {@link DecimalColumn}. */
  DECIMAL(Long.BYTES),

  // Signed numbers of a fixed width.
  INT8(Byte.BYTES),
  INT16(Short.BYTES),
  INT32(Integer.BYTES),
  INT64(Long.BYTES);

  /** Added to the ordinal if numbers are a {@link DeltaColumn}, and not a {@link NumberColumn}. */
  static final int DELTA_FLAG = 0x40;

  /** The bytes of each cell, or 0 if those vary. */
  final int width;

  ColumnKind(int width) {
    this.width = width;
  }
}

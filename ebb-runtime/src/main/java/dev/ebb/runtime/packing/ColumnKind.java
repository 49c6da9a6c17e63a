package dev.ebb.runtime.packing;

/** What the cells of a column are, and how they are coded. The ordinals are stored. */
enum ColumnKind {
  /** A {@link NumberColumn} of varints in their shortest form, of at most eight bytes. */
  VARINT,

  /** A {@link WordColumn} of eight bytes each. */
  WORD,

  /** A {@link TextColumn} of bytes that follow their length. */
  TEXT,

  /** A {@link DecimalColumn} of eight bytes each. */
  DECIMAL,

  /** A {@link DeltaColumn} of the cells of {@link #VARINT}. */
  DELTA;

  /** Returns whether each cell has eight bytes. */
  boolean hasWords() {
    return this == WORD || this == DECIMAL;
  }
}

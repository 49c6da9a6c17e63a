package dev.ebb.runtime.packing;

/** What a {@link CellSplitter} takes a column's cells for. The ordinals are stored. */
enum ColumnKind {
  /** Numbers that are varints in their shortest form, of at most eight bytes. */
  VARINT,

  /** See {@link WordColumn}. */
  WORD,

  /** See {@link TextColumn}. */
  TEXT,

  /** See {@link DecimalColumn}. */
  DECIMAL
}

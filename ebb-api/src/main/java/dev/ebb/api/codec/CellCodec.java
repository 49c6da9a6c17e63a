package dev.ebb.api.codec;

import dev.ebb.api.codec.CellLayout.Kind;
import java.util.Arrays;

/**
 * Writes and reads the values of another codec in a {@link CellLayout}, straight from the accessors
 * and into the constructors of their records. Pipelines have no use for this class.
 *
 * @param rows appends a row and what that points to. It reads the row at a decoder's position, from
 *     a decoder that also covers the targets of its pointers.
 */
public record CellCodec(CellLayout layout, Codec<Object> rows) {
  /** A part of {@code codec} that is no record, union or scalar takes one encoded cell. */
  public static CellCodec of(Codec<?> codec) {
    // The bytes of an opaque codec may depend on the codecs around it.
    if (codec
        .getSchema()
        .streamParts()
        .noneMatch(part -> part instanceof Schema.Opaque || part instanceof Schema.Document)) {
      CellCodec derived = derive(codec);
      if (derived.layout.getDescriptor().length() <= CellLayout.MAX_DESCRIPTOR_BYTES) {
        return derived;
      }
    }
    return new CellFields.Encoded(Kind.ENCODED, FunctionCodec.eraseType(codec)).toCodec();
  }

  /** Returns whether under a quarter of the columns are encoded, which costs more than no cells. */
  public boolean isMostlyTyped() {
    return 4 * layout.countColumns(Kind.ENCODED)
        < Arrays.stream(Kind.values()).mapToInt(layout::countColumns).sum();
  }

  /** Reuses the classes that were compiled for the records within {@code codec}. */
  static CellCodec derive(Codec<?> codec) {
    return switch (CellFields.unwrapCodec(codec)) {
      case CodecHandles.Compiled compiled -> compiled.getCellCodec();
      case Codec<?> other -> CellFields.createField(other).toCodec();
    };
  }
}

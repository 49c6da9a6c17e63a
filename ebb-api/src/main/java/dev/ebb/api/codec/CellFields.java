package dev.ebb.api.codec;

import dev.ebb.api.codec.CellLayout.Column;
import dev.ebb.api.codec.CellLayout.Kind;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The values other than records and primitives, each of which takes one cell of a {@link
 * CellLayout}. They are records because the JIT compiler treats the fields of a constant record as
 * constants.
 */
@SuppressWarnings("NullAway") // Only a nullable field gets or returns null.
final class CellFields {
  sealed interface Field {
    Column describeColumn();

    /** Returns the cell at {@code cellOffset}, and appends what that points to. */
    long writeCell(Object value, Encoder encoder, int cellOffset);

    /** Reads the cell at the position of {@code decoder}, and moves to the next cell. */
    Object readCell(Decoder decoder);

    default CellCodec toCodec() {
      return new CellCodec(new CellLayout(List.of(describeColumn())), new SingleCellRow(this));
    }
  }

  private record SingleCellRow(Field field) implements Codec<Object> {
    @Override
    public void encode(Object value, Encoder encoder) {
      int offset = encoder.extend(Long.BYTES);
      CellHandles.storeNumber(field.writeCell(value, encoder, offset), encoder, offset);
    }

    @Override
    public Object decode(Decoder decoder) {
      return field.readCell(decoder);
    }
  }

  /** {@code kind} is {@link Kind#TEXT} or {@link Kind#ENCODED}. */
  record Encoded(Kind kind, Codec<Object> codec) implements Field {
    @Override
    public Column describeColumn() {
      return new Column(kind);
    }

    @Override
    public long writeCell(Object value, Encoder encoder, int cellOffset) {
      int start = encoder.getSize();
      codec.encode(value, encoder);
      return CellLayout.createPointer(start - cellOffset, encoder.getSize() - start);
    }

    @Override
    public Object readCell(Decoder decoder) {
      return decodeTarget(codec, decoder.readLong(), decoder);
    }
  }

  /** A custom codec whose schema is {@link Schema.Scalar#FIXED_LONG}. */
  private record Word(Codec<Object> codec) implements Field {
    @Override
    public Column describeColumn() {
      return new Column(Kind.WORD);
    }

    @Override
    public long writeCell(Object value, Encoder encoder, int cellOffset) {
      int start = encoder.getSize();
      codec.encode(value, encoder);
      if (encoder.getSize() != start + Long.BYTES) {
        throw createSizeException(encoder.getSize() - start);
      }
      encoder.truncate(start);
      return (long) Encoder.LONG.get(encoder.getArray(), start);
    }

    @Override
    public Object readCell(Decoder decoder) {
      return codec.decode(decoder);
    }

    private IllegalStateException createSizeException(int byteCount) {
      return new IllegalStateException(
          codec.getClass().getName() + " declares FIXED_LONG, but wrote " + byteCount + " bytes");
    }
  }

  private record EnumConstant(EnumCodec codec) implements Field {
    @Override
    public Column describeColumn() {
      return new Column(Kind.UNSIGNED);
    }

    @Override
    @SuppressWarnings("EnumOrdinal")
    public long writeCell(Object value, Encoder encoder, int cellOffset) {
      return ((Enum<?>) value).ordinal();
    }

    @Override
    public Object readCell(Decoder decoder) {
      Object[] constants = codec.constants();
      return constants[
          Primitives.checkRange(
              decoder.readLong(), 0, constants.length - 1, codec.tagDescription())];
    }
  }

  /** A union of an empty variant and the value. */
  private record NullableValue(CellCodec content) implements Field {
    @Override
    public Column describeColumn() {
      return new Column(Kind.UNION, List.of(CellLayout.EMPTY, content.layout()));
    }

    @Override
    public long writeCell(@Nullable Object value, Encoder encoder, int cellOffset) {
      return value == null ? 0 : appendVariant(content, 1, value, encoder, cellOffset);
    }

    @Override
    public @Nullable Object readCell(Decoder decoder) {
      long cell = decoder.readLong();
      return CellLayout.getSizeOrIndex(cell) == 0
          ? null
          : decodeTarget(content.rows(), cell, decoder);
    }
  }

  private record Union(ToIntFunction<Object> tagSelector, List<CellCodec> variants)
      implements Field {
    @Override
    public Column describeColumn() {
      return new Column(Kind.UNION, variants.stream().map(CellCodec::layout).toList());
    }

    @Override
    public long writeCell(Object value, Encoder encoder, int cellOffset) {
      int tag = tagSelector.applyAsInt(value);
      return appendVariant(variants.get(tag), tag, value, encoder, cellOffset);
    }

    @Override
    public Object readCell(Decoder decoder) {
      long cell = decoder.readLong();
      return decodeTarget(variants.get(CellLayout.getSizeOrIndex(cell)).rows(), cell, decoder);
    }
  }

  private CellFields() {}

  /** Returns the codec that decides the bytes of {@code codec}. */
  static Codec<?> unwrapCodec(Codec<?> codec) {
    return switch (codec) {
      case ForwardingCodec<?> forwarding -> unwrapCodec(forwarding.getTarget());
      case ObjectTable.Scope scope when !scope.isNeeded() -> unwrapCodec(scope.codec());
      default -> codec;
    };
  }

  /** {@code codec} is a result of {@link #unwrapCodec}. */
  static Field createField(Codec<?> codec) {
    Codec<Object> erased = FunctionCodec.eraseType(codec);
    return switch (codec) {
      case ContainerCodecs.NullableCodec<?> nullable ->
          new NullableValue(CellCodec.derive(nullable.codec()));
      case SealedCodec sealed -> createUnion(sealed::selectTag, sealed.listSubtypes());
      case SubclassCodec subclasses -> createUnion(subclasses::selectTag, subclasses.variants());
      case EnumCodec constants -> new EnumConstant(constants);
      case StringCodec _, ArrayCodecs.BytesCodec _, ArrayCodecs.ByteArrayCodec _ ->
          new Encoded(Kind.TEXT, erased);
      default ->
          codec.getSchema() == Schema.Scalar.FIXED_LONG
              ? new Word(erased)
              : new Encoded(Kind.ENCODED, erased);
    };
  }

  /** A handle of the interface's own method would check its receiver's type in each call. */
  static long computeCell(Field field, Object value, Encoder encoder, int cellOffset) {
    return field.writeCell(value, encoder, cellOffset);
  }

  static Object loadCell(Field field, Decoder decoder) {
    return field.readCell(decoder);
  }

  private static Field createUnion(
      ToIntFunction<Object> tagSelector, List<SealedCodec.Subtype> subtypes) {
    return new Union(
        tagSelector,
        subtypes.stream().map(subtype -> CellCodec.derive(subtype.codec().get())).toList());
  }

  private static long appendVariant(
      CellCodec variant, int index, Object value, Encoder encoder, int cellOffset) {
    int distance = encoder.getSize() - cellOffset;
    variant.rows().encode(value, encoder);
    return CellLayout.createPointer(distance, index);
  }

  /** Follows the {@code pointer} that {@code decoder} has just read, and returns to its end. */
  private static Object decodeTarget(Codec<Object> codec, long pointer, Decoder decoder) {
    int nextCellOffset = decoder.advance(CellLayout.getDistance(pointer) - Long.BYTES);
    Object value = codec.decode(decoder);
    decoder.advance(nextCellOffset - decoder.advance(0));
    return value;
  }
}

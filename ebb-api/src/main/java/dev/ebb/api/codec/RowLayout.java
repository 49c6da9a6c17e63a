package dev.ebb.api.codec;

import dev.ebb.api.codec.Schema.Annotated;
import dev.ebb.api.codec.Schema.NullableOf;
import dev.ebb.api.codec.Schema.ObjectOf;
import dev.ebb.api.codec.Schema.RecordOf;
import dev.ebb.api.codec.Schema.Scalar;
import dev.ebb.api.codec.Schema.UnionOf;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A second layout of a {@link Schema}, in which fields have fixed offsets. A row has the fields of
 * a fixed width first, in their order and little-endian. The others follow in their usual encoding.
 * A null of a fixed width is padded with zeros. Pipelines have no use for this class.
 */
public final class RowLayout {
  public static final int VARIABLE_WIDTH = -1;

  private static final Set<Schema> VARINTS =
      Set.of(Scalar.CHAR, Scalar.SHORT, Scalar.INT, Scalar.LONG);

  record PaddedCodec(Codec<Object> codec, int width) implements Codec<@Nullable Object> {
    @Override
    public void encode(@Nullable Object value, Encoder encoder) {
      Primitives.writeBoolean(value != null, encoder);
      if (value != null) {
        codec.encode(value, encoder);
      } else {
        writePadding(width, value, encoder);
      }
    }

    @Override
    public @Nullable Object decode(Decoder decoder) {
      return Primitives.readBoolean(decoder) ? codec.decode(decoder) : skipPadding(width, decoder);
    }
  }

  private RowLayout() {}

  /** Returns a codec of the same values as rows, unless that needs the help of a custom codec. */
  @SuppressWarnings("unchecked") // Both codecs have the same type.
  public static <T> Optional<Codec<T>> findRowCodec(Codec<T> codec) {
    return Optional.ofNullable((Codec<T>) deriveCodec(codec, codec.getSchema()));
  }

  /** Returns the byte count of every value of {@code schema}, or {@link #VARIABLE_WIDTH}. */
  public static int computeWidth(Schema schema) {
    return switch (schema) {
      case Scalar.BOOLEAN, Scalar.BYTE -> Byte.BYTES;
      case Scalar.CHAR, Scalar.SHORT -> Short.BYTES;
      case Scalar.INT, Scalar.FLOAT -> Integer.BYTES;
      case Scalar.LONG, Scalar.FIXED_LONG, Scalar.DOUBLE -> Long.BYTES;
      case RecordOf _, Annotated _ -> addChildWidths(0, schema);
      case NullableOf _ -> addChildWidths(1, schema);
      case UnionOf union
          when union.variants().size() <= Byte.MAX_VALUE && addChildWidths(0, union) == 0 ->
          1;
      default -> VARIABLE_WIDTH;
    };
  }

  /** Returns the byte count of the start of a row, up to the end of its last fixed-width field. */
  public static int computePrefixWidth(Schema schema) {
    int width = computeWidth(schema);
    if (width != VARIABLE_WIDTH) {
      return width;
    }
    return switch (schema) {
      case RecordOf _ ->
          schema.listChildren().stream().mapToInt(field -> Math.max(0, computeWidth(field))).sum();
      case NullableOf _, ObjectOf _ -> {
        int contentWidth = computePrefixWidth(schema.listChildren().getFirst());
        yield contentWidth == 0 ? 0 : 1 + contentWidth;
      }
      default -> 0;
    };
  }

  /** Returns the indexes of the fields of {@code record}, in the order of a row. */
  public static List<Integer> orderFields(Schema record) {
    List<Schema> fields = record.listChildren();
    return IntStream.range(0, fields.size())
        .boxed()
        .sorted(Comparator.comparing(index -> computeWidth(fields.get(index)) == VARIABLE_WIDTH))
        .toList();
  }

  static @Nullable Codec<Object> deriveCodec(Codec<?> codec, Schema schema) {
    if (schema instanceof Annotated annotated) {
      return deriveCodec(codec, annotated.value());
    }
    if (schema instanceof UnionOf || (schema instanceof Scalar && !VARINTS.contains(schema))) {
      return FunctionCodec.eraseType(codec);
    }
    return switch (codec) {
      case ForwardingCodec<?> forwarding -> deriveCodec(forwarding.getTarget(), schema);
      case CodecHandles.Compiled compiled -> wrapCodec(compiled.deriveRowCodec(schema), row -> row);
      case ObjectTable.Scope scope ->
          wrapCodec(
              deriveCodec(scope.codec(), schema),
              row ->
                  scope.isNeeded()
                      ? new ObjectTable.Scope(row, scope.schema(), scope.hasAtomicReferences())
                      : row);
      case ContainerCodecs.NonNullCodec<?> nonNull ->
          wrapCodec(
              deriveCodec(nonNull.codec(), schema),
              row -> new ContainerCodecs.NonNullCodec<>(row, nonNull.location()));
      case ContainerCodecs.NullableCodec<?> nullable
          when schema instanceof NullableOf(Schema value) ->
          wrapCodec(
              deriveCodec(nullable.codec(), value),
              row -> new PaddedCodec(row, Math.max(0, computeWidth(value))));
      case ObjectCodec(String path, PlainClassContent content, Codec<Object> subclassCodec)
          when schema instanceof ObjectOf object -> {
        PlainClassContent row = content.deriveRowContent(object.content());
        yield row == null ? null : new ObjectCodec(path, row, subclassCodec);
      }
      default -> null;
    };
  }

  static void writePadding(int width, @Nullable Object absent, Encoder encoder) {
    int offset = encoder.extend(width);
    Arrays.fill(encoder.getArray(), offset, offset + width, (byte) 0);
  }

  static @Nullable Object skipPadding(int width, Decoder decoder) {
    decoder.advance(width);
    return null;
  }

  private static int addChildWidths(int headerWidth, Schema schema) {
    int[] widths = schema.listChildren().stream().mapToInt(RowLayout::computeWidth).toArray();
    return Arrays.stream(widths).anyMatch(width -> width == VARIABLE_WIDTH)
        ? VARIABLE_WIDTH
        : headerWidth + Arrays.stream(widths).sum();
  }

  private static @Nullable Codec<Object> wrapCodec(
      @Nullable Codec<?> codec, Function<Codec<Object>, Codec<?>> wrapper) {
    return codec == null
        ? null
        : FunctionCodec.eraseType(wrapper.apply(FunctionCodec.eraseType(codec)));
  }
}

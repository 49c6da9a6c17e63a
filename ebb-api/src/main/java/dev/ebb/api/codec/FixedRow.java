package dev.ebb.api.codec;

import static dev.ebb.api.codec.CodecHandles.findStatic;
import static java.lang.invoke.MethodHandles.dropArguments;
import static java.lang.invoke.MethodHandles.explicitCastArguments;
import static java.lang.invoke.MethodHandles.filterArguments;
import static java.lang.invoke.MethodHandles.filterReturnValue;
import static java.lang.invoke.MethodHandles.guardWithTest;
import static java.lang.invoke.MethodHandles.insertArguments;
import static java.lang.invoke.MethodHandles.permuteArguments;
import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A {@link RowLayout} whose values all have one width, so that each field can be loaded and stored
 * at a constant offset from the row's address. Pipelines have no use for this class.
 *
 * @param content its class has no other codec as an instance
 * @param isNullable whether a byte precedes the content, which is 1 unless the value is null
 */
public record FixedRow(Codec<?> content, Schema schema, boolean isNullable) {
  /** The handles nest once per field, and the JIT compiler inlines only so deep. */
  private static final int MAX_PART_COUNT = 64;

  /** The buffers for the fields that have only a codec. One thread may use an instance. */
  public static final class Buffers {
    private final byte[] word = new byte[Long.BYTES];
    private final Decoder decoder = new Decoder(Bytes.wrap(word));
    private final Encoder encoder = new Encoder();
  }

  /**
   * Handles that load and store a value of a type {@code T}.
   *
   * @param reader has the type {@code (long address, Buffers)T}
   * @param writer has the type {@code (T, long address, Buffers)void}. If it throws, it may have
   *     stored some fields, and the exception need not be the codec's.
   */
  public record Accessors(MethodHandle reader, MethodHandle writer) {
    private Accessors convertTo(Class<?> type) {
      MethodType readerType = reader.type().changeReturnType(type);
      MethodType writerType = writer.type().changeParameterType(0, type);
      // An explicit cast narrows numbers, but would also turn null into 0.
      return type.isPrimitive() && reader.type().returnType().isPrimitive()
          ? new Accessors(
              explicitCastArguments(reader, readerType), explicitCastArguments(writer, writerType))
          : new Accessors(reader.asType(readerType), writer.asType(writerType));
    }
  }

  /** Returns nothing unless the values of {@code rowCodec} are fixed-width records or numbers. */
  public static Optional<FixedRow> find(Codec<?> rowCodec, Schema schema) {
    if (RowLayout.computeWidth(schema) == RowLayout.VARIABLE_WIDTH
        || schema.streamParts().count() > MAX_PART_COUNT) {
      return Optional.empty();
    }
    FixedRow row =
        rowCodec instanceof RowLayout.PaddedCodec padded
            ? new FixedRow(padded.codec(), getOnlyChild(schema), /* isNullable= */ true)
            : new FixedRow(rowCodec, schema, /* isNullable= */ false);
    return Optional.of(row).filter(_ -> row.content instanceof CodecHandles.Compiled);
  }

  /** Returns the number of bytes of the content. */
  public int getWidth() {
    return RowLayout.computeWidth(schema);
  }

  /**
   * Returns the accessors of the content, for the type {@code Object}.
   *
   * @param memory has public static methods such as {@code int getInt(long address)} and {@code
   *     void setInt(long address, int value)}, for little-endian bytes, shorts, ints and longs
   */
  public Accessors createAccessors(Class<?> memory) {
    return new Builder(memory).accessCodec(content, schema, 0).convertTo(Object.class);
  }

  static long addOffset(int offset, long address) {
    return address + offset;
  }

  static boolean isPresent(@Nullable Object value) {
    return value != null;
  }

  static Object decodeWord(Codec<Object> codec, int width, long bits, Buffers buffers) {
    Encoder.LONG.set(buffers.word, 0, bits);
    buffers.decoder.reset(buffers.word, 0, width);
    return codec.decode(buffers.decoder);
  }

  static long encodeWord(Codec<Object> codec, int width, Object value, Buffers buffers) {
    Encoder encoder = buffers.encoder;
    encoder.clear();
    codec.encode(value, encoder);
    Objects.checkIndex(encoder.getSize() - width, 1);
    return (long) Encoder.LONG.get(encoder.getArray(), 0);
  }

  private static Schema removeAnnotations(Schema schema) {
    return schema instanceof Schema.Annotated annotated
        ? removeAnnotations(annotated.value())
        : schema;
  }

  private static Schema getOnlyChild(Schema schema) {
    return removeAnnotations(schema).listChildren().getFirst();
  }

  private record Builder(Class<?> memory) {
    Accessors accessCodec(Codec<?> codec, Schema schema, int offset) {
      return switch (codec) {
        case CodecHandles.Compiled compiled -> accessShape(compiled.getShape(), schema, offset);
        case ContainerCodecs.NonNullCodec<?> nonNull -> {
          Accessors value = accessCodec(nonNull.codec(), schema, offset).convertTo(Object.class);
          MethodHandle check =
              findStatic(
                      ContainerCodecs.class, "requireValue", void.class, String.class, Object.class)
                  .bindTo(nonNull.location());
          yield new Accessors(value.reader, MethodHandles.foldArguments(value.writer, check));
        }
        case RowLayout.PaddedCodec padded -> accessNullable(padded, getOnlyChild(schema), offset);
        default -> accessThroughCodec(codec, RowLayout.computeWidth(schema), offset);
      };
    }

    private Accessors accessShape(CodecShape shape, Schema schema, int offset) {
      return switch (shape) {
        case CodecShape.OfCodec(Codec<?> codec) -> accessCodec(codec, schema, offset);
        case CodecShape.OfPrimitive(Class<?> type) ->
            accessPrimitive(type, RowLayout.computeWidth(schema), offset);
        case CodecShape.Opaque _ -> throw new IllegalArgumentException(schema + " is opaque");
        case CodecShape.OfRecord record ->
            accessRecord(record, removeAnnotations(schema).listChildren(), offset);
      };
    }

    private Accessors accessRecord(CodecShape.OfRecord record, List<Schema> fields, int start) {
      MethodType constructorType = record.constructor().type();
      var readers = new ArrayList<MethodHandle>();
      var writers = new ArrayList<MethodHandle>();
      for (int index = 0, offset = start; index < fields.size(); index++) {
        Accessors field =
            accessShape(record.components().get(index), fields.get(index), offset)
                .convertTo(constructorType.parameterType(index));
        readers.add(field.reader);
        writers.add(filterArguments(field.writer, 0, record.accessors().get(index)));
        offset += RowLayout.computeWidth(fields.get(index));
      }
      // Each step replaces the last remaining field, and the last step's reader runs first.
      MethodHandle reader =
          dropArguments(record.constructor(), fields.size(), long.class, Buffers.class);
      for (int index = fields.size() - 1; index >= 0; index--) {
        reader = MethodHandles.foldArguments(reader, index, readers.get(index));
      }
      return new Accessors(
          reader, CodecHandles.joinSteps(getWriterType(constructorType.returnType()), writers));
    }

    private Accessors accessNullable(RowLayout.PaddedCodec codec, Schema schema, int offset) {
      Accessors flag = accessPrimitive(boolean.class, 1, offset);
      Accessors value = accessCodec(codec.codec(), schema, offset + 1).convertTo(Object.class);
      var nullSteps = new ArrayList<MethodHandle>();
      for (int index = 0, end = 1 + codec.width(); index < end; ) {
        int width = Integer.highestOneBit(Math.min(end - index, Long.BYTES));
        nullSteps.add(bindValue(accessBits(width, offset + index).convertTo(long.class), 0L));
        index += width;
      }
      MethodType type = getWriterType(Object.class);
      return new Accessors(
          guardWithTest(flag.reader, value.reader, MethodHandles.empty(value.reader.type())),
          guardWithTest(
              findStatic(FixedRow.class, "isPresent", boolean.class, Object.class),
              CodecHandles.joinSteps(type, List.of(bindValue(flag, true), value.writer)),
              CodecHandles.joinSteps(type, nullSteps)));
    }

    private Accessors accessPrimitive(Class<?> type, int width, int offset) {
      Accessors bits = accessBits(width, offset);
      if (type == double.class) {
        return convertBits(bits, Double.class, "longBitsToDouble", "doubleToLongBits", type);
      }
      return type == float.class
          ? convertBits(bits, Float.class, "intBitsToFloat", "floatToIntBits", type)
          : bits.convertTo(type);
    }

    /** An enum, or a custom codec of a number. */
    private Accessors accessThroughCodec(Codec<?> codec, int width, int offset) {
      Accessors bits = accessBits(width, offset).convertTo(long.class);
      MethodHandle decoder =
          findStatic(
              FixedRow.class,
              "decodeWord",
              Object.class,
              Codec.class,
              int.class,
              long.class,
              Buffers.class);
      MethodHandle encoder =
          findStatic(
              FixedRow.class,
              "encodeWord",
              long.class,
              Codec.class,
              int.class,
              Object.class,
              Buffers.class);
      return new Accessors(
          permuteArguments(
              MethodHandles.collectArguments(
                  insertArguments(decoder, 0, codec, width), 0, bits.reader),
              methodType(Object.class, long.class, Buffers.class),
              0,
              1,
              1),
          permuteArguments(
              MethodHandles.collectArguments(
                  bits.writer, 0, insertArguments(encoder, 0, codec, width)),
              getWriterType(Object.class),
              0,
              2,
              1,
              2));
    }

    private Accessors accessBits(int width, int offset) {
      int index = Integer.numberOfTrailingZeros(width);
      Class<?> type = List.of(byte.class, short.class, int.class, long.class).get(index);
      String name = List.of("Byte", "Short", "Int", "Long").get(index);
      MethodHandle locator =
          insertArguments(
              findStatic(FixedRow.class, "addOffset", long.class, int.class, long.class),
              0,
              offset);
      MethodHandle getter = findStatic(memory, "get" + name, type, long.class);
      MethodHandle setter = findStatic(memory, "set" + name, void.class, long.class, type);
      return new Accessors(
          dropArguments(filterArguments(getter, 0, locator), 1, Buffers.class),
          permuteArguments(filterArguments(setter, 0, locator), getWriterType(type), 1, 0));
    }

    private static Accessors convertBits(
        Accessors bits, Class<?> box, String fromBits, String toBits, Class<?> type) {
      Class<?> bitsType = bits.reader.type().returnType();
      return new Accessors(
          filterReturnValue(bits.reader, findStatic(box, fromBits, type, bitsType)),
          filterArguments(bits.writer, 0, findStatic(box, toBits, bitsType, type)));
    }

    /** Returns a writer that ignores its object, and stores {@code value}. */
    private static MethodHandle bindValue(Accessors field, Object value) {
      return dropArguments(insertArguments(field.writer, 0, value), 0, Object.class);
    }

    private static MethodType getWriterType(Class<?> type) {
      return methodType(void.class, type, long.class, Buffers.class);
    }
  }
}

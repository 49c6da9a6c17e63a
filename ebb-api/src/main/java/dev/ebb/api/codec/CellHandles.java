package dev.ebb.api.codec;

import static dev.ebb.api.codec.CodecHandles.findStatic;
import static java.lang.invoke.MethodType.methodType;

import dev.ebb.api.codec.CellLayout.Column;
import dev.ebb.api.codec.CellLayout.Kind;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.ArrayList;
import java.util.List;

/**
 * The adjacent cells of a type {@code T} as method handles, which compose without boxing. A record
 * within a record thus shares the outer one's row.
 *
 * @param writer has the type {@code (T, Encoder, int offset)void}, and stores the cells there
 * @param reader has the type {@code (Decoder)T}
 */
record CellHandles(List<Column> columns, MethodHandle writer, MethodHandle reader) {
  private static final MethodHandle STORE_NUMBER =
      findStatic(
          CellHandles.class, "storeNumber", void.class, long.class, Encoder.class, int.class);
  private static final MethodHandle LOAD_NUMBER =
      CodecHandles.findVirtual(Decoder.class, "readLong", long.class);
  private static final MethodHandle COMPUTE_CELL =
      findStatic(
          CellFields.class,
          "computeCell",
          long.class,
          CellFields.Field.class,
          Object.class,
          Encoder.class,
          int.class);
  private static final MethodHandle LOAD_CELL =
      findStatic(CellFields.class, "loadCell", Object.class, CellFields.Field.class, Decoder.class);
  private static final MethodHandle REQUIRE_VALUE =
      findStatic(ContainerCodecs.class, "requireValue", void.class, String.class, Object.class);
  private static final MethodHandle SUM =
      findStatic(Integer.class, "sum", int.class, int.class, int.class);
  private static final MethodHandle EXTEND =
      CodecHandles.findVirtual(Encoder.class, "extend", int.class, int.class);

  static CellHandles ofShape(CodecShape shape, Class<?> type) {
    CellHandles handles =
        switch (shape) {
          case CodecShape.OfPrimitive(Class<?> primitive) -> ofPrimitive(primitive);
          case CodecShape.OfCodec(Codec<?> codec) -> ofCodec(codec);
          case CodecShape.OfRecord record -> ofRecord(record);
          case CodecShape.Opaque _ ->
              throw new IllegalArgumentException(type.getName() + " has no cells");
        };
    return new CellHandles(
        handles.columns,
        handles.writer.asType(handles.writer.type().changeParameterType(0, type)),
        handles.reader.asType(handles.reader.type().changeReturnType(type)));
  }

  private static CellHandles ofPrimitive(Class<?> primitive) {
    return switch (primitive.getName()) {
      case "boolean", "char" -> ofNumber(Kind.UNSIGNED, primitive);
      case "byte" -> ofNumber(Kind.BYTE, primitive);
      case "float" ->
          ofNumber(Kind.FLOAT, int.class)
              .convertWith(
                  findStatic(Float.class, "floatToIntBits", int.class, float.class),
                  findStatic(Float.class, "intBitsToFloat", float.class, int.class));
      case "double" ->
          ofNumber(Kind.DOUBLE, long.class)
              .convertWith(
                  findStatic(Double.class, "doubleToLongBits", long.class, double.class),
                  findStatic(Double.class, "longBitsToDouble", double.class, long.class));
      default -> ofNumber(Kind.SIGNED, primitive);
    };
  }

  private static CellHandles ofCodec(Codec<?> codec) {
    return switch (CellFields.unwrapCodec(codec)) {
      case CodecHandles.Compiled compiled -> ofShape(compiled.getShape(), Object.class);
      case ContainerCodecs.NonNullCodec<?> nonNull -> {
        CellHandles value = ofCodec(nonNull.codec());
        yield new CellHandles(
            value.columns,
            MethodHandles.foldArguments(value.writer, REQUIRE_VALUE.bindTo(nonNull.location())),
            value.reader);
      }
      case Codec<?> other -> {
        CellFields.Field field = CellFields.createField(other);
        MethodHandle writer =
            MethodHandles.foldArguments(
                MethodHandles.dropArguments(STORE_NUMBER, 1, Object.class),
                COMPUTE_CELL.bindTo(field));
        yield new CellHandles(List.of(field.describeColumn()), writer, LOAD_CELL.bindTo(field));
      }
    };
  }

  private static CellHandles ofRecord(CodecShape.OfRecord record) {
    var columns = new ArrayList<Column>();
    var writers = new ArrayList<MethodHandle>();
    var readers = new ArrayList<MethodHandle>();
    for (MethodHandle accessor : record.accessors()) {
      CellHandles component =
          ofShape(record.components().get(writers.size()), accessor.type().returnType());
      MethodHandle offset = MethodHandles.insertArguments(SUM, 0, Long.BYTES * columns.size());
      writers.add(MethodHandles.filterArguments(component.writer, 0, accessor, null, offset));
      readers.add(component.reader);
      columns.addAll(component.columns);
    }
    Class<?> type = record.constructor().type().returnType();
    return new CellHandles(
        columns,
        CodecHandles.joinSteps(methodType(void.class, type, Encoder.class, int.class), writers),
        CodecHandles.joinReaders(record.constructor(), readers));
  }

  /** Defines a class that appends and reads whole rows of {@code type}. */
  CellCodec compile(Class<?> type) {
    var layout = new CellLayout(columns);
    MethodHandle appender =
        MethodHandles.permuteArguments(
            MethodHandles.filterArguments(
                writer, 2, MethodHandles.insertArguments(EXTEND, 1, layout.getRowBytes())),
            writer.type().dropParameterTypes(2, 3),
            0,
            1,
            1);
    return new CellCodec(
        layout, FunctionCodec.eraseType(CodecHandles.ofOpaque(appender, reader).compile(type)));
  }

  static void storeNumber(long number, Encoder encoder, int offset) {
    Encoder.LONG.set(encoder.getArray(), offset, number);
  }

  private static CellHandles ofNumber(Kind kind, Class<?> primitive) {
    return new CellHandles(
        List.of(new Column(kind)),
        MethodHandles.explicitCastArguments(
            STORE_NUMBER, STORE_NUMBER.type().changeParameterType(0, primitive)),
        MethodHandles.explicitCastArguments(
            LOAD_NUMBER, LOAD_NUMBER.type().changeReturnType(primitive)));
  }

  private CellHandles convertWith(MethodHandle toStored, MethodHandle fromStored) {
    return new CellHandles(
        columns,
        MethodHandles.filterArguments(writer, 0, toStored),
        MethodHandles.filterReturnValue(reader, fromStored));
  }
}

package dev.ebb.api.codec;

import static java.lang.invoke.MethodType.methodType;

import dev.ebb.api.compat.LegacyForm;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A codec of a type {@code T} as method handles, which compose without boxing.
 *
 * @param writer has the type {@code (T, Encoder)void}
 * @param reader has the type {@code (Decoder)T}
 * @param rowFactory returns the handles of the {@link RowLayout} of a schema, if there are any
 * @param dryWriter returns the writer of a {@link DryRun}
 */
record CodecHandles(
    CodecShape shape,
    MethodHandle writer,
    MethodHandle reader,
    Supplier<Schema> schema,
    Function<Schema, @Nullable CodecHandles> rowFactory,
    Supplier<MethodHandle> dryWriter) {
  /** A codec that {@link #compile} has defined. */
  interface Compiled {
    CodecShape getShape();

    @Nullable Codec<?> deriveRowCodec(Schema schema);

    Codec<?> getDryCodec();

    CellCodec getCellCodec();
  }

  /** Every task asks for these, and the JVM would compile a class of each task's own again. */
  private static final class Variants implements Compiled {
    private final CodecHandles handles;
    private final Class<?> type;
    private final Map<Schema, Codec<?>> rowCodecsBySchema = new ConcurrentHashMap<>();
    private final Lazy<Codec<?>> dryCodec;
    private final Lazy<CellCodec> cellCodec;

    Variants(CodecHandles handles, Class<?> type) {
      this.handles = handles;
      this.type = type;
      dryCodec = new Lazy<>(() -> handles.withWriter(handles.dryWriter.get()).compile(type));
      cellCodec = new Lazy<>(() -> CellHandles.ofShape(handles.shape, type).compile(type));
    }

    @Override
    public @Nullable Codec<?> deriveRowCodec(Schema schema) {
      return rowCodecsBySchema.computeIfAbsent(schema, this::compileRowCodec);
    }

    @Override
    public Codec<?> getDryCodec() {
      return dryCodec.get();
    }

    @Override
    public CodecShape getShape() {
      return handles.shape;
    }

    @Override
    public CellCodec getCellCodec() {
      return cellCodec.get();
    }

    private @Nullable Codec<?> compileRowCodec(Schema schema) {
      CodecHandles row = handles.rowFactory.apply(schema);
      if (row == null) {
        return null;
      }
      MethodHandle reservation =
          MethodHandles.insertArguments(
              findVirtual(Encoder.class, "reserve", void.class, int.class),
              1,
              RowLayout.computePrefixWidth(schema));
      return row.withWriter(MethodHandles.foldArguments(row.writer, 1, reservation)).compile(type);
    }
  }

  private static final byte[] TEMPLATE = readTemplate();

  static CodecHandles ofCodec(Codec<?> codec, Class<?> type) {
    return new CodecHandles(
            new CodecShape.OfCodec(codec),
            InlinedCodecs.createWriter(codec),
            InlinedCodecs.createReader(codec),
            codec::getSchema,
            schema -> {
              Codec<?> row = RowLayout.deriveCodec(codec, schema);
              return row == null ? null : ofCodec(row, type);
            },
            () -> InlinedCodecs.createWriter(DryRun.deriveCodec(codec)))
        .convertTo(type);
  }

  /** Returns handles from which no other form is derived. */
  static CodecHandles ofOpaque(MethodHandle writer, MethodHandle reader) {
    return new CodecHandles(
        new CodecShape.Opaque(), writer, reader, Schema.Opaque::new, _ -> null, () -> writer);
  }

  /** Returns the writer with which a {@link DryRun} counts a primitive. */
  static MethodHandle createSkipper(Class<?> primitive) {
    return MethodHandles.dropArguments(
        MethodHandles.insertArguments(
            findStatic(DryRun.class, "skipBytes", void.class, int.class, Encoder.class),
            0,
            Long.BYTES),
        0,
        primitive);
  }

  /** Writes the result of each accessor, and passes what it reads to {@code constructor}. */
  static CodecHandles ofRecord(
      MethodHandle constructor, List<MethodHandle> accessors, List<CodecHandles> components) {
    return ofRecord(
        constructor, accessors, components, IntStream.range(0, components.size()).boxed().toList());
  }

  /** {@code order} has the indexes of the components in the order of the encoding. */
  private static CodecHandles ofRecord(
      MethodHandle constructor,
      List<MethodHandle> accessors,
      List<CodecHandles> components,
      List<Integer> order) {
    Class<?> type = constructor.type().returnType();
    MethodHandle reorderedConstructor =
        MethodHandles.permuteArguments(
            constructor,
            methodType(
                type, order.stream().<Class<?>>map(constructor.type()::parameterType).toList()),
            IntStream.range(0, order.size()).map(order::indexOf).toArray());
    MethodHandle reader =
        joinReaders(
            reorderedConstructor,
            order.stream().map(index -> components.get(index).reader).toList());
    return new CodecHandles(
        new CodecShape.OfRecord(
            constructor, accessors, components.stream().map(CodecHandles::shape).toList()),
        joinWriters(type, accessors, order, index -> components.get(index).writer),
        reader,
        LegacyForm.cachePerForm(() -> createRecordSchema(type, components)),
        schema -> {
          var rowComponents = new ArrayList<CodecHandles>();
          for (Schema field : schema.listChildren()) {
            CodecHandles component = components.get(rowComponents.size());
            CodecHandles row =
                RowLayout.computeWidth(field) == RowLayout.VARIABLE_WIDTH
                    ? component
                    : component.rowFactory.apply(field);
            if (row == null) {
              return null;
            }
            rowComponents.add(row);
          }
          return ofRecord(constructor, accessors, rowComponents, RowLayout.orderFields(schema));
        },
        () -> joinWriters(type, accessors, order, index -> components.get(index).dryWriter.get()));
  }

  /** Runs {@code readers} in order, and passes their results to {@code constructor}. */
  static MethodHandle joinReaders(MethodHandle constructor, List<MethodHandle> readers) {
    // filterArguments applies its filters from left to right.
    return MethodHandles.permuteArguments(
        MethodHandles.filterArguments(constructor, 0, readers.toArray(MethodHandle[]::new)),
        methodType(constructor.type().returnType(), Decoder.class),
        new int[readers.size()]);
  }

  private static MethodHandle joinWriters(
      Class<?> type,
      List<MethodHandle> accessors,
      List<Integer> order,
      IntFunction<MethodHandle> componentWriters) {
    return joinSteps(
        methodType(void.class, type, Encoder.class),
        order.stream()
            .map(
                index ->
                    MethodHandles.filterArguments(
                        componentWriters.apply(index), 0, accessors.get(index)))
            .toList());
  }

  /** Runs {@code steps} in order. It nests them as a tree, which keeps the stack shallow. */
  static MethodHandle joinSteps(MethodType type, List<MethodHandle> steps) {
    if (steps.size() <= 1) {
      return steps.isEmpty() ? MethodHandles.empty(type) : steps.getFirst().asType(type);
    }
    int middle = steps.size() / 2;
    return MethodHandles.foldArguments(
        joinSteps(type, steps.subList(middle, steps.size())),
        joinSteps(type, steps.subList(0, middle)));
  }

  /** Returns an instance of a new hidden class that has these handles as constants. */
  @SuppressWarnings("unchecked") // The caller passes the type that the handles encode.
  <T> Codec<T> compile(Class<T> type) {
    CodecHandles erased = convertTo(Object.class);
    List<Object> classData =
        List.of(type.getName(), erased.writer, erased.reader, schema, new Variants(this, type));
    try {
      return (Codec<T>)
          MethodHandles.lookup()
              .defineHiddenClassWithClassData(TEMPLATE, classData, /* initialize= */ true)
              .lookupClass()
              .getDeclaredConstructor()
              .newInstance();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot define the codec of " + type.getName(), e);
    }
  }

  private static Schema createRecordSchema(Class<?> type, List<CodecHandles> components) {
    var fields = new ArrayList<Schema.Member>();
    for (RecordComponent component : type.getRecordComponents()) {
      fields.add(
          new Schema.Member(component.getName(), components.get(fields.size()).schema.get()));
    }
    return new Schema.RecordOf(type.getName(), List.copyOf(fields));
  }

  CodecHandles withWriter(MethodHandle newWriter) {
    return new CodecHandles(shape, newWriter, reader, schema, rowFactory, dryWriter);
  }

  private CodecHandles convertTo(Class<?> type) {
    MethodType writerType = methodType(void.class, type, Encoder.class);
    return new CodecHandles(
        shape,
        writer.asType(writerType),
        reader.asType(methodType(type, Decoder.class)),
        schema,
        rowFactory,
        () -> dryWriter.get().asType(writerType));
  }

  static MethodHandle findStatic(
      Class<?> owner, String name, Class<?> returnType, Class<?>... parameterTypes) {
    try {
      return MethodHandles.lookup().findStatic(owner, name, methodType(returnType, parameterTypes));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot find method " + name, e);
    }
  }

  static MethodHandle findVirtual(
      Class<?> owner, String name, Class<?> returnType, Class<?>... parameterTypes) {
    try {
      return MethodHandles.lookup()
          .findVirtual(owner, name, methodType(returnType, parameterTypes));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot find method " + name, e);
    }
  }

  private static byte[] readTemplate() {
    try (InputStream input = CompiledCodec.class.getResourceAsStream("CompiledCodec.class")) {
      return Objects.requireNonNull(input, "CompiledCodec.class").readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package dev.ebb.api.codec;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The fields of a plain class, in order. */
final class PlainClassContent implements ObjectCodec.Content {
  private final Class<?> type;
  private final ClassFields classFields;
  private final List<Field> fields;
  private final List<Codec<Object>> codecs;
  private final boolean hasIdentity;
  private final Lazy<Codec<Object>> fieldsCodec = new Lazy<>(this::compileFields);

  /** Each has a class of its own, so all tasks share it. */
  private final Map<Schema, PlainClassContent> rowContentsBySchema = new ConcurrentHashMap<>();

  PlainClassContent(Class<?> type, ClassFields classFields, List<Codec<Object>> codecs) {
    this(type, classFields, classFields.getFields(), codecs);
  }

  private PlainClassContent(
      Class<?> type, ClassFields classFields, List<Field> fields, List<Codec<Object>> codecs) {
    this.type = type;
    this.classFields = classFields;
    this.codecs = codecs;
    this.fields = fields;
    hasIdentity =
        !ClassFields.overridesHashCode(type)
            || !fields.stream()
                .allMatch(
                    field ->
                        Modifier.isFinal(field.getModifiers())
                            && BuiltInType.isImmutableLeaf(field.getType()));
  }

  /** Returns null if a field has no row codec, or could refer to the object itself. */
  @Nullable PlainClassContent deriveRowContent(Schema record) {
    return rowContentsBySchema.computeIfAbsent(record, this::createRowContent);
  }

  private @Nullable PlainClassContent createRowContent(Schema record) {
    if (record.streamParts().anyMatch(Schema.Reference.class::isInstance)) {
      return null;
    }
    List<Integer> order = RowLayout.orderFields(record);
    var rowCodecs = new ArrayList<Codec<Object>>();
    for (int index : order) {
      Schema field = record.listChildren().get(index);
      Codec<Object> row =
          RowLayout.computeWidth(field) == RowLayout.VARIABLE_WIDTH
              ? codecs.get(index)
              : RowLayout.deriveCodec(codecs.get(index), field);
      if (row == null) {
        return null;
      }
      rowCodecs.add(row);
    }
    return new PlainClassContent(
        type, classFields, order.stream().map(fields::get).toList(), rowCodecs);
  }

  @Override
  public int selectKind(Object value, boolean isKey, String path) {
    return value.getClass() == type ? Schema.ObjectOf.DECLARED_KIND : Schema.ObjectOf.SUBCLASS_KIND;
  }

  @Override
  public void writeContent(Object value, int kind, Encoder encoder, String path) {
    fieldsCodec.get().encode(value, encoder);
  }

  @Override
  public Object readContent(int kind, int objectIndex, Decoder decoder) {
    BitSet addedIndexes = ObjectHeaders.readAddedFields(kind, decoder);
    Object value = fieldsCodec.get().decode(decoder);
    if (!addedIndexes.isEmpty()) {
      addedIndexes.stream()
          .mapToObj(fields::get)
          .forEach(
              field -> ClassFields.writeField(field, value, classFields.createInitialValue(field)));
    }
    return value;
  }

  @Override
  public boolean hasIdentity(Object value) {
    return hasIdentity;
  }

  @Override
  public boolean allowsCycles() {
    return true;
  }

  /** Creates the object before its fields are read, since they may refer to it. */
  static Object createObject(ClassFields classFields, Decoder decoder) {
    Object value = classFields.createInstance();
    ObjectTable.of(decoder).setLastObject(value);
    return value;
  }

  private Codec<Object> compileFields() {
    var writers = new ArrayList<MethodHandle>();
    var readers = new ArrayList<MethodHandle>();
    try {
      for (Field field : fields) {
        var handles = CodecHandles.ofCodec(codecs.get(writers.size()), field.getType());
        MethodHandles.Lookup lookup = MethodHandles.lookup();
        writers.add(
            MethodHandles.filterArguments(handles.writer(), 0, lookup.unreflectGetter(field)));
        readers.add(
            MethodHandles.filterArguments(lookup.unreflectSetter(field), 1, handles.reader()));
      }
    } catch (IllegalAccessException e) {
      throw new IllegalArgumentException("cannot access class " + type.getName(), e);
    }
    MethodHandle writer =
        CodecHandles.joinSteps(methodType(void.class, Object.class, Encoder.class), writers);
    MethodHandle filler =
        MethodHandles.foldArguments(
            MethodHandles.dropArguments(MethodHandles.identity(Object.class), 1, Decoder.class),
            CodecHandles.joinSteps(methodType(void.class, Object.class, Decoder.class), readers));
    MethodHandle creator =
        CodecHandles.findStatic(
                PlainClassContent.class,
                "createObject",
                Object.class,
                ClassFields.class,
                Decoder.class)
            .bindTo(classFields);
    MethodHandle reader = MethodHandles.foldArguments(filler, creator);
    return FunctionCodec.eraseType(CodecHandles.ofOpaque(writer, reader).compile(type));
  }
}

package dev.ebb.api.codec;

import java.lang.reflect.Field;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a record or a plain class, each after its name. No schema describes such a class,
 * so the decoder itself matches the fields that an earlier version wrote.
 */
final class NamedFieldsContent implements ObjectCodec.Content {
  private record NamedField(
      Field field, ResolvedType type, ClassHints.FieldHint hint, Codec<Object> codec) {}

  private final Class<?> type;
  private final ClassFields classFields;
  private final List<NamedField> fields;
  private final Codec<Object> valueCodec;
  private final FieldFlowCheck.@Nullable Refusal refusal;

  NamedFieldsContent(
      Class<?> type, ClassHints hints, Function<String, Codec<Object>> codecsByPath) {
    this.type = type;
    valueCodec = codecsByPath.apply(type.getSimpleName());
    classFields = new ClassFields(type, field -> hints.storesTransientField(type, field));
    classFields.checkDerivedFields(type.getSimpleName());
    refusal =
        FieldFlowCheck.findRefusal(type, classFields.getFields(), type.getSimpleName())
            .orElse(null);
    fields =
        classFields.getFields().stream()
            .map(
                field ->
                    new NamedField(
                        field,
                        ResolvedType.of(type).resolveField(field),
                        hints.describeField(type, field),
                        codecsByPath.apply(type.getSimpleName() + "." + field.getName())))
            .toList();
    fields.forEach(
        each ->
            DeclaredContainers.checkType(
                each.type, type.getSimpleName() + "." + each.field.getName()));
  }

  @Override
  public int selectKind(Object value, boolean isKey, String path) {
    return Schema.ObjectOf.DECLARED_KIND;
  }

  @Override
  @SuppressWarnings("NullAway") // Each codec accepts null.
  public void writeContent(Object value, int kind, Encoder encoder, String path) {
    if (refusal != null && refusal.appliesToCurrentVersion()) {
      throw refusal.createException();
    }
    encoder.writeVarLong(fields.size());
    for (NamedField each : fields) {
      Codecs.STRING.encode(each.field.getName(), encoder);
      if (each.hint.isHidden() && !ObjectTable.of(encoder).isKey) {
        DynamicCodec.writeTag(DynamicCodec.Tag.HIDDEN, encoder);
      }
      each.codec.encode(ClassFields.readField(each.field, value), encoder);
    }
  }

  @Override
  public Object readContent(int kind, int objectIndex, Decoder decoder) {
    if (type.isRecord()) {
      return classFields.createInstance(readValues(decoder));
    }
    Object instance = classFields.createInstance();
    ObjectTable.of(decoder).setObject(objectIndex, instance);
    @Nullable Object[] values = readValues(decoder);
    for (int index = 0; index < values.length; index++) {
      ClassFields.writeField(fields.get(index).field, instance, values[index]);
    }
    return instance;
  }

  @Override
  public boolean hasIdentity(Object value) {
    return !type.isRecord();
  }

  @Override
  public boolean allowsCycles() {
    return true;
  }

  private @Nullable Object[] readValues(Decoder decoder) {
    @Nullable Object[] values = new Object[fields.size()];
    var readIndexes = new BitSet();
    String removedName = null;
    for (int remaining = decoder.readLength(); remaining > 0; remaining--) {
      String name = Codecs.STRING.decode(decoder);
      Object value = valueCodec.decode(decoder);
      int index = findField(name, readIndexes);
      if (index < 0) {
        removedName = name;
      } else if (!StaleFields.getCurrent().containsField(type.getName(), name)) {
        values[index] = adaptValue(value, fields.get(index));
        readIndexes.set(index);
      }
    }
    for (int index = readIndexes.nextClearBit(0);
        index < values.length;
        index = readIndexes.nextClearBit(index + 1)) {
      Field added = fields.get(index).field;
      if (removedName != null) {
        throw new DecodingException(
            "field %s.%s of an untyped value is replaced by %s"
                .formatted(type.getSimpleName(), removedName, added.getName()));
      }
      values[index] = classFields.createInitialValue(added);
    }
    return values;
  }

  private @Nullable Object adaptValue(@Nullable Object value, NamedField target) {
    if (!DeclaredTypes.holdsExactly(target.type, value)) {
      throw new DecodingException(
          "field %s.%s of an untyped value is now a %s, which cannot hold the stored value"
              .formatted(type.getSimpleName(), target.field.getName(), target.type.getName()));
    }
    return DeclaredContainers.adaptValue(value, target.type);
  }

  /** Returns the first unread field with {@code name}, or else one with that alias, or else -1. */
  private int findField(String name, BitSet readIndexes) {
    int aliasIndex = -1;
    for (int index = readIndexes.nextClearBit(0);
        index < fields.size();
        index = readIndexes.nextClearBit(index + 1)) {
      NamedField candidate = fields.get(index);
      if (candidate.field.getName().equals(name)) {
        return index;
      }
      if (candidate.hint.name().equals(name) || candidate.hint.aliases().contains(name)) {
        aliasIndex = index;
      }
    }
    return aliasIndex;
  }
}

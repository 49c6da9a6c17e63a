package dev.ebb.api.codec;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The fields of a plain class, in order. */
final class PlainClassContent implements ObjectCodec.Content {
  private final Class<?> type;
  private final ClassFields classFields;
  private final List<Field> fields;
  private final List<Codec<Object>> codecs;
  private final boolean hasIdentity;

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
  @SuppressWarnings("NullAway") // The codec of each reference field accepts null.
  public void writeContent(Object value, int kind, Encoder encoder, String path) {
    for (int index = 0; index < fields.size(); index++) {
      codecs.get(index).encode(ClassFields.readField(fields.get(index), value), encoder);
    }
  }

  @Override
  public Object readContent(int kind, int objectIndex, Decoder decoder) {
    BitSet addedIndexes = ObjectHeaders.readAddedFields(kind, decoder);
    Object value = classFields.createInstance();
    ObjectTable.of(decoder).setObject(objectIndex, value);
    for (int index = 0; index < fields.size(); index++) {
      ClassFields.writeField(fields.get(index), value, codecs.get(index).decode(decoder));
    }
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
}

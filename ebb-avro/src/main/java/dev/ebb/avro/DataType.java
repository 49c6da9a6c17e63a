package dev.ebb.avro;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.IndexedRecord;
import org.apache.avro.io.DatumWriter;
import org.apache.avro.io.Encoder;
import org.apache.avro.specific.SpecificData;
import org.apache.avro.specific.SpecificRecord;
import org.apache.avro.util.ClassSecurityValidator;
import org.jspecify.annotations.Nullable;

/** A pipeline's own schema, and the objects that represent it. */
record DataType<T>(Schema schema, GenericData model) {
  static <T extends SpecificRecord> DataType<T> ofClass(Class<T> type) {
    SpecificData model = SpecificData.getForClass(type);
    Schema schema = model.getSchema(type);
    trustClasses(schema);
    return new DataType<>(schema, model);
  }

  static DataType<GenericRecord> ofSchema(Schema schema) {
    if (schema.getType() != Schema.Type.RECORD) {
      throw new IllegalArgumentException("the schema must be a record, but is " + schema.getType());
    }
    return new DataType<>(schema, GenericData.get());
  }

  SchemaResolver.Reader createReader(Schema writerSchema) {
    return new SchemaResolver(model).resolveSchemas(writerSchema, schema, "the value");
  }

  DatumWriter<T> createWriter() {
    return new GenericDatumWriter<>(schema, model) {
      @Override
      protected Iterable<Map.Entry<Object, Object>> getMapEntries(Object map) {
        return sortEntries(super.getMapEntries(map));
      }

      @Override
      protected void writeRecord(Schema type, Object record, Encoder output) throws IOException {
        checkRecord(type, (IndexedRecord) record);
        super.writeRecord(type, record, output);
      }

      @Override
      protected void writeEnum(Schema type, Object constant, Encoder output) throws IOException {
        output.writeEnum(getEnumIndex(type, constant));
      }

      @Override
      protected void writeString(Schema type, Object value, Encoder output) throws IOException {
        boolean hasClass = type.getProp(SpecificData.CLASS_PROP) != null;
        output.writeString(hasClass ? value.toString() : (CharSequence) value);
      }

      @Override
      protected int resolveUnion(Schema union, @Nullable Object value) {
        return StringClasses.resolveUnion(model, union, value);
      }
    };
  }

  /** Fields are read by position, so a record of another schema would be written as other data. */
  static void checkRecord(Schema schema, IndexedRecord record) {
    if (!record.getSchema().equals(schema)
        && !new SchemaTranslator()
            .translateSchema(record.getSchema())
            .equals(new SchemaTranslator().translateSchema(schema))) {
      throw new IllegalArgumentException(
          "the record has another schema than this " + schema.getFullName());
    }
  }

  /** A generated constant has a dollar sign after a symbol that is a reserved word. */
  static int getEnumIndex(Schema schema, Object constant) {
    return schema.getEnumOrdinal(constant.toString().replace("$", ""));
  }

  /** Gives equal maps equal bytes. */
  static <E extends Map.Entry<?, ?>> List<E> sortEntries(Iterable<E> entries) {
    var sorted = new ArrayList<E>();
    entries.forEach(sorted::add);
    sorted.sort(Comparator.comparing(entry -> entry.getKey().toString()));
    return sorted;
  }

  /** Avro instantiates only trusted classes. Those that a writer's schema names stay untrusted. */
  private static synchronized void trustClasses(Schema schema) {
    var names = new HashSet<String>();
    collectClassNames(schema, names);
    ClassSecurityValidator.setGlobal(
        ClassSecurityValidator.composite(
            ClassSecurityValidator.getGlobal(), type -> names.contains(type.getName())));
  }

  private static void collectClassNames(Schema schema, Set<String> names) {
    switch (schema.getType()) {
      case RECORD -> {
        if (names.add(SpecificData.getClassName(schema))) {
          schema.getFields().forEach(field -> collectClassNames(field.schema(), names));
        }
      }
      case ENUM, FIXED -> names.add(SpecificData.getClassName(schema));
      case ARRAY -> collectClassNames(schema.getElementType(), names);
      case MAP -> collectClassNames(schema.getValueType(), names);
      case UNION -> schema.getTypes().forEach(type -> collectClassNames(type, names));
      default -> {}
    }
  }
}

package dev.ebb.avro;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.ObjectHeaders;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import org.apache.avro.Conversion;
import org.apache.avro.Conversions;
import org.apache.avro.LogicalType;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericFixed;
import org.apache.avro.generic.IndexedRecord;
import org.jspecify.annotations.Nullable;

/** Writes Avro's objects as {@link SchemaTranslator} describes them. */
record ValueWriter(GenericData model, Encoder output) {
  /** Avro's own copy of a default would lack the classes that the schema gives its strings. */
  static Bytes encodeDefault(Schema.Field field) {
    var writer = new ValueWriter(GenericData.get(), new Encoder());
    writer.writeValue(field.schema(), writer.model.getDefaultValue(field));
    return writer.output.asBytes();
  }

  void writeValue(Schema schema, @Nullable Object value) {
    if (schema.isUnion()) {
      int index = StringClasses.resolveUnion(model, schema, value);
      output.writeVarLong(index);
      writeValue(schema.getTypes().get(index), value);
    } else if (schema.getType() != Schema.Type.NULL) {
      Object present =
          Objects.requireNonNull(value, () -> "a value of " + schema.getName() + " is null");
      writeRawValue(schema, convertToRawValue(schema, present));
    }
  }

  private Object convertToRawValue(Schema schema, Object value) {
    LogicalType logical = schema.getLogicalType();
    Conversion<?> conversion =
        logical == null ? null : model.getConversionByClass(value.getClass(), logical);
    return conversion == null
        ? value
        : Conversions.convertToRawType(value, schema, logical, conversion);
  }

  private void writeRawValue(Schema schema, Object value) {
    switch (schema.getType()) {
      case BOOLEAN -> Codecs.BOOLEAN.encode((Boolean) value, output);
      case INT -> output.writeSignedVarLong(((Number) value).intValue());
      case LONG -> output.writeSignedVarLong(((Number) value).longValue());
      case FLOAT -> output.writeInt(Float.floatToIntBits(((Number) value).floatValue()));
      case DOUBLE -> Codecs.DOUBLE.encode(((Number) value).doubleValue(), output);
      case STRING -> Codecs.STRING.encode(value.toString(), output);
      case BYTES -> writeBuffer((ByteBuffer) value);
      case FIXED ->
          output.writeBytes(new Bytes(((GenericFixed) value).bytes(), 0, schema.getFixedSize()));
      case ENUM -> output.writeVarLong(DataType.getEnumIndex(schema, value));
      case ARRAY -> {
        output.writeVarLong(((Collection<?>) value).size());
        ((Collection<?>) value).forEach(element -> writeValue(schema.getElementType(), element));
      }
      case MAP -> writeMap(schema.getValueType(), (Map<?, ?>) value);
      case RECORD -> writeRecord(schema, (IndexedRecord) value);
      case NULL, UNION -> throw new AssertionError(schema);
    }
  }

  private void writeBuffer(ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.remaining()];
    buffer.get(buffer.position(), bytes);
    output.writeBytes(Bytes.wrap(bytes));
  }

  private void writeMap(Schema valueSchema, Map<?, ?> map) {
    output.writeVarLong(map.size());
    for (Map.Entry<?, ?> entry : DataType.sortEntries(map.entrySet())) {
      Codecs.STRING.encode(entry.getKey().toString(), output);
      writeValue(valueSchema, entry.getValue());
    }
  }

  private void writeRecord(Schema schema, IndexedRecord record) {
    DataType.checkRecord(schema, record);
    ObjectHeaders.writeHeader(output);
    for (Schema.Field field : schema.getFields()) {
      writeValue(field.schema(), record.get(field.pos()));
    }
  }
}

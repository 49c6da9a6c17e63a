package dev.ebb.avro;

import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.ObjectHeaders;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.avro.Conversion;
import org.apache.avro.Conversions;
import org.apache.avro.LogicalType;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.IndexedRecord;
import org.apache.avro.util.Utf8;
import org.jspecify.annotations.Nullable;

/** Reads what {@link ValueWriter} has written, or what a deploy has converted that to. */
record ValueReader(GenericData model, Decoder input) {
  @Nullable Object readValue(Schema schema) {
    Object raw = readRawValue(schema);
    LogicalType logical = schema.getLogicalType();
    Conversion<?> conversion = logical == null ? null : model.getConversionFor(logical);
    return conversion == null
        ? raw
        : Conversions.convertToLogicalType(raw, schema, logical, conversion);
  }

  private @Nullable Object readRawValue(Schema schema) {
    return switch (schema.getType()) {
      case NULL -> null;
      case BOOLEAN -> Codecs.BOOLEAN.decode(input);
      case INT -> Codecs.INT.decode(input);
      case LONG -> Codecs.LONG.decode(input);
      case FLOAT -> Float.intBitsToFloat(input.readInt());
      case DOUBLE -> Codecs.DOUBLE.decode(input);
      case STRING -> readString(schema);
      case BYTES -> readBuffer(schema);
      // An added field is empty.
      case FIXED ->
          model.createFixed(
              null, Arrays.copyOf(input.readBytes().toByteArray(), schema.getFixedSize()), schema);
      case ENUM -> model.createEnum(schema.getEnumSymbols().get(readIndex()), schema);
      case UNION -> readValue(schema.getTypes().get(readIndex()));
      case ARRAY -> readList(schema.getElementType());
      case MAP -> readMap(schema);
      case RECORD -> readRecord(schema);
    };
  }

  private int readIndex() {
    return Math.toIntExact(input.readVarLong());
  }

  private Object readString(Schema schema) {
    Function<String, Object> parser = StringClasses.findParser(model, schema);
    return parser != null
        ? parser.apply(Codecs.STRING.decode(input))
        : new Utf8(input.readBytes().toByteArray());
  }

  /** An added field is empty, which is no valid decimal. */
  private ByteBuffer readBuffer(Schema schema) {
    byte[] bytes = input.readBytes().toByteArray();
    return ByteBuffer.wrap(
        bytes.length == 0 && schema.getLogicalType() != null ? new byte[1] : bytes);
  }

  private List<@Nullable Object> readList(Schema elementSchema) {
    var elements = new ArrayList<@Nullable Object>();
    for (int count = readIndex(); count > 0; count--) {
      elements.add(readValue(elementSchema));
    }
    return elements;
  }

  private Map<Object, @Nullable Object> readMap(Schema schema) {
    var map = new LinkedHashMap<Object, @Nullable Object>();
    for (int count = readIndex(); count > 0; count--) {
      map.put(readString(schema), readValue(schema.getValueType()));
    }
    return map;
  }

  private IndexedRecord readRecord(Schema schema) {
    BitSet addedIndexes = ObjectHeaders.readHeader(input);
    var record = (IndexedRecord) model.newRecord(null, schema);
    for (Schema.Field field : schema.getFields()) {
      if (addedIndexes.get(field.pos()) && field.hasDefaultValue()) {
        // The generic model applies no conversion, which could reject the placeholder.
        var _ = new ValueReader(GenericData.get(), input).readValue(field.schema());
        var defaultValue = new Decoder(ValueWriter.encodeDefault(field));
        record.put(field.pos(), new ValueReader(model, defaultValue).readValue(field.schema()));
      } else {
        record.put(field.pos(), readValue(field.schema()));
      }
    }
    return record;
  }
}

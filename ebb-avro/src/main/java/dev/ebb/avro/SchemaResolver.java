package dev.ebb.avro;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Decoder;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.apache.avro.AvroTypeException;
import org.apache.avro.Conversion;
import org.apache.avro.Conversions;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.SystemLimitException;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.IndexedRecord;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.util.Utf8;
import org.jspecify.annotations.Nullable;

/**
 * Builds the reader for one writer's schema. It converts a value exactly, or throws {@link
 * AvroTypeException}, but only if the value has the part that does not fit. Avro's own resolution
 * ignores logical types and the names of records, and rounds numbers.
 */
final class SchemaResolver {
  @FunctionalInterface
  interface Reader {
    @Nullable Object readValue(BinaryDecoder input) throws IOException;
  }

  @FunctionalInterface
  private interface FieldReader {
    void readField(BinaryDecoder input, IndexedRecord target) throws IOException;
  }

  private final GenericData model;

  /** By the pair of full names. A recursive record finds its own reader here. */
  private final Map<List<String>, AtomicReference<Reader>> recordReaders = new HashMap<>();

  SchemaResolver(GenericData model) {
    this.model = model;
  }

  /** Error messages name the value as {@code location}. */
  Reader resolveSchemas(Schema writer, Schema reader, String location) {
    if (!writer.isUnion()) {
      return resolveBranch(writer, List.of(), reader, location);
    }
    Reader[] branches =
        writer.getTypes().stream()
            .map(branch -> resolveBranch(branch, writer.getTypes(), reader, location))
            .toArray(Reader[]::new);
    return input -> branches[input.readIndex()].readValue(input);
  }

  private Reader resolveBranch(
      Schema writer, List<Schema> writerBranches, Schema reader, String location) {
    Schema target = TypeMatcher.findTarget(writer, writerBranches, reader).orElse(null);
    if (target == null) {
      return createFailure(
          "%s is written as %s, but read as %s"
              .formatted(
                  location, TypeMatcher.describeType(writer), TypeMatcher.describeType(reader)));
    }
    Reader raw = resolveEncoding(writer, target, location);
    LogicalType logical = target.getLogicalType();
    Conversion<?> conversion = logical == null ? null : model.getConversionFor(logical);
    return conversion == null
        ? raw
        : input ->
            Conversions.convertToLogicalType(raw.readValue(input), target, logical, conversion);
  }

  @SuppressWarnings("ByteBufferBackingArray") // Avro allocates each buffer at its exact size.
  private Reader resolveEncoding(Schema writer, Schema reader, String location) {
    Schema.Type written = writer.getType();
    return switch (reader.getType()) {
      case NULL -> _ -> null;
      case BOOLEAN -> BinaryDecoder::readBoolean;
      case INT -> BinaryDecoder::readInt;
      case LONG -> BinaryDecoder::readLong; // An int has the same encoding.
      case FLOAT ->
          written == Schema.Type.FLOAT
              ? BinaryDecoder::readFloat
              : input -> convertInteger(input.readLong(), number -> (float) number, location);
      case DOUBLE ->
          switch (written) {
            case DOUBLE -> BinaryDecoder::readDouble;
            case FLOAT -> input -> (double) input.readFloat();
            default -> input -> convertInteger(input.readLong(), Long::doubleValue, location);
          };
      case STRING -> createStringReader(reader, location);
      case BYTES ->
          input -> {
            ByteBuffer buffer = input.readBytes(null);
            checkPrecision(buffer.array(), writer, reader, location);
            return buffer;
          };
      case FIXED ->
          input -> {
            byte[] bytes = new byte[reader.getFixedSize()];
            input.readFixed(bytes);
            checkPrecision(bytes, writer, reader, location);
            return model.createFixed(null, bytes, reader);
          };
      case ENUM -> resolveEnums(writer, reader, location);
      case ARRAY -> resolveArrays(writer, reader, location);
      case MAP -> resolveMaps(writer, reader, location);
      case RECORD -> resolveRecords(writer, reader);
      case UNION -> throw new AssertionError(reader);
    };
  }

  private Reader createStringReader(Schema reader, String location) {
    Function<String, Object> parser = StringClasses.findParser(model, reader);
    return input -> {
      Utf8 bytes = input.readString(null);
      if (!isUtf8(bytes)) {
        throw new AvroTypeException(location + " is not UTF-8");
      }
      return parser == null ? bytes : parser.apply(bytes.toString());
    };
  }

  private Reader resolveEnums(Schema writer, Schema reader, String location) {
    var constants = new ArrayList<Reader>();
    for (String symbol : writer.getEnumSymbols()) {
      String target = reader.hasEnumSymbol(symbol) ? symbol : reader.getEnumDefault();
      Object constant = target == null ? null : model.createEnum(target, reader);
      constants.add(
          constant == null
              ? createFailure(location + " has the unknown symbol " + symbol)
              : _ -> constant);
    }
    return input -> constants.get(input.readEnum()).readValue(input);
  }

  private Reader resolveArrays(Schema writer, Schema reader, String location) {
    Reader element = resolveSchemas(writer.getElementType(), reader.getElementType(), location);
    boolean hasEmptyElements = GenericDatumReader.isZeroByteSchema(writer.getElementType());
    return input -> {
      var elements = new GenericData.Array<@Nullable Object>(0, reader);
      for (long count = input.readArrayStart(); count > 0; count = input.arrayNext()) {
        if (hasEmptyElements) {
          SystemLimitException.checkMaxCollectionAllocation(count);
        }
        for (; count > 0; count--) {
          elements.add(element.readValue(input));
        }
      }
      return elements;
    };
  }

  private Reader resolveMaps(Schema writer, Schema reader, String location) {
    Reader key = createStringReader(reader, "a key of " + location);
    Reader value = resolveSchemas(writer.getValueType(), reader.getValueType(), location);
    return input -> {
      var map = new HashMap<@Nullable Object, @Nullable Object>();
      for (long count = input.readMapStart(); count > 0; count = input.mapNext()) {
        for (; count > 0; count--) {
          map.put(key.readValue(input), value.readValue(input));
        }
      }
      return map;
    };
  }

  private Reader resolveRecords(Schema writer, Schema reader) {
    var created = new AtomicReference<Reader>();
    AtomicReference<Reader> known =
        recordReaders.putIfAbsent(List.of(writer.getFullName(), reader.getFullName()), created);
    if (known != null) {
      return input -> Objects.requireNonNull(known.get()).readValue(input);
    }
    Reader fields = resolveFields(writer, reader);
    created.set(fields);
    return fields;
  }

  private Reader resolveFields(Schema writer, Schema reader) {
    int[] indexes = TypeMatcher.matchFields(writer, reader);
    var steps = new ArrayList<FieldReader>();
    for (Schema.Field field : writer.getFields()) {
      int index = indexes[field.pos()];
      if (index < 0) {
        steps.add((input, _) -> GenericDatumReader.skip(field.schema(), input));
      } else {
        Schema.Field target = reader.getFields().get(index);
        Reader value =
            resolveSchemas(field.schema(), target.schema(), describeField(reader, target));
        steps.add((input, record) -> record.put(index, value.readValue(input)));
      }
    }
    for (Schema.Field field : reader.getFields()) {
      if (Arrays.stream(indexes).anyMatch(index -> index == field.pos())) {
        continue;
      }
      if (!field.hasDefaultValue()) {
        return createFailure("missing required " + describeField(reader, field));
      }
      Bytes value = ValueWriter.encodeDefault(field);
      steps.add(
          (_, record) ->
              record.put(
                  field.pos(),
                  new ValueReader(model, new Decoder(value)).readValue(field.schema())));
    }
    GenericData.InstanceSupplier factory = model.getNewRecordSupplier(reader);
    return input -> {
      var record = (IndexedRecord) factory.newInstance(null, reader);
      for (FieldReader step : steps) {
        step.readField(input, record);
      }
      return record;
    };
  }

  private static boolean isUtf8(Utf8 text) {
    byte[] bytes = text.getBytes();
    for (int index = 0; index < text.getByteLength(); index++) {
      if (bytes[index] < 0) {
        return new Utf8(text.toString()).equals(text);
      }
    }
    return true;
  }

  private static Number convertInteger(long value, Function<Long, Number> cast, String location) {
    Number converted = cast.apply(value);
    // The cast back would hide the rounding of the greatest long to 2^63.
    if (converted.longValue() != value || value == Long.MAX_VALUE) {
      throw new AvroTypeException(
          "%s is %d, which would be rounded to %s".formatted(location, value, converted));
    }
    return converted;
  }

  private static void checkPrecision(byte[] value, Schema writer, Schema reader, String location) {
    if (reader.getLogicalType() instanceof LogicalTypes.Decimal expected
        && writer.getLogicalType() instanceof LogicalTypes.Decimal written
        && written.getPrecision() > expected.getPrecision()
        && new BigDecimal(new BigInteger(value)).precision() > expected.getPrecision()) {
      throw new AvroTypeException(
          "%s has more than %d digits".formatted(location, expected.getPrecision()));
    }
  }

  private static String describeField(Schema record, Schema.Field field) {
    return "field " + record.getName() + "." + field.name();
  }

  private static Reader createFailure(String reason) {
    return _ -> {
      throw new AvroTypeException(reason);
    };
  }
}

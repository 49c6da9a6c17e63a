package dev.ebb.runtime.schema;

import dev.ebb.api.codec.BuiltInType;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.codec.Schema.Annotated;
import dev.ebb.api.codec.Schema.BuiltIn;
import dev.ebb.api.codec.Schema.Document;
import dev.ebb.api.codec.Schema.Dynamic;
import dev.ebb.api.codec.Schema.ListOf;
import dev.ebb.api.codec.Schema.MapOf;
import dev.ebb.api.codec.Schema.Member;
import dev.ebb.api.codec.Schema.NullableOf;
import dev.ebb.api.codec.Schema.ObjectOf;
import dev.ebb.api.codec.Schema.Opaque;
import dev.ebb.api.codec.Schema.RecordOf;
import dev.ebb.api.codec.Schema.Reference;
import dev.ebb.api.codec.Schema.Scalar;
import dev.ebb.api.codec.Schema.UnionOf;
import dev.ebb.api.compat.DocumentOutline;
import dev.ebb.api.compat.LegacyForm;
import dev.ebb.runtime.schema.compat.JsonProbes;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes synthetic values of a schema. Layouts store results that derive from them, so a schema
 * and an index must give the same value in every release.
 */
public final class SampleEncoder {
  /** Fits every numeric type, and passes most range checks of a record's constructor. */
  private static final int MAX_NUMBER = 90;

  /** After this many references to other types, a nullable one is null. */
  private static final int MAX_REFERENCE_COUNT = 16;

  private final ResolvedSchema root;
  private int referenceCount;
  private final Encoder output = new Encoder();
  private final Random random;

  /** Every other sample has only digits in its strings, for code that parses them. */
  private final boolean hasNumericStrings;

  private final @Nullable ProbeValues probeValues;

  private SampleEncoder(Schema schema, int sampleIndex, @Nullable ProbeValues probeValues) {
    root = new ResolvedSchema(schema);
    this.probeValues = probeValues;
    // Consecutive seeds give nearly equal first values.
    random = new Random(sampleIndex * 0x9E3779B97F4A7C15L);
    hasNumericStrings = sampleIndex % 2 == 1;
  }

  /** Returns nothing if the value would contain a recursive type, or bytes of unknown structure. */
  public static Optional<Bytes> encodeSample(Schema schema, int sampleIndex) {
    return encodeSample(schema, sampleIndex, null);
  }

  /** Draws the fields from {@code probeValues}, if present. Such a sample must not be stored. */
  public static Optional<Bytes> encodeSample(
      Schema schema, int sampleIndex, @Nullable ProbeValues probeValues) {
    var encoder = new SampleEncoder(schema, sampleIndex, probeValues);
    return encoder.tryWriteValue(schema, "value")
        ? Optional.of(encoder.output.asBytes())
        : Optional.empty();
  }

  private boolean tryWriteValue(Schema schema, String fieldName) {
    return switch (schema) {
      case Scalar scalar when probeValues != null -> {
        probeValues.writeScalar(scalar, random, output);
        yield true;
      }
      case ObjectOf(_, Schema content) -> {
        output.writeSignedVarLong(ObjectOf.DECLARED_KIND);
        yield tryWriteValue(content, fieldName);
      }
      case BuiltIn builtIn -> {
        BuiltInType type = BuiltInType.of(builtIn);
        int seed = probeValues == null ? createNumber() : (int) probeValues.drawInteger(random);
        type.codec().encode(type.sampleFactory().apply(seed), output);
        yield true;
      }
      case Dynamic dynamic -> {
        output.writeVarLong(dynamic.getVariants().listChildren().indexOf(Scalar.STRING));
        yield tryWriteValue(Scalar.STRING, fieldName);
      }
      case Annotated annotated -> tryWriteValue(annotated.value(), fieldName);
      case NullableOf(Reference reference) -> {
        boolean isPresent = referenceCount++ < MAX_REFERENCE_COUNT;
        output.writeByte(isPresent ? 1 : 0);
        yield !isPresent || tryWriteValue(root.resolvePart(reference), fieldName);
      }
      case Document(DocumentOutline outline) when LegacyForm.isActive() && probeValues != null -> {
        output.writeBytes(
            Bytes.encodeUtf8(new JsonProbes(probeValues).createJson(outline, random)));
        yield true;
      }
      case NullableOf _, ListOf _, MapOf _ when probeValues != null && random.nextInt(4) == 0 -> {
        output.writeByte(0);
        yield true;
      }
      case ListOf(Schema element) when probeValues != null && random.nextBoolean() -> {
        output.writeByte(2);
        yield IntStream.range(0, 2).allMatch(_ -> tryWriteValue(element, fieldName));
      }
      case Scalar scalar -> {
        writeScalar(scalar, fieldName);
        yield true;
      }
      case RecordOf(_, List<Member> fields) ->
          fields.stream().allMatch(field -> tryWriteValue(field.schema(), field.name()));
      case UnionOf(_, List<Member> variants) when !variants.isEmpty() -> {
        int tag = random.nextInt(variants.size());
        output.writeVarLong(tag);
        yield tryWriteValue(variants.get(tag).schema(), fieldName);
      }
      case NullableOf(Schema value) -> tryWriteSingleton(value, fieldName);
      case ListOf(Schema element) -> tryWriteSingleton(element, fieldName);
      case MapOf(Schema key, Schema value) ->
          tryWriteSingleton(key, fieldName) && tryWriteValue(value, fieldName);
      case Document(Map<String, String> fieldTypes) when !fieldTypes.isEmpty() -> {
        output.writeBytes(Bytes.encodeUtf8(createJson(fieldTypes)));
        yield true;
      }
      case UnionOf _, Document _, Reference _, Opaque _ -> false;
    };
  }

  /** A presence flag and an element count of 1 have the same encoding. */
  private boolean tryWriteSingleton(Schema element, String fieldName) {
    output.writeByte(1);
    return tryWriteValue(element, fieldName);
  }

  private void writeScalar(Scalar scalar, String fieldName) {
    switch (scalar) {
      case BOOLEAN -> output.writeByte(random.nextInt(2));
      case BYTE, CHAR -> output.writeByte(createNumber());
      case SHORT, INT, LONG -> output.writeSignedVarLong(createNumber());
      case FIXED_LONG -> output.writeLong(createNumber());
      case FLOAT -> output.writeInt(Float.floatToIntBits((float) createNumber()));
      case DOUBLE -> output.writeLong(Double.doubleToLongBits(createNumber()));
      case STRING, BYTES -> output.writeBytes(Bytes.encodeUtf8(createString(fieldName)));
    }
  }

  private String createJson(Map<String, String> fieldTypes) {
    var json = new StringJoiner(",", "{", "}");
    for (var field : new TreeMap<>(fieldTypes).entrySet()) {
      String value =
          switch (field.getValue()) {
            case "String" -> '"' + createString(field.getKey()) + '"';
            case "short", "Short", "int", "Integer", "long", "Long", "double", "Double" ->
                Integer.toString(createNumber());
            default -> "null";
          };
      json.add('"' + field.getKey() + "\":" + value);
    }
    return json.toString();
  }

  private String createString(String fieldName) {
    return (hasNumericStrings ? "" : fieldName + "-") + createNumber();
  }

  private int createNumber() {
    return 1 + random.nextInt(MAX_NUMBER);
  }
}

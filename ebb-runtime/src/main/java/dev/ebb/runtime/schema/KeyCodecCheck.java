package dev.ebb.runtime.schema;

import dev.ebb.api.codec.BuiltInType;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.KeyEncoding;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.codec.Schema.BuiltIn;
import dev.ebb.api.codec.Schema.Canonical;
import dev.ebb.api.codec.Schema.Document;
import dev.ebb.api.codec.Schema.ListOf;
import dev.ebb.api.codec.Schema.MapOf;
import dev.ebb.api.codec.Schema.Member;
import dev.ebb.api.codec.Schema.NullableOf;
import dev.ebb.api.codec.Schema.ObjectOf;
import dev.ebb.api.codec.Schema.Opaque;
import dev.ebb.api.codec.Schema.RecordOf;
import dev.ebb.api.codec.Schema.Scalar;
import dev.ebb.api.codec.Schema.UnionOf;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Checks that equal keys get equal bytes. Otherwise, their state would be split. */
public final class KeyCodecCheck {
  private static final int SAMPLE_COUNT = 8;

  /** A value that differs from a sample only at {@code path}. */
  private record Variation(String path, Datum datum) {
    Variation wrapDatum(UnaryOperator<Datum> wrapper) {
      return new Variation(path, wrapper.apply(datum));
    }
  }

  private final Codec<Object> codec;
  private final ResolvedSchema root;

  private KeyCodecCheck(Codec<Object> codec) {
    this.codec = codec;
    root = new ResolvedSchema(codec.getSchema());
  }

  /** Describes why {@code codec} is no codec for keys, if it is not. */
  @SuppressWarnings("unchecked") // The codec gets only the values that it has decoded.
  public static Optional<String> findProblem(Codec<?> codec) {
    if (hasUndeclaredBytes(codec.getSchema())) {
      return Optional.of(
          "it has a Format.of or a custom codec, which may give equal keys different bytes, as"
              + " Protobuf does for a map; if it cannot, wrap it in Codecs.declareCanonical");
    }
    if (codec
        .getSchema()
        .streamParts()
        .anyMatch(
            part ->
                part instanceof ObjectOf object && object.containerName().equals("Collection"))) {
      return Optional.of("it has a Collection, which defines no equality; declare a List or a Set");
    }
    var check = new KeyCodecCheck((Codec<Object>) codec);
    return IntStream.range(0, SAMPLE_COUNT)
        .mapToObj(index -> SampleEncoder.encodeSample(codec.getSchema(), index))
        .flatMap(Optional::stream)
        .flatMap(check::streamIgnoredPaths)
        .findFirst()
        .map(
            path ->
                "equal keys can differ in %s; make that field transient and @Discardable, or normalize it in a record's constructor"
                    .formatted(path));
  }

  private static boolean hasUndeclaredBytes(Schema schema) {
    return schema instanceof Opaque
        || schema instanceof Document
        || (!(schema instanceof Canonical)
            && schema.listChildren().stream().anyMatch(KeyCodecCheck::hasUndeclaredBytes));
  }

  private Stream<String> streamIgnoredPaths(Bytes sample) {
    Schema schema = root.getSchema();
    String typeName =
        Schemas.describeType(schema instanceof NullableOf(Schema value) ? value : schema);
    return streamVariations(schema, DatumReader.readDatum(root, new Decoder(sample)), typeName)
        .filter(variation -> isSplitKey(sample, DatumWriter.encodeDatum(root, variation.datum)))
        .map(Variation::path);
  }

  private boolean isSplitKey(Bytes sample, Bytes variation) {
    try {
      Object left = codec.decode(new Decoder(sample));
      Object right = codec.decode(new Decoder(variation));
      return !encodeKey(left).equals(encodeKey(right)) && left.equals(right);
    } catch (RuntimeException | AssertionError _) {
      return false; // A correct class may reject a synthetic value.
    }
  }

  private Bytes encodeKey(Object key) {
    var encoder = new Encoder();
    KeyEncoding.encodeKey(codec, key, encoder);
    return encoder.asBytes();
  }

  private Stream<Variation> streamVariations(Schema schema, Datum datum, String path) {
    if (schema instanceof Canonical) {
      return Stream.empty();
    }
    return switch (root.resolvePart(schema)) {
      case RecordOf(_, List<Member> fields) ->
          IntStream.range(0, fields.size())
              .boxed()
              .flatMap(
                  index -> {
                    String fieldPath = path + "." + fields.get(index).name();
                    return Stream.concat(
                        varyPart(fields.get(index).schema(), datum, index, fieldPath),
                        swapFields(fields, datum, index, fieldPath));
                  });
      case NullableOf(Schema value) when !datum.getParts().isEmpty() ->
          varyPart(value, datum, 0, path);
      case ListOf(Schema element) when !datum.getParts().isEmpty() ->
          varyPart(element, datum, 0, path);
      case MapOf(Schema key, Schema value) -> {
        var entry = new RecordOf("", List.of(new Member("key", key), new Member("value", value)));
        yield Stream.concat(
            Stream.of(new Variation(path, Datum.Sequence.EMPTY)), varyPart(entry, datum, 0, path));
      }
      case ObjectOf(_, Schema content) when datum instanceof Datum.Instance instance ->
          streamVariations(content, instance.content, path)
              .map(each -> each.wrapDatum(part -> new Datum.Instance(instance.kind, part)));
      case UnionOf(_, List<Member> variants) -> varyVariant(variants, (Datum.Variant) datum, path);
      case BuiltIn type ->
          Stream.concat(
                  Stream.of(BuiltInType.of(type).sampleFactory().apply(0)),
                  streamEquivalents(((Datum.Leaf) datum).value()))
              .map(value -> new Variation(path, new Datum.Leaf(value)));
      case Scalar _ -> {
        Object value = ((Datum.Leaf) datum).value();
        yield Stream.concat(Stream.of(varyScalar(value)), streamEquivalents(value))
            .map(each -> new Variation(path, new Datum.Leaf(each)));
      }
      default -> Stream.empty();
    };
  }

  private Stream<Variation> varyPart(Schema schema, Datum sequence, int index, String path) {
    UnaryOperator<Datum> replacer =
        part -> {
          var parts = new ArrayList<>(sequence.getParts());
          parts.set(index, part);
          return new Datum.Sequence(parts);
        };
    return streamVariations(schema, sequence.getParts().get(index), path)
        .map(each -> each.wrapDatum(replacer));
  }

  private Stream<Variation> varyVariant(List<Member> variants, Datum.Variant variant, String path) {
    int nextTag = (variant.tag() + 1) % variants.size();
    return Stream.concat(
        Schemas.findDefault(variants.get(nextTag).schema())
            .map(value -> new Variation(path, new Datum.Variant(nextTag, value)))
            .stream(),
        streamVariations(variants.get(variant.tag()).schema(), variant.value(), path)
            .map(each -> each.wrapDatum(value -> new Datum.Variant(variant.tag(), value))));
  }

  /** An unordered pair equals the pair with its fields swapped. */
  private static Stream<Variation> swapFields(
      List<Member> fields, Datum record, int index, String path) {
    return IntStream.range(index + 1, fields.size())
        .filter(other -> fields.get(other).schema().equals(fields.get(index).schema()))
        .limit(1)
        .mapToObj(
            other -> {
              var parts = new ArrayList<>(record.getParts());
              Collections.swap(parts, index, other);
              return new Variation(path, new Datum.Sequence(parts));
            });
  }

  /** Returns the other forms of {@code value} that a class's {@code equals} may take for it. */
  private static Stream<?> streamEquivalents(Object value) {
    return switch (value) {
      case Bytes bytes -> {
        String text = bytes.decodeUtf8();
        yield Stream.of(
                text.toUpperCase(Locale.ROOT),
                text + " ",
                " " + text,
                text + "/",
                "0" + text,
                text.replace("-", ""),
                text.replaceFirst("[a-z]", "$0\u0301"))
            .map(Bytes::encodeUtf8);
      }
      case BigDecimal number -> Stream.of(number.setScale(number.scale() + 1));
      case Double number -> Stream.of(Math.nextUp(number));
      case Float number -> Stream.of(Math.nextUp(number));
      case Instant time -> Stream.of(time.plusNanos(1));
      case LocalDateTime time -> Stream.of(time.plusNanos(1));
      case OffsetDateTime time ->
          Stream.of(time.plusNanos(1), time.withOffsetSameInstant(ZoneOffset.MIN));
      case ZonedDateTime time ->
          Stream.of(time.plusNanos(1), time.withZoneSameInstant(ZoneOffset.MIN));
      default -> Stream.empty();
    };
  }

  private static Object varyScalar(Object value) {
    return switch (value) {
      case Boolean flag -> !flag;
      case Long number -> number + 1;
      case Float number -> number + 1;
      case Double number -> number + 1;
      default -> Bytes.encodeUtf8(((Bytes) value).decodeUtf8() + "1");
    };
  }
}

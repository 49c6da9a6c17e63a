package dev.ebb.admin.topics;

import dev.ebb.admin.http.Json;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.codec.Schema.Annotated;
import dev.ebb.api.codec.Schema.BuiltIn;
import dev.ebb.api.codec.Schema.Document;
import dev.ebb.api.codec.Schema.Dynamic;
import dev.ebb.api.codec.Schema.Hidden;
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
import dev.ebb.runtime.schema.Datum;
import dev.ebb.runtime.schema.DatumReader;
import dev.ebb.runtime.schema.LogicalTypes;
import dev.ebb.runtime.schema.ResolvedSchema;
import java.sql.Timestamp;
import java.time.Instant;
import java.util.Arrays;
import java.util.Calendar;
import java.util.Collections;
import java.util.Date;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TimeZone;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Turns an encoded record into maps, lists and scalars, without the pipeline's classes. */
record JsonRenderer(ResolvedSchema root, Set<Datum.Instance> renderedInstances) {
  /** Starts the name with which a JSON format stores the class of an untyped value or key. */
  private static final String CLASS_TAG_PREFIX = "\0class:";

  /** Returns {@code bytes} as JSON if they are that, or else as text, or else as an array. */
  static Object renderBytes(Bytes bytes) {
    String text = bytes.decodeUtf8();
    if (!Bytes.encodeUtf8(text).equals(bytes)) {
      return bytes.toByteArray();
    }
    try {
      JsonNode value =
          Json.MAPPER
              .reader()
              .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
              .readTree(text);
      return value.isContainer() ? value : text;
    } catch (JacksonException _) {
      return text;
    }
  }

  /** Omits hidden fields. An object that has been shown before becomes a placeholder. */
  static @Nullable Object renderRecord(Schema schema, Bytes record) {
    var root = new ResolvedSchema(schema);
    return new JsonRenderer(root, new HashSet<>())
        .renderValue(schema, DatumReader.readDatum(root, new Decoder(record)));
  }

  private @Nullable Object renderValue(Schema schema, Datum datum) {
    return switch (schema) {
      case Hidden _ -> null;
      case Annotated _, Reference _ -> renderValue(root.resolvePart(schema), datum);
      case RecordOf record ->
          renderAvroLeaf(record, datum)
              .orElseGet(() -> renderFields(record.fields(), datum.getParts()));
      case UnionOf union -> renderVariant(union, (Datum.Variant) datum);
      case NullableOf(Schema value) ->
          datum.getParts().isEmpty() ? null : renderValue(value, datum.getParts().getFirst());
      case ListOf(Schema element) ->
          datum.getParts().stream().map(part -> renderValue(element, part)).toList();
      case MapOf map -> renderEntries(map, datum);
      case ObjectOf object -> renderInstance(object, (Datum.Instance) datum);
      case Dynamic dynamic -> renderDynamic(dynamic.getVariants(), (Datum.Variant) datum);
      case Scalar _, BuiltIn _, Document _, Opaque _ ->
          renderLeaf(schema, ((Datum.Leaf) datum).value());
    };
  }

  /** Omits the exact times that a JSON format may have appended between two NUL bytes. */
  private static Object renderDocument(Bytes stored) {
    Object whole = renderBytes(stored);
    return whole instanceof String text
            && text.endsWith("}\0")
            && renderBytes(Bytes.encodeUtf8(text.substring(0, text.indexOf('\0'))))
                instanceof JsonNode json
        ? json
        : whole;
  }

  /** A value's tag is the only name of a wrapping object. A key follows its tag after a space. */
  private static JsonNode removeClassTags(JsonNode node) {
    if (node.isArray()) {
      return Json.MAPPER
          .createArrayNode()
          .addAll(node.valueStream().map(JsonRenderer::removeClassTags).toList());
    }
    if (!node.isObject()) {
      return node;
    }
    ObjectNode copy = Json.MAPPER.createObjectNode();
    for (Map.Entry<String, JsonNode> property : node.properties()) {
      String name = property.getKey();
      JsonNode value = removeClassTags(property.getValue());
      boolean hasTag = name.startsWith(CLASS_TAG_PREFIX);
      if (hasTag && node.size() == 1 && !name.contains(" ")) {
        return value;
      }
      copy.set(hasTag ? name.substring(name.indexOf(' ') + 1) : name, value);
    }
    return copy;
  }

  @SuppressWarnings("JavaUtilDate") // Pipelines choose these types.
  private static Object renderLeaf(Schema schema, Object value) {
    return switch (value) {
      case Bytes text when schema == Scalar.STRING ->
          Codecs.STRING.fromByteArray(Codecs.BYTES.toByteArray(text));
      case Bytes stored when schema instanceof Document -> {
        Object document = renderDocument(stored);
        yield document instanceof JsonNode json ? removeClassTags(json) : document;
      }
      case Bytes bytes -> renderBytes(bytes);
      case Long code when schema == Scalar.CHAR -> (char) code.intValue();
      case Number _, Boolean _ -> value;
      case Timestamp time -> time.toInstant().toString();
      case Date date -> Instant.ofEpochMilli(date.getTime()).toString();
      case Calendar calendar ->
          calendar.toInstant().atZone(calendar.getTimeZone().toZoneId()).toString();
      case TimeZone zone -> zone.getID();
      default -> value.toString();
    };
  }

  /** An Avro codec describes a logical type, and a fixed one, as a record with one field. */
  private static Optional<Object> renderAvroLeaf(RecordOf schema, Datum datum) {
    if (isFixed(schema)) {
      return Optional.of(renderBytes((Bytes) ((Datum.Leaf) datum.getParts().getFirst()).value()));
    }
    if (schema.fields().size() != 1
        || !schema.fields().getFirst().name().equals(schema.typeName())) {
      return Optional.empty();
    }
    Schema content = schema.fields().getFirst().schema();
    Datum part = datum.getParts().getFirst();
    if (!((isFixed(content) ? part.getParts().getFirst() : part)
        instanceof Datum.Leaf(Object raw))) {
      return Optional.empty();
    }
    return LogicalTypes.renderValue(
        schema.typeName(),
        raw instanceof Bytes bytes
            ? content == Scalar.STRING ? bytes.decodeUtf8() : bytes.toByteArray()
            : raw);
  }

  private static boolean isFixed(Schema schema) {
    return schema instanceof RecordOf(_, List<Member> fields)
        && fields.size() == 1
        && fields.getFirst().schema() == Scalar.BYTES
        && fields.getFirst().name().matches("fixed-\\d+");
  }

  private Object renderFields(List<Member> fields, List<Datum> values) {
    var rendered = new LinkedHashMap<String, @Nullable Object>();
    for (int index = 0; index < fields.size(); index++) {
      Member field = fields.get(index);
      if (!isHidden(field.schema())) {
        rendered.put(field.name(), renderValue(field.schema(), values.get(index)));
      }
    }
    return rendered;
  }

  private static boolean isHidden(Schema schema) {
    return schema instanceof Hidden
        || (schema instanceof Annotated annotated && isHidden(annotated.value()));
  }

  /** Of the branches of an Avro union, which has no name, only records need their type shown. */
  private @Nullable Object renderVariant(UnionOf union, Datum.Variant datum) {
    Member variant = union.variants().get(datum.tag());
    Object value = renderValue(variant.schema(), datum.value());
    if (union.typeName().isEmpty() && !(root.resolvePart(variant.schema()) instanceof ObjectOf)) {
      return variant.name().equals("null") ? null : value;
    }
    return Map.of().equals(value)
        ? variant.name()
        : Collections.singletonMap(variant.name(), value);
  }

  /** Omits the class, which is the first field of a variant that has fields. */
  private @Nullable Object renderDynamic(UnionOf variants, Datum.Variant datum) {
    Schema schema = variants.variants().get(datum.tag()).schema();
    if (schema instanceof RecordOf(_, List<Member> fields)) {
      return fields.isEmpty()
          ? null
          : renderValue(fields.getLast().schema(), datum.value().getParts().getLast());
    }
    return renderValue(schema, datum.value());
  }

  private @Nullable Object renderInstance(ObjectOf schema, Datum.Instance instance) {
    if (!renderedInstances.add(instance)) {
      return "(shown above)";
    }
    Schema content = instance.getContentSchema(schema);
    if (!(content instanceof MapOf map)) {
      return renderValue(content, instance.getContent());
    }
    List<List<@Nullable Object>> entries = renderEntries(map, instance.getContent());
    var valuesByKey = new LinkedHashMap<String, @Nullable Object>();
    entries.forEach(entry -> valuesByKey.put(String.valueOf(entry.getFirst()), entry.getLast()));
    return valuesByKey.size() == entries.size() ? valuesByKey : entries;
  }

  private List<List<@Nullable Object>> renderEntries(MapOf map, Datum datum) {
    return datum.getParts().stream()
        .map(Datum::getParts)
        .map(
            entry ->
                Arrays.<@Nullable Object>asList(
                    renderValue(map.key(), entry.getFirst()),
                    renderValue(map.value(), entry.getLast())))
        .toList();
  }
}

package dev.ebb.cli.deadletter;

import dev.ebb.admin.http.Json;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Schema;
import dev.ebb.runtime.schema.Schemas;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Turns an encoded record into maps, lists and scalars, without the pipeline's classes. */
record JsonRenderer(Schema root, Decoder input) {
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

  @Nullable Object readValue(Schema schema) {
    return switch (schema) {
      case Schema.Scalar scalar -> readScalar(scalar);
      case Schema.RecordOf record -> {
        var fields = new LinkedHashMap<String, @Nullable Object>();
        record.fields().forEach(field -> fields.put(field.name(), readValue(field.schema())));
        yield fields;
      }
      case Schema.UnionOf union -> readVariant(union.variants().get((int) input.readVarLong()));
      case Schema.NullableOf(Schema value) -> input.readByte() == 0 ? null : readValue(value);
      case Schema.ListOf(Schema element) -> readElements(() -> readPaddedValue(element));
      case Schema.MapOf(Schema key, Schema value) ->
          readElements(() -> Arrays.asList(readValue(key), readValue(value)));
      case Schema.Reference _ -> readValue(Schemas.resolveReference(schema, root));
      case Schema.Document _ -> {
        Object document = renderDocument(input.readBytes());
        yield document instanceof JsonNode json ? removeClassTags(json) : document;
      }
      case Schema.Opaque _ -> throw new DecodingException("only its own codec can read the value");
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

  private Object readScalar(Schema.Scalar scalar) {
    return switch (scalar) {
      case BOOLEAN -> input.readByte() != 0;
      case BYTE -> input.readByte();
      case CHAR -> (char) input.readVarLong();
      case SHORT, INT, LONG -> input.readSignedVarLong();
      case FIXED_LONG -> input.readLong();
      case FLOAT -> Float.intBitsToFloat(input.readInt());
      case DOUBLE -> Double.longBitsToDouble(input.readLong());
      case STRING -> Codecs.STRING.decode(input);
      case BYTES -> renderBytes(input.readBytes());
    };
  }

  private Object readVariant(Schema.Member variant) {
    Object value = readValue(variant.schema());
    return Map.of().equals(value)
        ? variant.name()
        : Collections.singletonMap(variant.name(), value);
  }

  private List<@Nullable Object> readElements(Supplier<@Nullable Object> reader) {
    var elements = new ArrayList<@Nullable Object>();
    for (long remaining = input.readVarLong(); remaining > 0; remaining--) {
      elements.add(reader.get());
    }
    return elements;
  }

  /** A list's element with an empty encoding has a padding byte. */
  private @Nullable Object readPaddedValue(Schema schema) {
    int previousRemaining = input.getRemaining();
    Object value = readValue(schema);
    if (input.getRemaining() == previousRemaining) {
      input.readByte();
    }
    return value;
  }
}

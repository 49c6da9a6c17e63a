package dev.ebb.json.compat;

import dev.ebb.api.codec.Bytes;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonPointer;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.SerializationFeature;

/**
 * Adds the prefixes that JSON without {@link NestedUnwrapping} lacks. It writes the value in both
 * ways, and so learns each name's counterpart.
 */
final class UnwrappedNames {
  private final Class<?> type;
  private final ObjectMapper plainMapper;
  private final ObjectWriter prefixingWriter;
  private volatile boolean hasNestedUnwrapping;

  UnwrappedNames(Class<?> type, ObjectMapper plainMapper) {
    this.type = type;
    this.plainMapper = plainMapper;
    prefixingWriter =
        plainMapper
            .rebuild()
            .addModule(NestedUnwrapping.createModule(() -> hasNestedUnwrapping = true))
            .build()
            .writer(SerializationFeature.EAGER_SERIALIZER_FETCH)
            .forType(type);
  }

  Bytes addPrefixes(Bytes json) {
    if (!hasNestedUnwrapping) {
      return json;
    }
    try {
      return replaceNames(json, findCounterparts(plainMapper.readValue(json.toByteArray(), type)));
    } catch (JacksonException _) {
      return json;
    }
  }

  /** A name without its prefix may occur several times in one object. */
  private Map<JsonPointer, Queue<String>> findCounterparts(Object value) {
    var namesByPath = new HashMap<JsonPointer, Queue<String>>();
    try (JsonParser plain =
            plainMapper.createParser(plainMapper.writerFor(type).writeValueAsBytes(value));
        JsonParser prefixed = plainMapper.createParser(prefixingWriter.writeValueAsBytes(value))) {
      while (plain.nextToken() != null && prefixed.nextToken() != null) {
        if (plain.hasToken(JsonToken.PROPERTY_NAME)) {
          namesByPath
              .computeIfAbsent(getPath(plain), _ -> new ArrayDeque<>())
              .add(prefixed.currentName());
        }
      }
    }
    return namesByPath;
  }

  /** Returns {@code json} itself unless it has each name that differs from its counterpart. */
  private Bytes replaceNames(Bytes json, Map<JsonPointer, Queue<String>> namesByPath) {
    namesByPath
        .entrySet()
        .removeIf(
            entry -> entry.getValue().stream().allMatch(entry.getKey().last()::matchesProperty));
    var output = new ByteArrayOutputStream();
    try (JsonParser parser = plainMapper.createParser(json.toByteArray());
        JsonGenerator generator = plainMapper.createGenerator(output)) {
      while (parser.nextToken() != null) {
        Queue<String> names =
            parser.hasToken(JsonToken.PROPERTY_NAME) ? namesByPath.get(getPath(parser)) : null;
        if (names == null || names.isEmpty()) {
          generator.copyCurrentEventExact(parser);
        } else {
          generator.writeName(names.remove());
        }
      }
    }
    return namesByPath.values().stream().allMatch(Queue::isEmpty)
        ? Bytes.wrap(output.toByteArray())
        : json;
  }

  private static JsonPointer getPath(JsonParser parser) {
    return parser.streamReadContext().pathAsPointer();
  }
}

package dev.ebb.json.compat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.json.jackson.SerializedFields;
import dev.ebb.json.jackson.SerializerDecorator;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.jsontype.TypeSerializer;

/**
 * Keeps the stored times exact that must be written in their pattern, because the pipeline's own
 * code may parse them. Only a round trip shows what that loses. If it loses anything, the JSON is
 * followed by a {@linkplain TimePatches patch} between two NUL bytes, which JSON text never has.
 */
final class PatternedTimes {
  private static final ScopedValue<List<Object>> WRITTEN_TIMES = ScopedValue.newInstance();

  /** It is set before the first such time is written, so it affects only the cost. */
  private volatile boolean mayHaveTimes;

  private final SerializedFields fields;

  PatternedTimes(ObjectMapper mapper) {
    fields = new SerializedFields(() -> mapper);
  }

  /** Returns a serializer whose times {@link #appendPatch} verifies. */
  ValueSerializer<Object> recordTimes(ValueSerializer<?> standard) {
    mayHaveTimes = true;
    return new Recorder(standard);
  }

  /**
   * Returns {@code json}, which {@code writer} has made of {@code value}, with a patch if needed. A
   * time that no patch reaches keeps only its pattern, as in earlier releases.
   */
  <T> byte[] appendPatch(
      byte[] json, T value, Function<T, byte[]> writer, Function<Bytes, T> reader) {
    if (!mayHaveTimes) {
      return json;
    }
    Output original = recordOutput(value, writer);
    if (original.times.isEmpty()) {
      return json;
    }
    try {
      T parsed = reader.apply(Bytes.wrap(json));
      Output unpatched = recordOutput(parsed, writer);
      if (unpatched.times.equals(original.times)) {
        return json;
      }
      var writtenTimes = new HashSet<>(original.times);
      writtenTimes.addAll(unpatched.times);
      Object patch = new TimePatches(fields).createPatch(value, parsed, writtenTimes);
      if (patch == null) {
        return json;
      }
      var patched = new ByteArrayOutputStream();
      patched.writeBytes(json);
      patched.write(0);
      patched.writeBytes(JsonMapper.shared().writeValueAsBytes(patch));
      patched.write(0);
      byte[] result = patched.toByteArray();
      // A patch must not move a time to another element.
      Object restored = recordOutput(readValue(Bytes.wrap(result), reader), writer).parseContent();
      return restored.equals(original.parseContent()) || restored.equals(unpatched.parseContent())
          ? result
          : json;
    } catch (RuntimeException _) {
      // The pipeline's classes may reject the patch. Unreadable JSON fails only if it is ever read.
      return json;
    }
  }

  /** Reads JSON text that may have a patch. */
  @SuppressWarnings("unchecked") // A patch keeps the class.
  <T> T readValue(Bytes stored, Function<Bytes, T> reader) {
    byte[] array = stored.array();
    int end = stored.offset() + stored.length() - 1;
    if (stored.length() == 0 || array[end] != 0) {
      return reader.apply(stored);
    }
    int start = stored.offset();
    while (array[start] != 0) {
      start++;
    }
    var json = new Bytes(array, stored.offset(), start - stored.offset());
    try {
      Object patch =
          JsonMapper.shared()
              .readValue(array, start + 1, Math.max(0, end - start - 1), Object.class);
      return patch == null
          ? reader.apply(json)
          : (T) new TimePatches(fields).applyPatch(() -> reader.apply(json), patch);
    } catch (JacksonException e) {
      throw new DecodingException("malformed patch of times: " + e.getMessage());
    }
  }

  private static <T> Output recordOutput(T value, Function<T, byte[]> writer) {
    var times = new ArrayList<Object>();
    byte[] json =
        ScopedValue.where(WRITTEN_TIMES, times)
            .call(() -> SubclassCheck.writeUncheckedValue(value, writer));
    return new Output(Bytes.wrap(json), times);
  }

  /** The JSON of a value, and the times that it shows in their patterns. */
  private record Output(Bytes json, List<Object> times) {
    /** Returns a tree whose {@code equals} ignores the order and repetition of array elements. */
    Object parseContent() {
      return convertArraysToSets(
          JsonMapper.shared().readTree(json.array(), json.offset(), json.length()));
    }

    private static Object convertArraysToSets(JsonNode node) {
      if (node.isArray()) {
        return node.valueStream().map(Output::convertArraysToSets).collect(Collectors.toSet());
      }
      return node.isObject()
          ? node.propertyStream()
              .collect(
                  Collectors.toMap(
                      Map.Entry::getKey, property -> convertArraysToSets(property.getValue())))
          : node;
    }
  }

  private static final class Recorder extends SerializerDecorator {
    Recorder(ValueSerializer<?> standard) {
      super(standard);
    }

    @Override
    protected ValueSerializer<Object> newDelegatingInstance(ValueSerializer<?> standard) {
      return new Recorder(standard);
    }

    @Override
    public void serialize(Object time, JsonGenerator generator, SerializationContext context) {
      recordTime(time);
      super.serialize(time, generator, context);
    }

    @Override
    public void serializeWithType(
        Object time,
        JsonGenerator generator,
        SerializationContext context,
        TypeSerializer typeSerializer) {
      recordTime(time);
      super.serializeWithType(time, generator, context, typeSerializer);
    }

    private static void recordTime(Object time) {
      if (WRITTEN_TIMES.isBound() && PresentationRules.isTimeType(time.getClass())) {
        WRITTEN_TIMES.get().add(time);
      }
    }
  }
}

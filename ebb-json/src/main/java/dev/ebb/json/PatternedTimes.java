package dev.ebb.json;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.DecodingException;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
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

  /** Returns a serializer whose times {@link #appendPatch} verifies. */
  ValueSerializer<Object> recordTimes(ValueSerializer<?> standard) {
    mayHaveTimes = true;
    return new Recorder(standard);
  }

  /**
   * Returns {@code json}, which {@code writer} has made of {@code value}, with a patch if needed.
   *
   * @throws IllegalArgumentException if no patch restores a time that {@code reader} alters
   */
  <T> byte[] appendPatch(
      byte[] json, T value, Function<T, byte[]> writer, Function<Bytes, T> reader) {
    List<Object> expected = mayHaveTimes ? listTimes(value, writer) : List.of();
    if (expected.isEmpty()) {
      return json;
    }
    T parsed;
    try {
      parsed = reader.apply(Bytes.wrap(json));
    } catch (DecodingException _) {
      return json; // It fails only if it is ever read.
    }
    if (findAlteredTime(expected, listTimes(parsed, writer)) == null) {
      return json;
    }
    var patched = new ByteArrayOutputStream();
    patched.writeBytes(json);
    patched.write(0);
    patched.writeBytes(
        JsonMapper.shared()
            .writeValueAsBytes(TimePatches.createPatch(value, parsed, new HashSet<>(expected))));
    patched.write(0);
    byte[] result = patched.toByteArray();
    Object altered =
        findAlteredTime(expected, listTimes(readValue(Bytes.wrap(result), reader), writer));
    if (altered != null) {
      throw new IllegalArgumentException(
          "cannot store a %s, since one of its times would be read back as %s; round it to what its @JsonFormat shows"
              .formatted(value.getClass().getName(), altered));
    }
    return result;
  }

  /** Reads JSON text that may have a patch. */
  @SuppressWarnings("unchecked") // A patch keeps the class.
  static <T> T readValue(Bytes stored, Function<Bytes, T> reader) {
    byte[] array = stored.array();
    int end = stored.offset() + stored.length() - 1;
    if (stored.length() == 0 || array[end] != 0) {
      return reader.apply(stored);
    }
    int start = stored.offset();
    while (array[start] != 0) {
      start++;
    }
    T value = reader.apply(new Bytes(array, stored.offset(), start - stored.offset()));
    try {
      Object patch =
          JsonMapper.shared()
              .readValue(array, start + 1, Math.max(0, end - start - 1), Object.class);
      return patch == null ? value : (T) TimePatches.applyPatch(value, patch);
    } catch (JacksonException e) {
      throw new DecodingException("malformed patch of times: " + e.getMessage());
    }
  }

  private static <T> List<Object> listTimes(T value, Function<T, byte[]> writer) {
    var times = new ArrayList<Object>();
    var _ =
        ScopedValue.where(WRITTEN_TIMES, times)
            .call(() -> SubclassCheck.writeUncheckedValue(value, writer));
    return times;
  }

  /** A property that is never read may lack its time, so only a surplus one counts. */
  private static @Nullable Object findAlteredTime(List<Object> expected, List<Object> restored) {
    var counts = new HashMap<Object, Integer>();
    expected.forEach(time -> counts.merge(time, 1, Integer::sum));
    for (Object time : restored) {
      if (counts.merge(time, -1, Integer::sum) < 0) {
        return time;
      }
    }
    return null;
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

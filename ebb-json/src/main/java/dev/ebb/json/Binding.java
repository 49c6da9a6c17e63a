package dev.ebb.json;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.StaleFields;
import dev.ebb.api.compat.ReplayRules;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.SerializationFeature;

/** Reads and writes one type with Jackson. */
final class Binding<T> {
  private static final StreamReadConstraints NO_LIMITS =
      StreamReadConstraints.builder()
          .maxNumberLength(Integer.MAX_VALUE)
          .maxNameLength(Integer.MAX_VALUE)
          .build();

  /** Also matches an escaped backslash, so that its second character starts no escape. */
  private static final Pattern ESCAPED_SURROGATE = Pattern.compile("\\\\(?:\\\\|u(D[89A-F]..))");

  private final Class<T> type;
  private final ObjectMapper mapper;
  private final ObjectReader reader;
  private final Map<StaleFields, ObjectReader> filteringReaders = new ConcurrentHashMap<>();
  private final Map<StaleFields, ObjectMapper> filteringLegacyMappers = new ConcurrentHashMap<>();
  private final ObjectWriter writer;

  /** Also writes the properties that a subclass of {@link #type} adds. */
  private final ObjectWriter subclassWriter;

  private final Function<Bytes, JsonParser> parserFactory;

  /** Replaces the reader and the writer under {@link ReplayRules#PLAIN_JSON_MAPPER}. */
  private final ObjectMapper legacyMapper;

  private Binding(
      Class<T> type,
      ObjectMapper mapper,
      ObjectMapper legacyMapper,
      Function<Bytes, JsonParser> parserFactory) {
    this.parserFactory = parserFactory;
    this.type = type;
    this.mapper = mapper;
    this.legacyMapper = legacyMapper;
    reader = mapper.readerFor(type);
    writer = mapper.writer(SerializationFeature.EAGER_SERIALIZER_FETCH).forType(type);
    // A type that is only read may have no valid serializer.
    boolean isBean =
        writer.hasPrefetchedSerializer()
            && SubclassCheck.isBeanSerializer(
                mapper._serializationContext().findTypedValueSerializer(type, true));
    subclassWriter = isBean ? mapper.writer() : writer;
  }

  static <T> Binding<T> forMessages(Class<T> type, ObjectMapper mapper, ObjectMapper legacyMapper) {
    return new Binding<>(
        type, mapper, legacyMapper, json -> mapper.createParser(json.toByteArray()));
  }

  /** Returns a binding that reads all that it can write. */
  static <T> Binding<T> forStoredValues(
      Class<T> type, ObjectMapper mapper, ObjectMapper legacyMapper) {
    if (!(mapper.tokenStreamFactory() instanceof JsonFactory limited)) {
      return forMessages(type, mapper, legacyMapper);
    }
    JsonFactory unlimited = limited.rebuild().streamReadConstraints(NO_LIMITS).build();
    return new Binding<>(
        type,
        mapper,
        legacyMapper,
        json ->
            unlimited.createParser(
                mapper._deserializationContext(), unescapeSurrogates(json.decodeUtf8())));
  }

  T readValue(Bytes json, StaleFields staleFields) {
    try {
      T value = readValueOrNull(json, staleFields);
      if (value == null) {
        throw new DecodingException("expected " + type.getSimpleName() + ", but got null");
      }
      return value;
    } catch (JacksonException | NumberFormatException e) {
      String message = "malformed " + type.getSimpleName() + ": " + e.getMessage();
      if (!ReplayRules.RAW_JSON_ERRORS.isActive()) {
        // Jackson may quote half of a surrogate pair, which no header can carry.
        throw new DecodingException(Bytes.encodeUtf8(message).decodeUtf8());
      }
      throw e instanceof JacksonException ? new DecodingException(message) : e;
    }
  }

  private ObjectReader getFilteringReader(StaleFields staleFields) {
    return filteringReaders.computeIfAbsent(
        staleFields, _ -> StaleFieldFilter.addFilter(mapper, staleFields).readerFor(type));
  }

  byte[] writeValue(T value) {
    if (ReplayRules.PLAIN_JSON_MAPPER.isActive()) {
      return legacyMapper.writerFor(type).writeValueAsBytes(value);
    }
    return (value == null || value.getClass() == type ? writer : subclassWriter)
        .writeValueAsBytes(value);
  }

  /** Jackson escapes an unpaired surrogate in a name, but reads one only if it is not escaped. */
  private static String unescapeSurrogates(String json) {
    return json.contains("\\uD")
        ? ESCAPED_SURROGATE
            .matcher(json)
            .replaceAll(
                match ->
                    match.group(1) == null
                        ? "$0"
                        : Character.toString(Integer.parseInt(match.group(1), 16)))
        : json;
  }

  private @Nullable T readValueOrNull(Bytes json, StaleFields staleFields) {
    if (ReplayRules.PLAIN_JSON_MAPPER.isActive()) {
      return legacyMapper.readValue(json.toByteArray(), type);
    }
    try (JsonParser parser = new ExactDecimalParser(parserFactory.apply(json))) {
      return (staleFields.isEmpty() ? reader : getFilteringReader(staleFields)).readValue(parser);
    } catch (JacksonException e) {
      if (ReplayRules.CONFLICTING_TYPE_TAGS.isActive() || !hasReplacedDefaultTyping()) {
        throw e;
      }
      try {
        return (staleFields.isEmpty() ? legacyMapper : getFilteringLegacyMapper(staleFields))
            .readValue(json.toByteArray(), type);
      } catch (JacksonException _) {
        throw e;
      }
    }
  }

  private ObjectMapper getFilteringLegacyMapper(StaleFields staleFields) {
    return filteringLegacyMappers.computeIfAbsent(
        staleFields, _ -> StaleFieldFilter.addFilter(legacyMapper, staleFields));
  }

  /** Returns whether release 0.1.0 has stored type IDs that {@link TypeTags} does not read. */
  private boolean hasReplacedDefaultTyping() {
    Object typing = legacyMapper.deserializationConfig().getDefaultTyper(null);
    return typing != null && !typing.equals(mapper.deserializationConfig().getDefaultTyper(null));
  }
}

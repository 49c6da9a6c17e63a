package dev.ebb.json.jackson;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.compat.FirstRelease;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.ser.bean.BeanSerializerBase;
import tools.jackson.databind.ser.impl.UnknownSerializer;

/** Reads and writes one type with Jackson. */
public final class Binding<T> {

  private final Class<T> type;

  private final ObjectReader reader;

  private final ObjectWriter writer;

  /** Also writes the properties that a subclass of {@link #type} adds. */
  private final ObjectWriter subclassWriter;

  private final Function<Bytes, JsonParser> parserFactory;

  /** Replaces the reader and the writer while {@link FirstRelease#isEmulated}. */
  private final ObjectMapper plainMapper;

  public Binding(
      Class<T> type,
      ObjectMapper mapper,
      ObjectMapper plainMapper,
      Function<Bytes, JsonParser> parserFactory) {
    this.parserFactory = parserFactory;
    this.type = type;

    this.plainMapper = plainMapper;
    reader = mapper.readerFor(type);
    writer = mapper.writer(SerializationFeature.EAGER_SERIALIZER_FETCH).forType(type);
    // A type that is only read may have no valid serializer.
    boolean isBean =
        writer.hasPrefetchedSerializer()
            && isBeanSerializer(
                mapper._serializationContext().findTypedValueSerializer(type, true));
    subclassWriter = isBean ? mapper.writer() : writer;
  }

  public Binding(Class<T> type, ObjectMapper mapper, ObjectMapper plainMapper) {
    this(type, mapper, plainMapper, json -> mapper.createParser(json.toByteArray()));
  }

  /** Returns whether {@code serializer} writes the properties of one class, if there are any. */
  public static boolean isBeanSerializer(ValueSerializer<?> serializer) {
    return serializer instanceof BeanSerializerBase || serializer instanceof UnknownSerializer;
  }

  public T readValue(Bytes json) {
    try {
      T value = readValueOrNull(json);
      if (value == null) {
        throw new DecodingException("expected " + type.getSimpleName() + ", but got null");
      }
      return value;
    } catch (JacksonException | NumberFormatException e) {
      String message = "malformed " + type.getSimpleName() + ": " + e.getMessage();
      // Jackson may quote half of a surrogate pair, which no header can carry.
      throw new DecodingException(Bytes.encodeUtf8(message).decodeUtf8());
    }
  }

  public byte[] writeValue(T value) {
    if (FirstRelease.isEmulated()) {
      return plainMapper.writerFor(type).writeValueAsBytes(value);
    }
    return (value == null || value.getClass() == type ? writer : subclassWriter)
        .writeValueAsBytes(value);
  }

  private @Nullable T readValueOrNull(Bytes json) {
    if (FirstRelease.isEmulated()) {
      return plainMapper.readValue(json.toByteArray(), type);
    }
    try (JsonParser parser = new ExactDecimalParser(parserFactory.apply(json))) {
      return reader.readValue(parser);
    }
  }
}

package dev.ebb.json;

import dev.ebb.api.Format;
import dev.ebb.api.codec.DecodingException;
import java.util.Objects;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.json.JsonMapper;

/** Formats that bind JSON to records and other classes, with Jackson. */
public final class Json {
  private static final ObjectMapper DEFAULT_MAPPER =
      JsonMapper.builder()
          .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
          .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
          .annotationIntrospector(new RequiredPrimitives())
          .build();

  /** An absent primitive would otherwise become 0 or false. */
  private static final class RequiredPrimitives extends JacksonAnnotationIntrospector {
    @Override
    public Boolean hasRequiredMarker(MapperConfig<?> config, AnnotatedMember member) {
      return member.getRawType().isPrimitive()
          || Objects.equals(super.hasRequiredMarker(config, member), true);
    }
  }

  private Json() {}

  /**
   * Returns a format that ignores unknown fields, and rejects a primitive that is absent, null or
   * of another type. It writes maps in the order of their keys, so equal values give equal bytes.
   */
  public static <T> Format<T> createFormat(Class<T> type) {
    return createFormat(type, DEFAULT_MAPPER);
  }

  /** Returns a format with the settings of {@code mapper}. */
  public static <T> Format<T> createFormat(Class<T> type, ObjectMapper mapper) {
    ObjectReader reader = mapper.readerFor(type);
    return Format.of(
        mapper.writerFor(type)::writeValueAsBytes,
        bytes -> {
          try {
            T value = reader.readValue(bytes);
            if (value == null) {
              throw new DecodingException("expected " + type.getSimpleName() + ", but got null");
            }
            return value;
          } catch (JacksonException e) {
            throw new DecodingException(
                "malformed " + type.getSimpleName() + ": " + e.getMessage());
          }
        });
  }
}

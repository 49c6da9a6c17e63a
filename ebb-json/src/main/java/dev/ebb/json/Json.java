package dev.ebb.json;

import dev.ebb.api.Format;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.cfg.MapperBuilder;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.json.JsonMapper;

/** Formats that bind JSON to records and other classes, with Jackson. */
public final class Json {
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
    // A shared mapper would cache the classes of every version of a pipeline for good.
    JsonMapper mapper =
        JsonMapper.builder()
            .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
            .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
            .build();
    return createFormat(
        type, mapper, mapper.rebuild().annotationIntrospector(new RequiredPrimitives()).build());
  }

  /**
   * Returns a format with the settings of {@code mapper}, but which keeps times and decimals exact.
   */
  public static <T> Format<T> createFormat(Class<T> type, ObjectMapper mapper) {
    return createFormat(type, mapper, mapper);
  }

  private static <T> Format<T> createFormat(
      Class<T> type, ObjectMapper mapper, ObjectMapper messageMapper) {
    ObjectMapper lenientMapper =
        mapper
            .rebuild()
            .disable(
                DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES,
                DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .build();
    MapperBuilder<?, ?> storedBuilder = ExactValues.configureStored(lenientMapper.rebuild());
    TypeTags.register(storedBuilder, findClassLoader(type));
    Binding<T> messages =
        Binding.forMessages(
            type, ExactValues.configure(messageMapper.rebuild()).build(), messageMapper);
    Binding<T> stored = Binding.forStoredValues(type, storedBuilder.build(), lenientMapper);
    return Format.ofSlices(messages::writeValue, messages::readValue)
        .withStoredForm(
            Format.ofSlices(stored::writeValue, stored::readValue), listFieldTypes(type));
  }

  /** Returns the loader of the pipeline's classes, also if {@code type} is one of the JDK's. */
  private static ClassLoader findClassLoader(Class<?> type) {
    return StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
        .walk(
            frames ->
                Stream.concat(
                        Stream.of(type), frames.map(StackWalker.StackFrame::getDeclaringClass))
                    .map(Class::getClassLoader)
                    .filter(
                        loader ->
                            loader != null
                                && Json.class.getClassLoader().equals(loader.getParent()))
                    .findFirst())
        .orElse(Json.class.getClassLoader());
  }

  private static Map<String, String> listFieldTypes(Class<?> type) {
    return type.isRecord()
        ? Arrays.stream(type.getRecordComponents())
            .collect(
                Collectors.toMap(
                    RecordComponent::getName, field -> field.getType().getSimpleName()))
        : Map.of();
  }
}

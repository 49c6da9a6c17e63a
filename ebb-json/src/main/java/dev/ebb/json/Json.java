package dev.ebb.json;

import dev.ebb.api.Format;
import dev.ebb.api.codec.DocumentOutline;
import dev.ebb.api.compat.ReplayRules;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.cfg.DateTimeFeature;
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
   * of another type. It sorts maps, and sets whose order could differ between processes.
   */
  public static <T> Format<T> createFormat(Class<T> type) {
    return createDefaultFormat(type, null);
  }

  /**
   * Returns a format with the settings of {@code mapper}, but which keeps times and decimals exact.
   */
  public static <T> Format<T> createFormat(Class<T> type, ObjectMapper mapper) {
    return assembleFormat(type, mapper, mapper, null, listFieldTypes(type));
  }

  /**
   * Like {@link #createFormat(Class)}, for a sealed interface of records. The field {@code tagName}
   * holds the record's simple name in snake case, such as {@code page_view} for {@code PageView}.
   *
   * @param untaggedType the record of an object without that field, or null to reject such objects
   */
  public static <T> Format<T> createUnionFormat(
      Class<T> type, String tagName, @Nullable Class<? extends T> untaggedType) {
    return createDefaultFormat(type, new Union(type, tagName, untaggedType));
  }

  /** A shared mapper would cache the classes of every version of a pipeline for good. */
  static ObjectMapper createMapper(@Nullable Union union) {
    // The table of names is shared between records, so its overflow must not fail one of them.
    JsonFactory factory =
        JsonFactory.builder()
            .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
            .recyclerPool(JsonRecyclerPools.threadLocalPool())
            .build();
    return JsonMapper.builder(factory)
        .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
        .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
        .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
        .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
        .addModules(Integers.createModules())
        .addModules(union == null ? List.of() : List.of(union.toModule()))
        .build();
  }

  static ObjectMapper requirePrimitives(ObjectMapper mapper) {
    return mapper.rebuild().annotationIntrospector(new RequiredPrimitives()).build();
  }

  private static <T> Format<T> createDefaultFormat(Class<T> type, @Nullable Union union) {
    ObjectMapper mapper = createMapper(union);
    return assembleFormat(
        type,
        mapper,
        requirePrimitives(mapper),
        DirectReaders.findReader(type, union),
        union == null ? listFieldTypes(type) : listSubtypeFieldTypes(type));
  }

  private static <T> Format<T> assembleFormat(
      Class<T> type,
      ObjectMapper mapper,
      ObjectMapper messageMapper,
      @Nullable ValueReader directReader,
      Map<String, String> fieldTypes) {
    ObjectMapper lenientMapper =
        mapper
            .rebuild()
            .disable(
                DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES,
                DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .build();
    ClassLoader classLoader = findClassLoader(type);
    var messages =
        new Bindings<>(
            type,
            _ ->
                Binding.forMessages(type, createMessageMapper(type, messageMapper), messageMapper));
    var times = new PatternedTimes(lenientMapper);
    var stored =
        new Bindings<>(
            type,
            isKey ->
                Binding.forStoredValues(
                    type,
                    createStoredMapper(type, lenientMapper, classLoader, isKey, times),
                    lenientMapper));
    return messages
        .toFormat(directReader, /* isStored= */ false, /* times= */ null)
        .withStoredForm(
            stored.toFormat(
                directReader,
                /* isStored= */ true,
                mapper.tokenStreamFactory() instanceof JsonFactory ? times : null),
            new DocumentOutline(type, fieldTypes, OutlineBuilder.listParts(type, lenientMapper)));
  }

  private static ObjectMapper createMessageMapper(Class<?> type, ObjectMapper base) {
    MapperBuilder<?, ?> builder = base.rebuild();
    if (!ReplayRules.PRESENTED_JSON.isActive()) {
      builder.addModules(
          ContainerOrder.createModule(type, /* isStored= */ false),
          TimePatterns.createModule(/* isStored= */ false, usesTimeZone(base)),
          Integers.createByteRangeModule());
    }
    return ExactValues.configure(builder).build();
  }

  private static ObjectMapper createStoredMapper(
      Class<?> type,
      ObjectMapper base,
      ClassLoader classLoader,
      boolean isKey,
      PatternedTimes times) {
    MapperBuilder<?, ?> builder = base.rebuild();
    UnaryOperator<ValueSerializer<Object>> annotatedWrapper = UnaryOperator.identity();
    if (!ReplayRules.PRESENTED_JSON.isActive()) {
      AnnotatedReaders.register(builder);
      PresentationRules.registerReaders(builder);
      if (!isKey) {
        builder.addModule(NestedUnwrapping.createModule());
        PresentationRules.registerWriters(
            builder, BoundProperties.findProperties(type, base), times);
        annotatedWrapper = annotated -> PresentationRules.wrapAnnotatedWriter(annotated, times);
      }
      // The first module's serializer is the outermost, and so decides on the order.
      builder.addModules(
          ContainerOrder.createModule(type, /* isStored= */ true),
          TimePatterns.createModule(/* isStored= */ true, usesTimeZone(base)));
    }
    TypeTags.register(ExactValues.configureStored(builder), classLoader);
    SubclassCheck.register(builder, type, annotatedWrapper);
    return builder.build();
  }

  private static boolean usesTimeZone(ObjectMapper mapper) {
    SerializationConfig config = mapper.serializationConfig();
    return config.hasExplicitTimeZone()
        && config.isEnabled(DateTimeFeature.WRITE_DATES_WITH_CONTEXT_TIME_ZONE);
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

  private static Map<String, String> listSubtypeFieldTypes(Class<?> type) {
    var fieldTypes = new HashMap<String, String>();
    for (Class<?> subtype : type.getPermittedSubclasses()) {
      listFieldTypes(subtype)
          .forEach(
              (name, fieldType) -> fieldTypes.put(subtype.getSimpleName() + "." + name, fieldType));
    }
    return fieldTypes;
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

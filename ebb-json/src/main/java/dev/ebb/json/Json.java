package dev.ebb.json;

import dev.ebb.api.Format;
import dev.ebb.api.codec.Revision;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JacksonModule;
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
        .addModule(acceptWholeDecimals(Integer.class, BigDecimal::intValueExact))
        .addModule(acceptWholeDecimals(Long.class, BigDecimal::longValueExact))
        .addModules(union == null ? List.of() : List.of(union.toModule()))
        .build();
  }

  static ObjectMapper requirePrimitives(ObjectMapper mapper) {
    return mapper.rebuild().annotationIntrospector(new RequiredPrimitives()).build();
  }

  /** Reads {@code 17.0} and {@code 0.17e2} as 17. */
  private static <N extends Number> JacksonModule acceptWholeDecimals(
      Class<N> type, Function<BigDecimal, N> exactConverter) {
    return ExtraForm.createModule(
        type,
        parser -> {
          try {
            return parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT)
                    && Revision.getCurrent() != Revision.V1
                ? exactConverter.apply(parser.getDecimalValue())
                : null;
          } catch (ArithmeticException _) {
            return null;
          }
        });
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
    MapperBuilder<?, ?> storedBuilder = ExactValues.configureStored(lenientMapper.rebuild());
    TypeTags.register(storedBuilder, findClassLoader(type));
    SubclassCheck.register(storedBuilder, type);
    Binding<T> messages =
        Binding.forMessages(
            type, ExactValues.configure(messageMapper.rebuild()).build(), messageMapper);
    Binding<T> stored = Binding.forStoredValues(type, storedBuilder.build(), lenientMapper);
    return messages
        .toFormat(directReader, /* isStored= */ false)
        .withStoredForm(stored.toFormat(directReader, /* isStored= */ true), fieldTypes);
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

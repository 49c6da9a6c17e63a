package dev.ebb.json;

import dev.ebb.api.Format;
import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Lazy;
import dev.ebb.json.compat.LegacyJson;
import dev.ebb.json.jackson.BinaryForm;
import dev.ebb.json.jackson.Binding;
import dev.ebb.json.jackson.ContainerOrder;
import dev.ebb.json.jackson.ExactValues;
import dev.ebb.json.jackson.TimePatterns;
import dev.ebb.json.jackson.Union;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.cfg.MapperBuilder;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.json.JsonMapper;

/**
 * Formats that bind JSON messages to records and other classes, with Jackson. In state, keys and
 * handoffs, they store each value's fields, as {@link Codecs#ofFields} does.
 */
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
    return createFormat(type, Map.of());
  }

  /** Like {@link #createFormat(Class)}, but stores the given classes with {@code fieldCodecs}. */
  public static <T> Format<T> createFormat(Class<T> type, Map<Class<?>, Codec<?>> fieldCodecs) {
    return createDefaultFormat(type, null, fieldCodecs);
  }

  /**
   * Returns a format with the settings of {@code mapper}, but which keeps times and decimals exact.
   */
  public static <T> Format<T> createFormat(Class<T> type, ObjectMapper mapper) {
    return assembleFormat(
        type, mapper, mapper, null, Optional::empty, /* isUnion= */ false, Map.of());
  }

  /**
   * Like {@link #createFormat(Class)}, for a sealed interface of records. The field {@code tagName}
   * holds the record's simple name in snake case, such as {@code page_view} for {@code PageView}.
   *
   * @param untaggedType the record of an object without that field, or null to reject such objects
   */
  public static <T> Format<T> createUnionFormat(
      Class<T> type, String tagName, @Nullable Class<? extends T> untaggedType) {
    return createDefaultFormat(type, new Union(type, tagName, untaggedType), Map.of());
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

  private static <T> Format<T> createDefaultFormat(
      Class<T> type, @Nullable Union union, Map<Class<?>, Codec<?>> fieldCodecs) {
    ObjectMapper mapper = createMapper(union);
    return assembleFormat(
        type,
        mapper,
        requirePrimitives(mapper),
        DirectReaders.findReader(type, union),
        new Lazy<>(() -> union == null ? DirectWriter.findWriter(type, mapper) : Optional.empty()),
        union != null,
        fieldCodecs);
  }

  private static <T> Format<T> assembleFormat(
      Class<T> type,
      ObjectMapper mapper,
      ObjectMapper messageMapper,
      @Nullable ValueReader directReader,
      Supplier<Optional<DirectWriter>> directWriter,
      boolean isUnion,
      Map<Class<?>, Codec<?>> fieldCodecs) {
    var messages = new Binding<>(type, createMessageMapper(type, messageMapper), messageMapper);
    Function<Bytes, @Nullable T> directParser =
        json -> directReader == null ? null : type.cast(DirectReaders.tryRead(directReader, json));
    Codec<T> binaryCodec = Codecs.ofFields(type, new JacksonHints(mapper), fieldCodecs);
    Supplier<Codec<T>> legacyCodec =
        LegacyJson.createFactory(type, mapper, directParser, binaryCodec, isUnion);
    return Format.<T>ofSlices(
            value -> {
              DirectWriter writer = directWriter.get().orElse(null);
              byte[] json = writer == null ? null : writer.tryWrite(value);
              return json != null ? json : messages.writeValue(value);
            },
            json -> {
              T value = directParser.apply(json);
              return value != null ? value : messages.readValue(json);
            })
        .withLegacyCodec(legacyCodec)
        .withCodec(binaryCodec);
  }

  private static ObjectMapper createMessageMapper(Class<?> type, ObjectMapper base) {
    MapperBuilder<?, ?> builder = base.rebuild();
    builder.addModules(
        ContainerOrder.createModule(type, /* isStored= */ false),
        TimePatterns.createModule(/* isStored= */ false, base),
        TimeReader.createModule(),
        Integers.createByteRangeModule());
    builder.addModules(BinaryForm.createModules());
    return ExactValues.configure(builder).build();
  }
}

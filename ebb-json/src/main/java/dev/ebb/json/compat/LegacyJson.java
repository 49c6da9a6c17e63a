package dev.ebb.json.compat;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.KeyEncoding;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.codec.SelfDescribingCodec;
import dev.ebb.api.codec.StaleFields;
import dev.ebb.api.compat.DocumentOutline;
import dev.ebb.api.compat.FirstRelease;
import dev.ebb.api.compat.LegacyForm;
import dev.ebb.json.jackson.Binding;
import dev.ebb.json.jackson.ContainerOrder;
import dev.ebb.json.jackson.TimePatterns;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.cfg.MapperBuilder;

/** The codec that a JSON format has in the {@link LegacyForm}. */
public final class LegacyJson<T> implements Codec<T> {
  private static final StreamReadConstraints NO_LIMITS =
      StreamReadConstraints.builder()
          .maxNumberLength(Integer.MAX_VALUE)
          .maxNameLength(Integer.MAX_VALUE)
          .build();

  /** Also matches an escaped backslash, so that its second character starts no escape. */
  private static final Pattern ESCAPED_SURROGATE = Pattern.compile("\\\\(?:\\\\|u(D[89A-F]..))");

  private final Class<T> type;
  private final ClassLoader classLoader;
  private final Function<Bytes, @Nullable T> directParser;

  /** The pipeline's mapper, made to accept the values of the pipeline's earlier versions. */
  private final ObjectMapper plainMapper;

  private final boolean isText;
  private final PatternedTimes times;
  private final OmittedFields<T> omittedFields;
  private final UnwrappedNames unwrappedNames;
  private final Binding<T> values;
  private final Binding<T> keys;
  private final Map<StaleFields, Binding<T>> filteringBindings = new ConcurrentHashMap<>();
  private final Map<StaleFields, ObjectMapper> filteringPlainMappers = new ConcurrentHashMap<>();
  private final Schema schema;

  private LegacyJson(
      Class<T> type,
      ClassLoader classLoader,
      ObjectMapper mapper,
      Function<Bytes, @Nullable T> directParser,
      Codec<T> binaryCodec,
      boolean isUnion) {
    this.type = type;
    omittedFields = new OmittedFields<>(binaryCodec);
    this.classLoader = classLoader;
    this.directParser = directParser;
    plainMapper =
        mapper
            .rebuild()
            .disable(
                DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES,
                DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .build();
    isText = mapper.tokenStreamFactory() instanceof JsonFactory;
    times = new PatternedTimes(plainMapper);
    unwrappedNames = new UnwrappedNames(type, plainMapper);
    values = createBinding(createMapper(/* isKey= */ false));
    keys = createBinding(createMapper(/* isKey= */ true));
    schema =
        new Schema.Document(
            new DocumentOutline(
                type,
                isUnion ? listSubtypeFieldTypes(type) : listFieldTypes(type),
                OutlineBuilder.listParts(type, plainMapper)));
  }

  /**
   * Returns the factory of the codec. The pipeline's code must be on the caller's stack.
   *
   * @param directParser returns null for what only Jackson can read
   */
  public static <T> Supplier<Codec<T>> createFactory(
      Class<T> type,
      ObjectMapper mapper,
      Function<Bytes, @Nullable T> directParser,
      Codec<T> binaryCodec,
      boolean isUnion) {
    ClassLoader classLoader = findClassLoader(type);
    return () ->
        FirstRelease.suspend(
            () -> new LegacyJson<>(type, classLoader, mapper, directParser, binaryCodec, isUnion));
  }

  @Override
  public void encode(T value, Encoder encoder) {
    Binding<T> binding = getBinding();
    byte[] json =
        SubclassCheck.writeValue(
            value, binding::writeValue, written -> binding.readValue(Bytes.wrap(written)));
    byte[] stored =
        isText && keepsOmittedFields()
            ? omittedFields.tryAppendFields(json, value, this::readJson)
            : null;
    if (stored == null) {
      stored =
          isText ? times.appendPatch(json, value, binding::writeValue, binding::readValue) : json;
    }
    encoder.writeBytes(Bytes.wrap(stored));
  }

  @Override
  public T decode(Decoder decoder) {
    Bytes stored = decoder.readBytes();
    if (!isText) {
      return readJson(stored);
    }
    T value = omittedFields.tryReadFields(stored);
    return value != null ? value : times.readValue(stored, this::readJson);
  }

  @Override
  public Schema getSchema() {
    return schema;
  }

  /** Keys, and the bytes that a pipeline gets for its own use, must stay as they were. */
  private static boolean keepsOmittedFields() {
    return SelfDescribingCodec.isEnabled() && !KeyEncoding.isActive() && !FirstRelease.isEmulated();
  }

  private Binding<T> getBinding() {
    return KeyEncoding.isActive() ? keys : values;
  }

  private T readJson(Bytes json) {
    StaleFields staleFields = StaleFields.getCurrent();
    T value = staleFields.isEmpty() ? directParser.apply(json) : null;
    if (value != null) {
      return value;
    }
    boolean repairsForm = isText && !FirstRelease.isEmulated();
    if (repairsForm && LegacyForm.mayBeOfFirstRelease() && hasTypeIds(json)) {
      return readWithTypeIds(json, staleFields).orElseThrow();
    }
    try {
      return (staleFields.isEmpty() ? getBinding() : getFilteringBinding(staleFields))
          .readValue(repairsForm ? unwrappedNames.addPrefixes(json) : json);
    } catch (DecodingException e) {
      return readWithTypeIds(json, staleFields).orElseThrow(() -> e);
    }
  }

  private Binding<T> getFilteringBinding(StaleFields staleFields) {
    return filteringBindings.computeIfAbsent(
        staleFields,
        _ ->
            createBinding(
                StaleFieldFilter.addFilter(createMapper(/* isKey= */ false), staleFields)));
  }

  /**
   * A type ID is also valid as an element of an untyped list, so only its writer tells them apart.
   */
  private boolean hasTypeIds(Bytes json) {
    return readWithTypeIds(json, StaleFields.NONE)
        .filter(
            value -> json.equals(Bytes.wrap(plainMapper.writerFor(type).writeValueAsBytes(value))))
        .filter(
            value ->
                !json.equals(
                    Bytes.wrap(SubclassCheck.writeUncheckedValue(value, getBinding()::writeValue))))
        .isPresent();
  }

  /** Release 0.1.0 stored the type IDs of default typing, which {@link TypeTags} does not read. */
  private Optional<T> readWithTypeIds(Bytes json, StaleFields staleFields) {
    if (FirstRelease.isEmulated()
        || plainMapper.deserializationConfig().getDefaultTyper(null) == null) {
      return Optional.empty();
    }
    try {
      return Optional.ofNullable(
          filteringPlainMappers
              .computeIfAbsent(
                  staleFields, _ -> StaleFieldFilter.addFilter(plainMapper, staleFields))
              .readValue(json.toByteArray(), type));
    } catch (JacksonException _) {
      return Optional.empty();
    }
  }

  private ObjectMapper createMapper(boolean isKey) {
    MapperBuilder<?, ?> builder = plainMapper.rebuild();
    UnaryOperator<ValueSerializer<Object>> annotatedWrapper = UnaryOperator.identity();
    AnnotatedReaders.register(builder);
    PresentationRules.registerReaders(builder);
    if (!isKey) {
      builder.addModule(NestedUnwrapping.createModule(() -> {}));
      PresentationRules.registerWriters(
          builder, BoundProperties.findProperties(type, plainMapper), times);
      annotatedWrapper = annotated -> PresentationRules.wrapAnnotatedWriter(annotated, times);
    }
    // The first module's serializer is the outermost, and so decides on the order.
    builder.addModules(
        ContainerOrder.createModule(type, /* isStored= */ true),
        TimePatterns.createModule(/* isStored= */ true, plainMapper));
    TypeTags.register(ExactStoredValues.configure(builder), classLoader);
    SubclassCheck.register(builder, type, annotatedWrapper);
    return builder.build();
  }

  /** Returns a binding that reads all that it can write. */
  private Binding<T> createBinding(ObjectMapper mapper) {
    if (!(mapper.tokenStreamFactory() instanceof JsonFactory limited)) {
      return new Binding<>(type, mapper, plainMapper);
    }
    JsonFactory unlimited = limited.rebuild().streamReadConstraints(NO_LIMITS).build();
    return new Binding<>(
        type,
        mapper,
        plainMapper,
        json ->
            unlimited.createParser(
                mapper._deserializationContext(), unescapeSurrogates(json.decodeUtf8())));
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
                                && LegacyJson.class.getClassLoader().equals(loader.getParent()))
                    .findFirst())
        .orElse(LegacyJson.class.getClassLoader());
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

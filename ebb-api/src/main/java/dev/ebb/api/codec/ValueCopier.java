package dev.ebb.api.codec;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives each key its own copy of a default value. It walks the same fields and containers as a
 * derived codec, but keeps an immutable part identical, and allows a null that the codec rejects.
 * Pipelines have no use for this class.
 */
public final class ValueCopier {
  private static final String PATH = "a default value";

  /** Unlike the unmodifiable views of {@link Collections}, these have no backing collection. */
  private static final Set<Class<?>> IMMUTABLE_CONTAINER_CLASSES =
      Stream.of(
              List.of(),
              List.of(0),
              Set.of(),
              Set.of(0),
              Map.of(),
              Map.of(0, 0),
              Collections.emptyList(),
              Collections.emptySet(),
              Collections.emptyMap(),
              Collections.singletonList(0),
              Collections.singleton(0),
              Collections.singletonMap(0, 0))
          .map(Object::getClass)
          .collect(Collectors.toSet());

  /**
   * Pipelines may compare a value that has only these by identity. They may modify the copies of
   * the other immutable containers, as they may the containers that a codec decodes.
   */
  private static final Set<Class<?>> SHARED_CONTAINER_CLASSES =
      Set.of(List.of().getClass(), List.of(0).getClass(), Map.of().getClass());

  private static final ClassValue<Optional<ClassFields>> CLASS_FIELDS =
      new ClassValue<>() {
        @Override
        protected Optional<ClassFields> computeValue(Class<?> type) {
          return ClassFields.findProblem(type).isPresent()
              ? Optional.empty()
              : Optional.of(new ClassFields(type, _ -> true));
        }
      };

  private final IdentityHashMap<Object, Object> copiesByOriginal = new IdentityHashMap<>(4);

  /** Only a custom codec knows which fields of its classes are caches or shared constants. */
  private final boolean copiesPlainClasses;

  /** It retains the pipeline's classes, so it must not be static. */
  private final Codec<Object> sortCodec;

  private ValueCopier(boolean copiesPlainClasses, Codec<Object> sortCodec) {
    this.sortCodec = sortCodec;
    this.copiesPlainClasses = copiesPlainClasses;
  }

  /** Returns a source of copies. It uses {@code codec} if {@code value} has an unknown part. */
  @SuppressWarnings("unchecked") // A copy has the declared type of its original.
  public static <V> Supplier<V> createFactory(V value, Codec<V> codec) {
    if (isConstant(value, SHARED_CONTAINER_CLASSES, 0)) {
      return () -> value;
    }
    boolean isDerived =
        codec
            .getSchema()
            .streamParts()
            .noneMatch(part -> part instanceof Schema.Opaque || part instanceof Schema.Document);
    Codec<Object> sortCodec = Codecs.ofFields(Object.class);
    Supplier<V> factory =
        () -> (V) Objects.requireNonNull(new ValueCopier(isDerived, sortCodec).copyValue(value));
    try {
      var _ = factory.get();
      return factory;
    } catch (UnsupportedTypeException | DecodingException _) {
      return () -> codec.fromByteArray(codec.toByteArray(value));
    }
  }

  private static boolean isConstant(
      @Nullable Object value, Set<Class<?>> containerClasses, int depth) {
    if (value == null || BuiltInType.isImmutableLeaf(value.getClass())) {
      return true;
    }
    Predicate<Object> elementCheck =
        element -> isConstant(element, IMMUTABLE_CONTAINER_CLASSES, depth + 1);
    Predicate<Field> fieldCheck =
        field ->
            Modifier.isFinal(field.getModifiers())
                && isConstant(ClassFields.readField(field, value), containerClasses, depth + 1);
    Class<?> type = value.getClass();
    return depth < ObjectTable.MAX_DEPTH
        && switch (value) {
          case Collection<?> elements ->
              containerClasses.contains(type) && elements.stream().allMatch(elementCheck);
          case Map<?, ?> map ->
              containerClasses.contains(type)
                  && Stream.concat(map.keySet().stream(), map.values().stream())
                      .allMatch(elementCheck);
          case Optional<?> optional -> optional.stream().allMatch(elementCheck);
          default ->
              type.isArray()
                  ? Array.getLength(value) == 0
                  : CLASS_FIELDS
                      .get(type)
                      .filter(fields -> fields.getFields().stream().allMatch(fieldCheck))
                      .isPresent();
        };
  }

  private @Nullable Object copyValue(@Nullable Object value) {
    boolean isContainer = value instanceof Collection || value instanceof Map;
    if (value == null || (!isContainer && isConstant(value, SHARED_CONTAINER_CLASSES, 0))) {
      return value;
    }
    Object copy = copiesByOriginal.get(value);
    if (copy == null) {
      copy =
          switch (value) {
            case Collection<?> elements -> copyCollection(elements);
            case Map<?, ?> map -> copyMap(map);
            case Optional<?> optional -> optional.map(this::copyValue);
            default -> value.getClass().isArray() ? copyArray(value) : copyObject(value);
          };
      if (!isContainer || ContainerKind.isModifiable(value)) {
        copiesByOriginal.put(value, copy);
      }
    }
    return copy;
  }

  private Object copyCollection(Collection<?> elements) {
    if (elements instanceof EnumSet<?> constants) {
      return constants.clone();
    }
    ContainerKind kind = classifyContainer(elements);
    var copies = new ArrayList<Object>(elements.size());
    orderElements(elements, kind).forEach(element -> copies.add(copyValue(element)));
    return kind == ContainerKind.HASH_SET && ElementOrder.hasContentHash(copies)
        ? new HashSet<>(copies)
        : kind.createCollection(Object.class, copies);
  }

  @SuppressWarnings("unchecked") // The clone gets the same keys.
  private Object copyMap(Map<?, ?> map) {
    ContainerKind kind = classifyContainer(map);
    Map<Object, Object> copy;
    if (map instanceof EnumMap<?, ?> byConstant) {
      copy = (Map<Object, Object>) (Map<?, ?>) byConstant.clone();
    } else {
      copy =
          kind == ContainerKind.HASH_MAP && ElementOrder.hasContentHash(map.keySet())
              ? new HashMap<>()
              : kind.createMap(Object.class);
    }
    // A lookup would reorder a map in access order.
    Map<?, ?> valuesByKey = new HashMap<>(map);
    orderElements(map.keySet(), kind)
        .forEach(key -> copy.put(copyValue(key), copyValue(valuesByKey.get(key))));
    return copy;
  }

  private Object copyArray(Object array) {
    int length = Array.getLength(array);
    Object copy = Array.newInstance(array.getClass().getComponentType(), length);
    System.arraycopy(array, 0, copy, 0, length);
    if (copy instanceof Object[] elements) {
      Arrays.setAll(elements, index -> copyValue(elements[index]));
    }
    return copy;
  }

  private Object copyObject(Object value) {
    Class<?> type = value.getClass();
    BuiltInType builtIn = BuiltInType.findType(type).orElse(null);
    if (builtIn != null) {
      return builtIn.codec().fromByteArray(builtIn.codec().toByteArray(value));
    }
    ClassFields fields =
        CLASS_FIELDS
            .get(type)
            .filter(_ -> type.isRecord() || copiesPlainClasses)
            .orElseThrow(() -> new UnsupportedTypeException(PATH, type + " is unknown"));
    if (type.isRecord()) {
      return fields.createInstance(
          fields.getFields().stream()
              .map(field -> copyValue(ClassFields.readField(field, value)))
              .toArray());
    }
    Object copy = fields.createInstance();
    copiesByOriginal.put(value, copy);
    for (Field field : fields.getFields()) {
      ClassFields.writeField(field, copy, copyValue(ClassFields.readField(field, value)));
    }
    return copy;
  }

  /** Only the codec knows whether a declared type allows a copy of another class. */
  private static ContainerKind classifyContainer(Object container) {
    Class<?> type = container.getClass();
    ContainerKind kind = ContainerKind.classifyValue(container, PATH);
    if (!kind.hasClass(type)
        && (Modifier.isPublic(type.getModifiers()) || !ClassFields.isJdkClass(type))) {
      throw new UnsupportedTypeException(PATH, type + " is unknown");
    }
    return kind;
  }

  private Collection<?> orderElements(Collection<?> elements, ContainerKind kind) {
    return kind.isUnordered()
        ? ElementOrder.<Object>sortItems(
                elements,
                element -> element,
                element -> sortCodec.toByteArray(Optional.ofNullable(element)))
            .stream()
            .map(ElementOrder.Sorted::item)
            .toList()
        : elements;
  }
}

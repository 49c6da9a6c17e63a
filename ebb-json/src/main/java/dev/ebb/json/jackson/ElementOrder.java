package dev.ebb.json.jackson;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Currency;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.Spliterator;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.type.TypeFactory;
import tools.jackson.databind.util.ClassUtil;

/** Orders values by their content, and tells whose hash codes differ between processes. */
public final class ElementOrder {
  /** Bounds the traversal of a cyclic value. */
  private static final int MAX_DEPTH = 8;

  private static final int DEFAULT_HASH_CAPACITY = 16;
  private static final double DEFAULT_LOAD_FACTOR = 0.75;

  private static final ClassValue<List<Field>> INSTANCE_FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return Stream.<Class<?>>iterate(
                  type, each -> each != null && !ClassUtil.isJDKClass(each), Class::getSuperclass)
              .flatMap(each -> Arrays.stream(each.getDeclaredFields()))
              .filter(field -> !Modifier.isStatic(field.getModifiers()))
              .filter(field -> !field.isSynthetic() && field.trySetAccessible())
              .sorted(Comparator.comparing(Field::getName))
              .toList();
        }
      };

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return listInstanceFields(type).stream()
              .filter(field -> !Modifier.isTransient(field.getModifiers()))
              .toList();
        }
      };

  /**
   * Other fields only break ties: they may differ in a replay, or a custom mapper may show them.
   */
  private static final SerializedFields SORT_FIELDS = new SerializedFields(JsonMapper::new);

  private static final ClassValue<Method> HASH_CODE_METHODS =
      new ClassValue<>() {
        @Override
        protected Method computeValue(Class<?> type) {
          return findHashCode(type);
        }
      };

  private record SortEntry<E extends @Nullable Object>(String sortKey, E element) {}

  private ElementOrder() {}

  /** Returns {@code elements} in an order that is the same in every process. */
  public static <E extends @Nullable Object> List<E> sortElements(Collection<E> elements) {
    return elements.stream()
        .map(element -> new SortEntry<>(createSortKey(element, MAX_DEPTH), element))
        .sorted(
            Comparator.comparing(SortEntry<E>::sortKey)
                .thenComparing(
                    entry ->
                        describeContent(
                            entry.element, Collections.newSetFromMap(new IdentityHashMap<>()))))
        .map(SortEntry::element)
        .toList();
  }

  /**
   * Returns {@code elements} in the order of the buckets of a default {@link HashSet}, and sorted
   * within each. A real bucket has the order of insertion, which is random for a copy of {@code
   * Set.of}.
   */
  static <E extends @Nullable Object> List<E> sortWithinBuckets(Collection<E> elements) {
    long capacity = DEFAULT_HASH_CAPACITY;
    while (elements.size() > capacity * DEFAULT_LOAD_FACTOR) {
      capacity *= 2;
    }
    var buckets = new TreeMap<Long, List<E>>();
    for (E element : elements) {
      int hash = Objects.hashCode(element);
      buckets
          .computeIfAbsent((hash ^ (hash >>> 16)) & (capacity - 1), _ -> new ArrayList<>())
          .add(element);
    }
    var sorted = new ArrayList<E>(elements.size());
    buckets
        .values()
        .forEach(bucket -> sorted.addAll(bucket.size() == 1 ? bucket : sortElements(bucket)));
    return sorted;
  }

  public static boolean hasEncounterOrder(Collection<?> collection) {
    return collection.spliterator().hasCharacteristics(Spliterator.ORDERED);
  }

  /** Returns whether the hash code of {@code value} certainly differs between processes. */
  public static boolean hasIdentityHash(@Nullable Object value) {
    return switch (value) {
      case null -> false;
      case Record _
          when !Modifier.isFinal(HASH_CODE_METHODS.get(value.getClass()).getModifiers()) ->
          false; // Only the implicit method is known to use every component.
      case Record _, Collection<?> _, Map<?, ?> _, Optional<?> _ ->
          listParts(value).anyMatch(ElementOrder::hasIdentityHash);
      default -> !overridesHashCode(value.getClass());
    };
  }

  /** Returns whether no part of any of {@code values} has an identity hash code. */
  static boolean haveContentHashes(Collection<?> values) {
    Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    return values.stream().allMatch(value -> hasContentHash(value, false, visited));
  }

  /** {@code isExplicit} is true within a {@code hashCode} that was written by hand. */
  private static boolean hasContentHash(
      @Nullable Object value, boolean isExplicit, Set<Object> visited) {
    if (value == null || value instanceof String) {
      return true;
    }
    Class<?> type = value.getClass();
    if (type.isArray() ? !isExplicit : !overridesHashCode(type)) {
      return false;
    }
    boolean hasExplicitHash =
        !ClassUtil.isJDKClass(type)
            && !(type.isRecord() && Modifier.isFinal(HASH_CODE_METHODS.get(type).getModifiers()));
    return !visited.add(value)
        || listParts(value).allMatch(part -> hasContentHash(part, hasExplicitHash, visited));
  }

  /** Returns whether the hash code of a value that is declared as {@code type} may do so. */
  static boolean mayHaveIdentityHash(JavaType type, TypeFactory types) {
    return mayHaveIdentityHash(type, types, new HashSet<>());
  }

  private static boolean mayHaveIdentityHash(
      JavaType type, TypeFactory types, Set<Class<?>> visitedClasses) {
    Class<?> rawClass = type.getRawClass();
    if (type.getContentType() != null && !type.isArrayType()) {
      return (type.isMapLikeType() && mayHaveIdentityHash(type.getKeyType(), types, visitedClasses))
          || mayHaveIdentityHash(type.getContentType(), types, visitedClasses);
    }
    if (type.isPrimitive() || !visitedClasses.add(rawClass)) {
      return false;
    }
    return type.isArrayType()
        || type.isAbstract()
        || !overridesHashCode(rawClass)
        || FIELDS.get(rawClass).stream()
            .map(field -> types.constructType(field.getGenericType()))
            .anyMatch(fieldType -> mayHaveIdentityHash(fieldType, types, visitedClasses));
  }

  private static boolean overridesHashCode(Class<?> type) {
    Class<?> owner = HASH_CODE_METHODS.get(type).getDeclaringClass();
    return owner != Object.class && owner != Enum.class;
  }

  /** Returns whether {@code value} is of a JDK class whose {@code toString} shows its content. */
  private static boolean hasContentText(Object value) {
    return ClassUtil.isJDKClass(value.getClass())
        && switch (value) {
          case Currency _, Class<?> _, Pattern _, Number _, AtomicBoolean _, CharSequence _ -> true;
          default -> overridesHashCode(value.getClass());
        };
  }

  private static Method findHashCode(Class<?> type) {
    try {
      return type.getMethod("hashCode");
    } catch (NoSuchMethodException e) {
      throw new IllegalArgumentException("type must be a class, but is " + type, e);
    }
  }

  @SuppressWarnings("EnumOrdinal") // It is the order of an EnumSet.
  private static String createSortKey(@Nullable Object value, int depth) {
    return switch (value) {
      case null -> "";
      case String text -> text;
      case Enum<?> constant -> createSortKey(constant.ordinal()) + value;
      case Byte _, Short _, Integer _, Long _ ->
          createSortKey(((Number) value).longValue()) + value.getClass().getName();
      case Collection<?> collection when depth > 0 && !hasEncounterOrder(collection) ->
          createSortKeys(value, depth).sorted().collect(Collectors.joining("\0"));
      case Map<?, ?> _ when depth > 0 ->
          createSortKeys(value, depth).sorted().collect(Collectors.joining("\0"));
      case Collection<?> _, Map<?, ?> _, Map.Entry<?, ?> _, Optional<?> _ ->
          joinSortKeys(value, depth);
      default ->
          hasContentText(value)
              ? value.toString()
              : joinSortKeys(value, depth) + '\0' + value.getClass().getName();
    };
  }

  /** Unlike a sort key, the result shows each part's class and bounds, at any depth. */
  private static String describeContent(@Nullable Object value, Set<Object> ancestors) {
    if (value == null || !ancestors.add(value)) {
      return "";
    }
    String kind =
        switch (value) {
          case Set<?> _ -> "set";
          case Map<?, ?> _ -> "map";
          case Collection<?> _, Map.Entry<?, ?> _, Optional<?> _ -> "list";
          default -> value.getClass().getName();
        };
    boolean isScalar = kind.equals(value.getClass().getName()) && hasContentText(value);
    Stream<String> parts =
        isScalar || value instanceof Enum
            ? Stream.of(value.toString())
            : listParts(value).map(part -> describeContent(part, ancestors));
    String content =
        (value instanceof Set || value instanceof Map ? parts.sorted() : parts)
            .map(part -> part.length() + ":" + part)
            .collect(Collectors.joining());
    ancestors.remove(value);
    return kind + ' ' + content;
  }

  private static String createSortKey(long number) {
    return HexFormat.of().toHexDigits(number ^ Long.MIN_VALUE);
  }

  private static String joinSortKeys(Object value, int depth) {
    return depth == 0 ? "" : createSortKeys(value, depth).collect(Collectors.joining("\0"));
  }

  private static Stream<String> createSortKeys(Object value, int depth) {
    return listParts(value, SORT_FIELDS).map(part -> createSortKey(part, depth - 1));
  }

  private static Stream<?> listParts(Object value) {
    return listParts(value, FIELDS);
  }

  private static Stream<?> listParts(Object value, ClassValue<List<Field>> fieldsByClass) {
    return switch (value) {
      case Collection<?> collection -> collection.stream();
      case Map<?, ?> map ->
          map.entrySet().stream().map(entry -> Arrays.asList(entry.getKey(), entry.getValue()));
      case Map.Entry<?, ?> entry -> Stream.of(entry.getKey(), entry.getValue());
      case Optional<?> optional -> optional.stream();
      case AtomicReference<?> reference -> Stream.ofNullable(reference.get());
      default ->
          value.getClass().isArray()
              ? IntStream.range(0, Array.getLength(value))
                  .mapToObj(index -> Array.get(value, index))
              : readFields(value, fieldsByClass.get(value.getClass())).stream();
    };
  }

  /**
   * Returns the instance fields that {@code type} has outside the JDK, in the order of their names.
   */
  public static List<Field> listFields(Class<?> type) {
    return FIELDS.get(type);
  }

  /** Like {@link #listFields}, with the transient fields. */
  public static List<Field> listInstanceFields(Class<?> type) {
    return INSTANCE_FIELDS.get(type);
  }

  public static List<@Nullable Object> readFields(Object value, List<Field> fields) {
    var values = new ArrayList<@Nullable Object>();
    for (Field field : fields) {
      try {
        values.add(field.get(value));
      } catch (IllegalAccessException e) {
        throw new IllegalStateException("cannot read field " + field, e);
      }
    }
    return values;
  }
}

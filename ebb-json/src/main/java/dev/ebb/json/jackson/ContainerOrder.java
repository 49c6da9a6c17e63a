package dev.ebb.json.jackson;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import dev.ebb.api.codec.KeyEncoding;
import dev.ebb.api.codec.SinkEncoding;
import dev.ebb.api.codec.UnorderedContainer;
import dev.ebb.api.codec.UnorderedMap;
import dev.ebb.api.codec.UnorderedSet;
import java.math.BigDecimal;
import java.util.AbstractSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Hashtable;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.AbstractTypeResolver;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.jdk.CollectionSerializer;
import tools.jackson.databind.ser.jdk.MapSerializer;
import tools.jackson.databind.ser.jdk.StringCollectionSerializer;
import tools.jackson.databind.type.CollectionType;
import tools.jackson.databind.type.MapType;
import tools.jackson.databind.type.TypeFactory;
import tools.jackson.databind.util.ClassUtil;

/**
 * Gives sets and maps the same order in every process, when they are read and when they are
 * written. In a key, the order depends only on the content, as does that of a hash table in a sink.
 * Elsewhere, an order of content hashes must stay: a key's text, and so its shard, may show it.
 */
public final class ContainerOrder {
  /** Iterates in the order of the input, but is written like any set without an order. */
  static final class ParsedSet<E> extends UnorderedSet<E> {
    ParsedSet() {
      super(/* isHashTable= */ true);
    }
  }

  /** Iterates in the order of the input, but has the type ID of a {@link HashMap}. */
  static final class ParsedMap<K, V> extends UnorderedMap<K, V> {
    ParsedMap() {
      super(/* isHashTable= */ true);
    }
  }

  /** Unlike {@link Set#of()}, they iterate in an order that has no random part. */
  private static final Set<Class<?>> HASH_TABLES =
      Set.of(HashMap.class, ConcurrentHashMap.class, Hashtable.class, WeakHashMap.class);

  private ContainerOrder() {}

  /**
   * Returns the module for a format of {@code rootType}.
   *
   * @param isStored whether a map that is declared as a {@link SequencedMap} keeps its order
   */
  public static JacksonModule createModule(Class<?> rootType, boolean isStored) {
    var modifier =
        new ValueSerializerModifier() {
          @Override
          public ValueSerializer<?> modifyCollectionSerializer(
              SerializationConfig config,
              CollectionType type,
              BeanDescription.Supplier description,
              ValueSerializer<?> standard) {
            return ClassUtil.isJDKClass(type.getRawClass())
                    || standard instanceof CollectionSerializer
                    || standard instanceof StringCollectionSerializer
                ? wrapCollectionSerializer(standard, type)
                : standard;
          }

          @Override
          public ValueSerializer<?> modifyMapSerializer(
              SerializationConfig config,
              MapType type,
              BeanDescription.Supplier description,
              ValueSerializer<?> standard) {
            return new MapWriter(standard, type, isStored ? rootType : null, false, false);
          }
        };
    return new SimpleModule(ContainerOrder.class.getName()) {
      @Override
      public void setupModule(SetupContext context) {
        context
            .addSerializerModifier(modifier)
            .addSerializerModifier(new AnyGetterOrder())
            .addDeserializerModifier(new HashOrderRestorer())
            .addAbstractTypeResolver(new TypeSelector());
      }
    };
  }

  /** Returns {@code set}, or a copy in the order in which it is written. */
  public static Set<?> orderSet(Set<?> set) {
    if (KeyEncoding.isActive() || SetWriter.needsSorting(set)) {
      countWrite(UnorderedContainer.RANDOMIZED, set);
      return new LinkedHashSet<>(ElementOrder.sortElements(set));
    }
    Set<?> ordered = set instanceof UnorderedSet ? HashOrderRestorer.copyToHashSet(set) : set;
    if (!isHashTable(ordered) && !isHashSetSubclass(ordered)) {
      return ordered;
    }
    countWrite(UnorderedContainer.HASHED, set);
    return SinkEncoding.isActive()
        ? new LinkedHashSet<>(normalizeHashOrder(ordered, ordered))
        : ordered;
  }

  /** Only in a subclass have elements with identity hash codes not been sorted already. */
  private static List<?> normalizeHashOrder(Object table, Set<?> elements) {
    return ClassUtil.isJDKClass(table.getClass()) || ElementOrder.haveContentHashes(elements)
        ? ElementOrder.sortWithinBuckets(elements)
        : ElementOrder.sortElements(elements);
  }

  /** Returns a function that orders the maps of {@code property} for {@code standard}. */
  static UnaryOperator<Map<?, ?>> createMapOrderer(
      ValueSerializer<?> standard,
      JavaType type,
      BeanProperty property,
      SerializationConfig config) {
    var writer =
        new MapWriter(
            standard, type, null, false, MapWriter.hasSortingAnnotation(property, config));
    return map -> writer.orderEntries(map, config);
  }

  private static void countWrite(UnorderedContainer kind, Set<?> elements) {
    if (elements.size() > 1 && !KeyEncoding.isActive()) {
      kind.countWrite();
    }
  }

  private static ValueSerializer<?> wrapCollectionSerializer(
      ValueSerializer<?> standard, JavaType type) {
    return type.isTypeOrSubTypeOf(List.class) || type.isTypeOrSubTypeOf(EnumSet.class)
        ? standard
        : new SetWriter(standard, type);
  }

  /** An unmodifiable view hides the class of its set, but not that of the spliterator. */
  private static boolean isHashTable(Set<?> set) {
    return ClassUtil.isJDKClass(set.getClass())
        && (HASH_TABLES.contains(set.spliterator().getClass().getNestHost())
            || HASH_TABLES.contains(set.iterator().getClass().getNestHost()));
  }

  private static boolean isHashSetSubclass(Set<?> set) {
    return set instanceof HashSet && set.iterator().getClass().getNestHost() == HashMap.class;
  }

  private static boolean isImmutableCollection(Object container) {
    return container.getClass().getNestHost() == Set.of().getClass().getNestHost();
  }

  /** Replaces a hash table whose order could depend on identity hash codes, such as an enum's. */
  private static final class TypeSelector extends AbstractTypeResolver {
    @Override
    public @Nullable JavaType findTypeMapping(DeserializationConfig config, JavaType type) {
      for (AbstractTypeResolver other : config.abstractTypeResolvers()) {
        if (!(other instanceof TypeSelector) && other.findTypeMapping(config, type) != null) {
          return null;
        }
      }
      TypeFactory types = config.getTypeFactory();
      if (type.hasRawClass(HashMap.class)) {
        return ElementOrder.mayHaveIdentityHash(type.getKeyType(), types)
            ? types.constructSpecializedType(type, ParsedMap.class, true)
            : null;
      }
      // Jackson reads a Set of an enum as an EnumSet.
      boolean isHashSet =
          type.hasRawClass(HashSet.class)
              || type.hasRawClass(AbstractSet.class)
              || (type.hasRawClass(Set.class)
                  && !(type.getContentType().isEnumType()
                      && type.getContentType().getValueHandler() == null));
      return isHashSet && ElementOrder.mayHaveIdentityHash(type.getContentType(), types)
          ? types.constructSpecializedType(type, ParsedSet.class, true)
          : null;
    }
  }

  private static final class SetWriter extends OrderingWriter {
    SetWriter(ValueSerializer<?> standard, JavaType type) {
      super(standard, type);
    }

    @Override
    OrderingWriter withStandard(ValueSerializer<?> newStandard) {
      return new SetWriter(newStandard, type);
    }

    @Override
    Object orderElements(Object container, SerializationContext context) {
      return container instanceof Set<?> set ? orderSet(set) : container;
    }

    private static boolean needsSorting(Set<?> set) {
      if (set instanceof UnorderedSet<?> unordered && !unordered.isHashTable()) {
        return true;
      }
      if (set instanceof UnorderedSet || isHashTable(set)) {
        return !ElementOrder.haveContentHashes(set);
      }
      return !(set instanceof EnumSet
          || set instanceof CopyOnWriteArraySet
          || ElementOrder.hasEncounterOrder(set)
          || !ClassUtil.isJDKClass(set.getClass()));
    }
  }

  private static final class MapWriter extends OrderingWriter {
    /** Null in a message. */
    private final @Nullable Class<?> storedRootType;

    private final boolean isDeclaredSequenced;
    private final boolean isDeclaredSorted;

    MapWriter(
        ValueSerializer<?> standard,
        JavaType type,
        @Nullable Class<?> storedRootType,
        boolean isDeclaredSequenced,
        boolean isDeclaredSorted) {
      super(standard, type);
      this.storedRootType = storedRootType;
      this.isDeclaredSequenced = isDeclaredSequenced;
      this.isDeclaredSorted = isDeclaredSorted;
    }

    @Override
    OrderingWriter withStandard(ValueSerializer<?> newStandard) {
      return new MapWriter(
          newStandard, type, storedRootType, isDeclaredSequenced, isDeclaredSorted);
    }

    @Override
    public ValueSerializer<?> createContextual(
        SerializationContext context, @Nullable BeanProperty property) {
      boolean isSequenced = false;
      if (storedRootType != null) {
        JavaType declared =
            property == null ? context.constructType(storedRootType) : property.getType();
        // A property also stands for the containers within it.
        while (countContainerLevels(declared) > countContainerLevels(type)) {
          declared = declared.getContentType();
        }
        isSequenced = declared.isTypeOrSubTypeOf(SequencedMap.class);
      }
      return new MapWriter(
          context.handleSecondaryContextualization(standard, property),
          type,
          storedRootType,
          isSequenced,
          property != null && hasSortingAnnotation(property, context.getConfig()));
    }

    private static boolean hasSortingAnnotation(BeanProperty property, SerializationConfig config) {
      JsonPropertyOrder order = property.getAnnotation(JsonPropertyOrder.class);
      JsonFormat.Value format = property.findPropertyFormat(config, Map.class);
      return Objects.requireNonNullElse(
          format.getFeature(JsonFormat.Feature.WRITE_SORTED_MAP_ENTRIES),
          order != null && order.alphabetic());
    }

    @Override
    Object orderElements(Object container, SerializationContext context) {
      return orderEntries((Map<?, ?>) container, context.getConfig());
    }

    private Map<?, ?> orderEntries(Map<?, ?> map, SerializationConfig config) {
      if (map.getClass() == UnorderedMap.class) {
        // A decoded map is written like the one that was encoded.
        return orderEntries(
            ((UnorderedMap<?, ?>) map).isHashTable()
                    || map.containsKey(null)
                    || map.containsValue(null)
                ? new HashMap<>(map)
                : Map.copyOf(map),
            config);
      }
      if (map.size() > 1
          && KeyEncoding.isActive()
          && (ClassUtil.isJDKClass(type.getRawClass())
              || map.getClass().getTypeParameters().length == 2)) {
        return copyInOrder(map, ElementOrder.sortElements(map.keySet()));
      }
      if (map.size() < 2 || map instanceof SortedMap) {
        return map;
      }
      if (isDeclaredSequenced && map instanceof SequencedMap && !KeyEncoding.isActive()) {
        return copyInOrder(map, map.keySet());
      }
      boolean isSortedByJackson =
          type.getKeyType().hasRawClass(BigDecimal.class)
              || ((isDeclaredSorted
                      || config.isEnabled(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS))
                  && map.keySet().iterator().next() instanceof Comparable);
      boolean isReproducible =
          isSortedByJackson
              || ElementOrder.hasEncounterOrder(map.entrySet())
              || !ClassUtil.isJDKClass(map.getClass())
              || !(isImmutableCollection(map) || ElementOrder.hasIdentityHash(map.keySet()));
      if (!isReproducible) {
        countWrite(UnorderedContainer.RANDOMIZED, map.keySet());
        return copyInOrder(map, ElementOrder.sortElements(map.keySet()));
      }
      if (isSortedByJackson || !acceptsCopyOf(map) || !isHashTable(map.keySet())) {
        return map;
      }
      countWrite(UnorderedContainer.HASHED, map.keySet());
      return SinkEncoding.isActive()
          ? copyInOrder(map, normalizeHashOrder(map, map.keySet()))
          : map;
    }

    /** A subclass may have its own serializer, or its own view of the entries. */
    private boolean acceptsCopyOf(Map<?, ?> map) {
      return ClassUtil.isJDKClass(map.getClass())
          || ((ValueSerializer<?>) standard instanceof MapSerializer
              && inheritsViews(map.getClass()));
    }

    private static boolean inheritsViews(Class<?> mapClass) {
      try {
        return Stream.of(
                mapClass.getMethod("entrySet"),
                mapClass.getMethod("keySet"),
                mapClass.getMethod("forEach", BiConsumer.class))
            .allMatch(method -> ClassUtil.isJDKClass(method.getDeclaringClass()));
      } catch (NoSuchMethodException e) {
        throw new IllegalArgumentException("mapClass is not a Map: " + mapClass.getName(), e);
      }
    }

    /** Jackson sorts every map but a sorted one. */
    private static SortedMap<Object, Object> copyInOrder(Map<?, ?> map, Collection<?> keys) {
      var indexes = new HashMap<Object, Integer>();
      keys.forEach(key -> indexes.put(key, indexes.size()));
      var copy =
          new TreeMap<Object, Object>(Comparator.comparing(key -> indexes.getOrDefault(key, -1)));
      map.forEach(copy::put);
      return copy;
    }

    private static int countContainerLevels(JavaType type) {
      JavaType content = type.getContentType();
      return content == null ? 0 : 1 + countContainerLevels(content);
    }
  }
}

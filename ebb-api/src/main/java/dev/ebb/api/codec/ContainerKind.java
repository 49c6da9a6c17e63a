package dev.ebb.api.codec;

import dev.ebb.api.compat.CodecRules;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Hashtable;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.Spliterator;
import java.util.Stack;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.Vector;
import java.util.WeakHashMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a collection or a map orders its elements. Each kind is decoded as a modifiable container
 * that goes on ordering them in that way.
 */
@SuppressWarnings({"JdkObsolete", "ImmutableEnumChecker", "EnumOrdinal"})
enum ContainerKind {
  // Values store the ordinal, so append new constants. The first that fits a type is its default.
  LIST(ArrayList.class, _ -> new ArrayList<>()),
  LINKED_LIST(LinkedList.class, _ -> new LinkedList<>()),
  ARRAY_DEQUE(ArrayDeque.class, _ -> new ArrayDeque<>()),
  HEAP(PriorityQueue.class, _ -> new PriorityQueue<>()),
  REVERSE_HEAP(PriorityQueue.class, _ -> new PriorityQueue<>(Collections.reverseOrder())),
  HASH_SET(HashSet.class, _ -> new UnorderedSet<>(/* isHashTable= */ true)),
  UNORDERED_SET(HashSet.class, _ -> new UnorderedSet<>(/* isHashTable= */ false)),
  LINKED_SET(LinkedHashSet.class, _ -> new LinkedHashSet<>()),
  TREE_SET(TreeSet.class, _ -> new TreeSet<>()),
  REVERSE_TREE_SET(TreeSet.class, _ -> new TreeSet<>(Collections.reverseOrder())),
  ENUM_SET(EnumSet.class, ContainerKind::createEnumSet),
  HASH_MAP(HashMap.class, _ -> new UnorderedMap<>(/* isHashTable= */ true)),
  UNORDERED_MAP(HashMap.class, _ -> new UnorderedMap<>(/* isHashTable= */ false)),
  LINKED_MAP(LinkedHashMap.class, _ -> new LinkedHashMap<>()),
  ACCESS_ORDER_MAP(LinkedHashMap.class, _ -> new LinkedHashMap<>(16, 0.75f, true)),
  TREE_MAP(TreeMap.class, _ -> new TreeMap<>()),
  REVERSE_TREE_MAP(TreeMap.class, _ -> new TreeMap<>(Collections.reverseOrder())),
  ENUM_MAP(EnumMap.class, ContainerKind::createEnumMap),
  // Only a declared type selects the following kinds.
  STACK(Stack.class, _ -> new Stack<>()),
  COPY_ON_WRITE_LIST(CopyOnWriteArrayList.class, _ -> new CopyOnWriteArrayList<>()),
  CONCURRENT_HASH_MAP(ConcurrentHashMap.class, _ -> new ConcurrentHashMap<>());

  private static final List<ContainerKind> ALL = List.of(values());
  private static final Class<?> SET_FROM_MAP_CLASS =
      Collections.newSetFromMap(new HashMap<>()).getClass();
  private static final int FIRST_NUMBER = Schema.ObjectOf.SUBCLASS_KIND + 1;

  /** Whether a class changes the behavior of a JDK container, as an LRU cache does. */
  private static final ClassValue<Boolean> IS_CUSTOMIZED =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          boolean hasMembers = false;
          Class<?> base = type;
          for (;
              !ClassFields.isJdkClass(base)
                  && base != UnorderedSet.class
                  && base != UnorderedMap.class;
              base = base.getSuperclass()) {
            hasMembers |=
                Stream.<java.lang.reflect.Member>concat(
                        Arrays.stream(base.getDeclaredFields()),
                        Arrays.stream(base.getDeclaredMethods()))
                    .anyMatch(
                        member ->
                            !member.isSynthetic() && !Modifier.isStatic(member.getModifiers()));
          }
          return (hasMembers && base != Object.class && !Modifier.isAbstract(base.getModifiers()))
              || (hasMembers && Queue.class.isAssignableFrom(type))
              || base == IdentityHashMap.class
              || BlockingQueue.class.isAssignableFrom(base);
        }
      };

  /** Whether a class is one of the JDK's modifiable containers that no kind creates. */
  private static final ClassValue<Boolean> IS_OTHER_MODIFIABLE =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return Vector.class.isAssignableFrom(type)
              || Hashtable.class.isAssignableFrom(type)
              || type == WeakHashMap.class
              || type == SET_FROM_MAP_CLASS
              || type.getPackageName().equals("java.util.concurrent")
              || (type.getNestHost() == Collections.class
                  && type.getSimpleName().matches("(Synchronized|Checked).*"));
        }
      };

  private final Class<?> type;
  private final Function<Class<?>, Object> factory;

  ContainerKind(Class<?> type, Function<Class<?>, Object> factory) {
    this.type = type;
    this.factory = factory;
  }

  static Optional<ContainerKind> findDefault(Class<?> declaredType) {
    return ALL.stream().filter(kind -> declaredType.isAssignableFrom(kind.type)).findFirst();
  }

  /** Returns the kind with {@code number} if it fits {@code declaredType}, and else the default. */
  static ContainerKind fromNumber(int number, Class<?> declaredType) {
    int index = number - FIRST_NUMBER;
    return index >= 0 && index < ALL.size() && declaredType.isAssignableFrom(ALL.get(index).type)
        ? ALL.get(index)
        : findDefault(declaredType).orElseThrow();
  }

  static boolean isModifiable(Object container) {
    for (ContainerKind kind : ALL) {
      if (kind.type.isInstance(container)) {
        return true;
      }
    }
    return IS_OTHER_MODIFIABLE.get(container.getClass()) && !CodecRules.isFourthRelease();
  }

  /** Returns the kind in a key, which is the same for all containers that can be equal. */
  static ContainerKind classifyKey(Object container) {
    return container instanceof Map ? HASH_MAP : container instanceof Set ? HASH_SET : LIST;
  }

  /** Throws {@link UnsupportedTypeException} if no kind behaves like {@code container}. */
  static void requireStandardBehavior(Object container, String path) {
    // This wrapper hides whether its linked map evicts entries.
    boolean hidesBehavior =
        container.getClass() == SET_FROM_MAP_CLASS
            && ElementOrder.hasEncounterOrder((Set<?>) container);
    if (hidesBehavior
        || (container.getClass() != ArrayList.class && IS_CUSTOMIZED.get(container.getClass()))) {
      throw new UnsupportedTypeException(path, container.getClass().getName() + " has no codec");
    }
  }

  /** Throws {@link UnsupportedTypeException} if {@code container} has a custom comparator. */
  static ContainerKind classifyValue(Object container, String path) {
    return switch (container) {
      case Map<?, ?> map -> classifyMap(map, path);
      case Set<?> set -> classifySet(set, path);
      case ArrayDeque<?> _ -> ARRAY_DEQUE;
      case PriorityQueue<?> heap -> isReversed(heap.comparator(), path) ? REVERSE_HEAP : HEAP;
      case Queue<?> _ -> LINKED_LIST;
      default -> LIST;
    };
  }

  /** Like {@link #classifyValue}, but without the cost of finding a linked map's mode. */
  static boolean hasOrder(Map<?, ?> map, String path) {
    return map instanceof LinkedHashMap
        ? !(map instanceof UnorderedMap)
        : !classifyMap(map, path).isUnordered();
  }

  /** Returns the kind in the header of a {@link Schema.ObjectOf}. */
  int getNumber() {
    return FIRST_NUMBER + ordinal();
  }

  /** Without a declared enum, a tree has the order of an enum's container. */
  ContainerKind adaptToKeys(Class<?> keyClass) {
    return switch (this) {
      case ENUM_SET -> keyClass.isEnum() ? this : TREE_SET;
      case ENUM_MAP -> keyClass.isEnum() ? this : TREE_MAP;
      default -> this;
    };
  }

  boolean hasClass(Class<?> containerClass) {
    return type == containerClass;
  }

  boolean isUnordered() {
    return this == HASH_SET || this == UNORDERED_SET || this == HASH_MAP || this == UNORDERED_MAP;
  }

  @SuppressWarnings("unchecked") // The collection is new and empty.
  Collection<Object> createCollection(Class<?> elementClass, List<Object> elements) {
    // A key's text, and so its shard, may show the order of a real HashSet.
    Collection<Object> collection =
        this == HASH_SET
                && (elements.isEmpty()
                    ? BuiltInType.findType(elementClass).isPresent()
                    : ElementOrder.hasContentHash(elements))
            ? new HashSet<>()
            : (Collection<Object>) factory.apply(elementClass);
    collection.addAll(elements);
    return collection;
  }

  @SuppressWarnings("unchecked") // The map is new and empty.
  Map<Object, Object> createMap(Class<?> keyClass) {
    return (Map<Object, Object>) factory.apply(keyClass);
  }

  private static ContainerKind classifySet(Set<?> set, String path) {
    return switch (set) {
      case UnorderedSet<?> unordered -> unordered.isHashTable() ? HASH_SET : UNORDERED_SET;
      case SortedSet<?> sorted ->
          isReversed(sorted.comparator(), path) ? REVERSE_TREE_SET : TREE_SET;
      case EnumSet<?> _ -> ENUM_SET;
      case Set<?> view when set.spliterator().hasCharacteristics(Spliterator.SORTED) ->
          isReversed(view.spliterator().getComparator(), path) ? REVERSE_TREE_SET : TREE_SET;
      default ->
          ElementOrder.hasEncounterOrder(set)
              ? LINKED_SET
              : isHashTable(set) ? HASH_SET : UNORDERED_SET;
    };
  }

  private static ContainerKind classifyMap(Map<?, ?> map, String path) {
    return switch (map) {
      case UnorderedMap<?, ?> unordered -> unordered.isHashTable() ? HASH_MAP : UNORDERED_MAP;
      case SortedMap<?, ?> sorted ->
          isReversed(sorted.comparator(), path) ? REVERSE_TREE_MAP : TREE_MAP;
      case EnumMap<?, ?> _ -> ENUM_MAP;
      case LinkedHashMap<?, ?> linked -> hasAccessOrder(linked) ? ACCESS_ORDER_MAP : LINKED_MAP;
      case Map<?, ?> view when map.keySet().spliterator().hasCharacteristics(Spliterator.SORTED) ->
          isReversed(view.keySet().spliterator().getComparator(), path)
              ? REVERSE_TREE_MAP
              : TREE_MAP;
      default ->
          ElementOrder.hasEncounterOrder(map.keySet())
              ? LINKED_MAP
              : isHashTable(map.keySet()) ? HASH_MAP : UNORDERED_MAP;
    };
  }

  /** An unmodifiable view hides the class of its set, but not that of the spliterator. */
  private static boolean isHashTable(Set<?> set) {
    Class<?> owner = set.spliterator().getClass().getNestHost();
    return owner == HashMap.class || owner == ConcurrentHashMap.class;
  }

  /** No method reveals the mode, but a clone has it too. */
  @SuppressWarnings({"unchecked", "OverwrittenKey", "NonApiType"})
  private static boolean hasAccessOrder(LinkedHashMap<?, ?> map) {
    var probe = (Map<Object, Object>) map.clone();
    probe.clear();
    probe.put(0, 0);
    probe.put(1, 1);
    probe.put(0, 0);
    return probe.keySet().iterator().next().equals(1);
  }

  static UnsupportedTypeException createComparatorException(String path) {
    return new UnsupportedTypeException(
        path, "its comparator is neither the natural order nor Comparator.reverseOrder()");
  }

  private static boolean isReversed(@Nullable Comparator<?> comparator, String path) {
    if (comparator == null || comparator.equals(Comparator.naturalOrder())) {
      return false;
    }
    if (!comparator.equals(Comparator.reverseOrder())) {
      throw createComparatorException(path);
    }
    return true;
  }

  @SuppressWarnings({"unchecked", "rawtypes"})
  private static Object createEnumSet(Class<?> elementClass) {
    return EnumSet.noneOf((Class) elementClass);
  }

  @SuppressWarnings({"unchecked", "rawtypes"})
  private static Object createEnumMap(Class<?> keyClass) {
    return new EnumMap(keyClass);
  }
}

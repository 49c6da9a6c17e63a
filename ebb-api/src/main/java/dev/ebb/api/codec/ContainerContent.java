package dev.ebb.api.codec;

import dev.ebb.api.compat.CodecRules;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The elements of a collection as a {@link Schema.ListOf}, or the entries of a map as a {@link
 * Schema.MapOf}. Those of an unordered container are sorted.
 *
 * @param keyCodec for a map's keys or a collection's elements; it writes at least one byte
 * @param valueCodec null for a collection
 * @param subclass null unless the declared type is the pipeline's subclass of a container
 */
record ContainerContent(
    Class<?> declaredType,
    Class<?> keyClass,
    Codec<Object> keyCodec,
    @Nullable Codec<Object> valueCodec,
    @Nullable ClassFields subclass)
    implements ObjectCodec.Content {
  ContainerContent(
      Class<?> declaredType,
      Class<?> keyClass,
      Codec<Object> keyCodec,
      @Nullable Codec<Object> valueCodec) {
    this(
        declaredType,
        keyClass,
        keyCodec,
        valueCodec,
        ClassFields.isJdkClass(declaredType) ? null : new ClassFields(declaredType, _ -> false));
  }

  /** Throws {@link UnsupportedTypeException} unless a decoder can create a {@code declaredType}. */
  static void checkDeclaration(
      Class<?> declaredType, Class<?> jdkBase, Class<?> keyClass, String path) {
    boolean isSubclass = declaredType != jdkBase;
    if (ContainerKind.findDefault(jdkBase).isEmpty()
        || jdkBase == Object.class
        || (isSubclass && !ClassFields.isPlainSubclass(declaredType))) {
      throw new UnsupportedTypeException(path, declaredType.getName() + " has no codec");
    }
    boolean needsHashTable =
        ConcurrentMap.class.isAssignableFrom(jdkBase)
            || (isSubclass && (jdkBase == HashMap.class || jdkBase == HashSet.class));
    if (needsHashTable && BuiltInType.findType(keyClass).isEmpty()) {
      throw new UnsupportedTypeException(
          path,
          "the order of a %s of %s may differ between JVMs"
              .formatted(declaredType.getName(), keyClass.getName()));
    }
  }

  @Override
  public int selectKind(Object value, boolean isKey, String path) {
    if (subclass == null || value.getClass() != declaredType) {
      ContainerKind.requireStandardBehavior(value, path);
    }
    ContainerKind kind = ContainerKind.classifyValue(value, path).adaptToKeys(keyClass);
    return (isKey ? ContainerKind.classifyKey(value) : kind).getNumber();
  }

  @Override
  public void writeContent(Object value, int kind, Encoder encoder, String path) {
    Collection<?> items =
        valueCodec == null ? (Collection<?>) value : ((Map<?, ?>) value).entrySet();
    encoder.writeVarLong(items.size());
    boolean comparesKeys = comparesKeys(items);
    if (!isUnordered(items, kind)) {
      for (Object item : items) {
        writeItem(item, comparesKeys, encoder, path);
      }
      return;
    }
    ObjectTable objects = ObjectTable.of(encoder);
    Function<Object, byte[]> unsharedEncoder =
        item -> {
          Encoder unshared = objects.createUnsharedEncoder();
          keyCodec.encode(getKey(item), unshared);
          return unshared.toByteArray();
        };
    for (var sorted : ElementOrder.<Object>sortItems(items, this::getKey, unsharedEncoder)) {
      byte[] encodedKey = sorted.encoding();
      if (encodedKey == null || objects.isSharing) {
        writeItem(sorted.item(), comparesKeys, encoder, path);
      } else {
        // Encoding it again would double the time with each level of nested sets.
        encoder.writeRaw(encodedKey, 0, encodedKey.length);
        writeMapValue(sorted.item(), encoder);
      }
    }
  }

  @Override
  public Object readContent(int kind, int objectIndex, Decoder decoder) {
    ObjectTable objects = ObjectTable.of(decoder);
    int previousReferenceCount = objects.referenceCount;
    Object container = readDeclaredContainer(kind, decoder);
    if (objects.referenceCount != previousReferenceCount) {
      var keys = container instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) container;
      if (comparesKeys(keys) && keys.stream().anyMatch(ContainerContent::dependsOnOtherObjects)) {
        objects.addRefill(() -> refillContainer(container));
      }
    }
    return container;
  }

  @SuppressWarnings("unchecked") // The container gets elements of its declared types.
  private Object readDeclaredContainer(int kind, Decoder decoder) {
    if (subclass == null) {
      return readContainer(ContainerKind.fromNumber(kind, declaredType), decoder);
    }
    if (valueCodec == null) {
      var elements = (Collection<Object>) subclass.createInstance();
      elements.clear();
      elements.addAll((Collection<?>) readContainer(ContainerKind.LIST, decoder));
      return elements;
    }
    var map = (Map<Object, Object>) subclass.createInstance();
    map.clear();
    map.putAll((Map<?, ?>) readContainer(ContainerKind.LINKED_MAP, decoder));
    return map;
  }

  private Object readContainer(ContainerKind kind, Decoder decoder) {
    int itemCount = decoder.reserveElements(decoder.readLength());
    if (valueCodec == null) {
      var elements = new ArrayList<Object>(itemCount);
      for (int index = 0; index < itemCount; index++) {
        elements.add(keyCodec.decode(decoder));
      }
      return kind == ContainerKind.LIST ? elements : kind.createCollection(keyClass, elements);
    }
    Map<Object, Object> map = kind.createMap(keyClass);
    for (int index = 0; index < itemCount; index++) {
      Object key = keyCodec.decode(decoder);
      map.put(key, valueCodec.decode(decoder));
      if (map.size() == index) {
        throw new DecodingException("map has the duplicate key " + key);
      }
    }
    return map;
  }

  /** An immutable container is decoded as a modifiable one, which fields must not share. */
  @Override
  public boolean hasIdentity(Object value) {
    return ContainerKind.isModifiable(value);
  }

  /** The values of a hash table are neither a set nor in a reproducible order. */
  private static boolean isUnordered(Collection<?> items, int kind) {
    return items instanceof Set
        ? ContainerKind.fromNumber(kind, Object.class).isUnordered()
        : !(items instanceof List
            || items instanceof Queue
            || ElementOrder.hasEncounterOrder(items));
  }

  private void writeItem(Object item, boolean comparesKeys, Encoder encoder, String path) {
    ObjectTable objects = ObjectTable.of(encoder);
    int previousCycleCount = objects.cycleCount;
    int previousReachedCount = objects.reachedCycleCount;
    keyCodec.encode(getKey(item), encoder);
    if (comparesKeys
        && (objects.cycleCount != previousCycleCount
            || (objects.reachedCycleCount != previousReachedCount
                && !CodecRules.isFourthRelease()
                && dependsOnOtherObjects(getKey(item))))) {
      // The decoder would hash or compare an object whose fields are not set yet.
      throw new UnsupportedTypeException(path, "an element or a key is part of a cycle");
    }
    writeMapValue(item, encoder);
  }

  private static boolean dependsOnOtherObjects(@Nullable Object key) {
    return key != null && !ComparedFields.areLeaves(key.getClass());
  }

  /**
   * Hashes or sorts the keys again, once their objects are complete. Release 0.4.0 has stored the
   * cycles that {@link #writeItem} refuses.
   */
  @SuppressWarnings("unchecked") // The container gets its own elements.
  private static void refillContainer(Object container) {
    if (container instanceof Map) {
      var map = (Map<Object, Object>) container;
      var keys = new ArrayList<>(map.keySet());
      var values = new ArrayList<>(map.values());
      map.clear();
      for (int index = 0; index < keys.size(); index++) {
        map.put(keys.get(index), values.get(index));
      }
    } else {
      var collection = (Collection<Object>) container;
      var elements = new ArrayList<>(collection);
      collection.clear();
      collection.addAll(elements);
    }
  }

  private static boolean comparesKeys(Collection<?> items) {
    return items instanceof Set || items instanceof PriorityQueue;
  }

  private void writeMapValue(Object item, Encoder encoder) {
    if (valueCodec != null) {
      valueCodec.encode(((Map.Entry<?, ?>) item).getValue(), encoder);
    }
  }

  private Object getKey(Object item) {
    return valueCodec == null ? item : ((Map.Entry<?, ?>) item).getKey();
  }
}

package dev.ebb.api.codec;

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
    boolean comparesKeys = items instanceof Set || items instanceof PriorityQueue;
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
  @SuppressWarnings("unchecked") // The container gets elements of its declared types.
  public Object readContent(int kind, int objectIndex, Decoder decoder) {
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
    keyCodec.encode(getKey(item), encoder);
    if (comparesKeys && objects.cycleCount != previousCycleCount) {
      // The decoder would hash or compare an object whose fields are not set yet.
      throw new UnsupportedTypeException(path, "an element or a key is part of a cycle");
    }
    writeMapValue(item, encoder);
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

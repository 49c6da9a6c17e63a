package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.ScratchBuffers;
import dev.ebb.api.state.SortedMapState;
import dev.ebb.runtime.schema.OrderedEncoding;
import java.util.AbstractMap.SimpleImmutableEntry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A sorted map in a {@link StoredTree}, whose keys have an {@link OrderedEncoding}. */
final class StoredSortedMap<M, V> implements SortedMapState<M, V>, IterableMap<M, V>, Prefetchable {
  private final KeyedTable table;
  private final StoredTree tree;
  private final Codec<M> keyCodec;
  private final Codec<V> valueCodec;
  private final OrderedEncoding ordering;
  private final Decoder decoder;
  private final Encoder plainKey;
  private final Encoder orderedKey;
  private final Encoder orderedEndKey;

  StoredSortedMap(KeyedTable table, Codec<M> keyCodec, Codec<V> valueCodec) {
    this.table = table;
    ScratchBuffers buffers = table.state().getBuffers();
    decoder = buffers.createCopyingDecoder();
    plainKey = buffers.createEncoder();
    orderedKey = buffers.createEncoder();
    orderedEndKey = buffers.createEncoder();
    this.keyCodec = keyCodec;
    this.valueCodec = valueCodec;
    tree = new StoredTree(table);
    ordering = OrderedEncoding.of(keyCodec.getSchema());
  }

  @Override
  public @Nullable V get(M mapKey) {
    return tree.seekExact(encodeKey(mapKey)) ? decodeValue() : null;
  }

  @Override
  public void put(M mapKey, V value) {
    Bytes key = encodeKey(mapKey);
    if (key.length() > StoredTree.MAX_KEY_BYTES) {
      throw new IllegalArgumentException(
          "a sorted map's key has %d bytes, but may have %d"
              .formatted(key.length(), StoredTree.MAX_KEY_BYTES));
    }
    tree.put(key, table.state().encodeValue(valueCodec, value).asBytes());
  }

  @Override
  public void remove(M mapKey) {
    tree.remove(encodeKey(mapKey));
  }

  @Override
  public int size() {
    return tree.getSize();
  }

  @Override
  public List<M> getKeys() {
    var keys = new ArrayList<M>();
    for (boolean isFound = tree.seekForward(Bytes.EMPTY, /* isInclusive= */ true);
        isFound;
        isFound = tree.seekNext()) {
      keys.add(decodeKey());
    }
    return Collections.unmodifiableList(keys);
  }

  @Override
  public boolean visitKeys(Predicate<M> visitor) {
    for (M key = getFirstKey(); key != null; key = getHigherKey(key)) {
      if (!visitor.test(key)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void clear() {
    tree.removeRange(Bytes.EMPTY, null);
  }

  @Override
  public @Nullable M getFirstKey() {
    return tree.seekForward(Bytes.EMPTY, /* isInclusive= */ true) ? decodeKey() : null;
  }

  @Override
  public @Nullable M getLastKey() {
    return tree.seekBackward(null, /* isInclusive= */ true) ? decodeKey() : null;
  }

  @Override
  public @Nullable M getFloorKey(M mapKey) {
    return tree.seekBackward(encodeKey(mapKey), /* isInclusive= */ true) ? decodeKey() : null;
  }

  @Override
  public @Nullable M getCeilingKey(M mapKey) {
    return tree.seekForward(encodeKey(mapKey), /* isInclusive= */ true) ? decodeKey() : null;
  }

  @Override
  public @Nullable M getLowerKey(M mapKey) {
    return tree.seekBackward(encodeKey(mapKey), /* isInclusive= */ false) ? decodeKey() : null;
  }

  @Override
  public @Nullable M getHigherKey(M mapKey) {
    return tree.seekForward(encodeKey(mapKey), /* isInclusive= */ false) ? decodeKey() : null;
  }

  @Override
  public List<Map.Entry<M, V>> getRange(M fromKey, M toKey) {
    Bytes endKey = encodeKey(toKey, orderedEndKey);
    var entries = new ArrayList<Map.Entry<M, V>>();
    for (boolean isFound = tree.seekForward(encodeKey(fromKey), /* isInclusive= */ true);
        isFound && tree.isBelow(endKey);
        isFound = tree.seekNext()) {
      entries.add(new SimpleImmutableEntry<>(decodeKey(), decodeValue()));
    }
    return Collections.unmodifiableList(entries);
  }

  @Override
  public void removeRange(M fromKey, M toKey) {
    tree.removeRange(encodeKey(fromKey), encodeKey(toKey, orderedEndKey));
  }

  @Override
  public void prefetch() {
    table.prefetchOwnEntry();
  }

  private Bytes encodeKey(M mapKey) {
    return encodeKey(mapKey, orderedKey);
  }

  private Bytes encodeKey(M mapKey, Encoder target) {
    plainKey.clear();
    keyCodec.encode(Objects.requireNonNull(mapKey, "a sorted map's key is null"), plainKey);
    target.clear();
    ordering.encode(resetDecoder(plainKey.asBytes()), target);
    return target.asBytes();
  }

  private M decodeKey() {
    plainKey.clear();
    ordering.decode(resetDecoder(tree.getKey()), plainKey);
    return keyCodec.decode(resetDecoder(plainKey.asBytes()));
  }

  private V decodeValue() {
    return valueCodec.decode(resetDecoder(tree.getValue()));
  }

  private Decoder resetDecoder(Bytes bytes) {
    decoder.reset(bytes.array(), bytes.offset(), bytes.length());
    return decoder;
  }
}

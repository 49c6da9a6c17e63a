package dev.ebb.runtime.keyed;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A map, some of whose mappings an earlier release may have stored. A key is in one of the parts.
 */
record LayeredMap<M, V>(LazyHandle<IndexedMap<M, V>> slotted, HashedMap<M, V> hashed, Ttl ttl)
    implements IterableMap<M, V>, Prefetchable {
  @Override
  public @Nullable V get(M mapKey) {
    IndexedMap<M, V> earlier = slotted.find();
    V value = earlier == null ? null : earlier.get(mapKey);
    return value != null ? value : hashed.get(mapKey);
  }

  @Override
  public void put(M mapKey, V value) {
    IndexedMap<M, V> earlier = slotted.find();
    if (earlier == null || !earlier.containsKey(mapKey)) {
      hashed.put(mapKey, value);
    } else if (ttl.isSet()) {
      hashed.put(mapKey, value);
      earlier.remove(mapKey);
    } else {
      earlier.put(mapKey, value); // It keeps any deadline that it has.
    }
  }

  @Override
  public void remove(M mapKey) {
    IndexedMap<M, V> earlier = slotted.find();
    if (earlier != null) {
      earlier.remove(mapKey);
    }
    hashed.remove(mapKey);
  }

  @Override
  public int size() {
    IndexedMap<M, V> earlier = slotted.find();
    return (earlier == null ? 0 : earlier.size()) + hashed.size();
  }

  @Override
  public List<M> getKeys() {
    IndexedMap<M, V> earlier = slotted.find();
    return earlier == null
        ? hashed.getKeys()
        : Stream.concat(earlier.getKeys().stream(), hashed.getKeys().stream()).toList();
  }

  @Override
  public boolean visitKeys(Predicate<M> visitor) {
    IndexedMap<M, V> earlier = slotted.find();
    return (earlier == null || earlier.visitKeys(visitor)) && hashed.visitKeys(visitor);
  }

  @Override
  public void clear() {
    IndexedMap<M, V> earlier = slotted.find();
    if (earlier != null) {
      earlier.clear();
    }
    hashed.clear();
  }

  @Override
  public void prefetch() {
    hashed.prefetch();
  }
}

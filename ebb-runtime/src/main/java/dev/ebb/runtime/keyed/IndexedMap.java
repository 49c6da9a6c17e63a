package dev.ebb.runtime.keyed;

import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A map state whose keys can be read one at a time. */
public interface IndexedMap<M, V> extends IterableMap<M, V> {
  /** Returns the key at {@code index} in {@link #getKeys}. */
  M getKey(int index);

  boolean containsKey(M mapKey);

  @Override
  default boolean visitKeys(Predicate<M> visitor) {
    return IntStream.range(0, size()).mapToObj(this::getKey).allMatch(visitor);
  }
}

package dev.ebb.runtime.keyed;

import dev.ebb.api.state.MapState;

/** A map state whose keys can be read one at a time. */
public interface IndexedMap<M, V> extends MapState<M, V> {
  /** Returns the key at {@code index} in {@link #getKeys}. */
  M getKey(int index);
}

package dev.ebb.runtime.keyed;

import dev.ebb.api.state.MapState;
import java.util.function.Predicate;

/** A map state whose keys can be read a few at a time. */
public interface IterableMap<M, V> extends MapState<M, V> {
  /**
   * Passes the keys to {@code visitor} until it returns false, and returns whether it never did.
   * The visitor may read the map.
   */
  boolean visitKeys(Predicate<M> visitor);
}

package dev.ebb.api.state;

import dev.ebb.api.codec.Codec;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A map for each key, in the order of its own keys. An operation's cost is logarithmic in the size,
 * plus linear in the mappings that it returns or removes.
 *
 * <p>Numbers and times have their natural order, strings that of their code points, and enums that
 * of their declaration. Records are ordered by their components, with null first. No {@code
 * compareTo} is called, so the order stays the same in every version of a pipeline.
 */
public interface SortedMapState<M, V> extends MapState<M, V> {
  /** Declares a sorted map. It has no time to live: a timer can call {@link #removeRange}. */
  record Descriptor<M, V>(String name, Codec<M> keyCodec, Codec<V> valueCodec)
      implements StateDescriptor {}

  /** Returns a copy of the map's keys, ascending. */
  @Override
  List<M> getKeys();

  /** Returns null if the map is empty. */
  @Nullable M getFirstKey();

  /** Returns null if the map is empty. */
  @Nullable M getLastKey();

  /** Returns the greatest key up to and including {@code mapKey}, or null. */
  @Nullable M getFloorKey(M mapKey);

  /** Returns the least key from {@code mapKey} on, or null. */
  @Nullable M getCeilingKey(M mapKey);

  /** Returns the greatest key below {@code mapKey}, or null. */
  @Nullable M getLowerKey(M mapKey);

  /** Returns the least key above {@code mapKey}, or null. */
  @Nullable M getHigherKey(M mapKey);

  /** Returns a copy of the mappings from {@code fromKey} up to, but without, {@code toKey}. */
  List<Map.Entry<M, V>> getRange(M fromKey, M toKey);

  /** Removes the mappings that {@link #getRange} would return, without decoding them. */
  void removeRange(M fromKey, M toKey);
}

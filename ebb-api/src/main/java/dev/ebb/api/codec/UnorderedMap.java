package dev.ebb.api.codec;

import java.util.LinkedHashMap;

/** Like {@link UnorderedSet}, for a map. Pipelines have no use for this class. */
public class UnorderedMap<K, V> extends LinkedHashMap<K, V> {
  private final boolean isHashTable;

  public UnorderedMap(boolean isHashTable) {
    this.isHashTable = isHashTable;
  }

  /** Returns whether this stands in for a {@code HashMap}, rather than for a {@code Map.of}. */
  public final boolean isHashTable() {
    return isHashTable;
  }
}

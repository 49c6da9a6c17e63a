package dev.ebb.api.codec;

import java.util.LinkedHashSet;

/**
 * Stands in for a set without an order. It iterates in the same order in every JVM, but codecs and
 * formats treat that order as incidental. Pipelines have no use for this class.
 */
public class UnorderedSet<E> extends LinkedHashSet<E> {
  private final boolean isHashTable;

  public UnorderedSet(boolean isHashTable) {
    this.isHashTable = isHashTable;
  }

  /** Returns whether this stands in for a {@code HashSet}, rather than for a {@code Set.of}. */
  public final boolean isHashTable() {
    return isHashTable;
  }
}

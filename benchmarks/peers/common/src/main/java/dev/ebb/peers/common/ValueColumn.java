package dev.ebb.peers.common;

import dev.ebb.api.state.ValueState;

/** A value that is decoded once, and encoded once per checkpoint in which it changed. */
final class ValueColumn<V> extends StateCache.Column<V> implements ValueState<V> {
  private final Descriptor<V> descriptor;

  ValueColumn(StateCache cache, String name, Descriptor<V> descriptor) {
    super(cache, name);
    this.descriptor = descriptor;
  }

  @Override
  public V get() {
    return getCell();
  }

  @Override
  public void set(V value) {
    setCell(value);
    markDirty();
  }

  @Override
  public void clear() {
    set(descriptor.defaultValue());
  }

  @Override
  V loadCell(StateCache.Row row) {
    byte[] bytes = readEntry(row, startStoreKey(row));
    return bytes == null ? descriptor.defaultValue() : descriptor.codec().fromByteArray(bytes);
  }

  @Override
  void flushCell(StateCache.Row row, V value) {
    writeEntry(row, startStoreKey(row), descriptor.codec().toByteArray(value));
  }
}

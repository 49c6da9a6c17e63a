package dev.ebb.worker.keyed;

import dev.ebb.api.state.ValueState;

/** A value in one entry. */
record StoredValue<V>(KeyedTable table, ValueState.Descriptor<V> descriptor)
    implements ValueState<V> {
  @Override
  public V get() {
    return table.select().getOrDefault(descriptor.codec(), descriptor.defaultValue());
  }

  @Override
  public void set(V value) {
    table.select().put(descriptor.codec(), value);
  }

  @Override
  public void clear() {
    table.select().remove();
  }
}

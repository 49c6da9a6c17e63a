package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Codec;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One value of a task that belongs to no key. It is read from the store once, and written through
 * in a transaction of its own, so it must be set between calls.
 */
public final class TaskValue<V> {
  private final TaskState state;
  private final int table;
  private final Codec<V> codec;
  private final V defaultValue;
  private @Nullable V value;

  public TaskValue(TaskState state, String tableName, Codec<V> codec, V defaultValue) {
    this.state = state;
    this.codec = codec;
    this.defaultValue = defaultValue;
    table = state.openTable(tableName);
  }

  /** Returns the value without reading the store, or null before the first {@link #get}. */
  public @Nullable V peek() {
    return value;
  }

  public V get() {
    if (value == null) {
      state.beginKey(table);
      value = state.getOrDefault(codec, defaultValue);
    }
    return value;
  }

  public void set(V newValue) {
    if (!Objects.equals(newValue, value)) {
      state.beginKey(table);
      state.put(codec, newValue);
      state.getStore().commit();
      value = newValue;
    }
  }
}

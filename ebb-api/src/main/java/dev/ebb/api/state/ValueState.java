package dev.ebb.api.state;

import dev.ebb.api.codec.Codec;

/** One value for each key. */
public interface ValueState<V> {
  /** Declares a value, which is {@code defaultValue} until it is set. */
  record Descriptor<V>(String name, Codec<V> codec, V defaultValue) {}

  V get();

  void set(V value);

  /** Deletes the value, so that it is the default again. */
  void clear();
}

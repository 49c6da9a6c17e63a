package dev.ebb.api.state;

import dev.ebb.api.codec.Codec;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** One value for each key. */
public interface ValueState<V> {
  /** Declares a value, which is {@code defaultValue} until it is set. */
  record Descriptor<V>(String name, Codec<V> codec, V defaultValue, @Nullable Duration ttl) {
    public Descriptor {
      Ttls.validateTtl(name, ttl);
    }

    public Descriptor(String name, Codec<V> codec, V defaultValue) {
      this(name, codec, defaultValue, null);
    }

    /**
     * Returns a descriptor under which a value is deleted {@code timeToLive} after its last write.
     */
    public Descriptor<V> withTtl(Duration timeToLive) {
      return new Descriptor<>(name, codec, defaultValue, timeToLive);
    }
  }

  V get();

  void set(V value);

  /** Deletes the value, so that it is the default again. */
  void clear();
}

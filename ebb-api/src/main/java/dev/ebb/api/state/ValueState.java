package dev.ebb.api.state;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.ValueCopier;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One value for each key. */
public interface ValueState<V> {
  /** Declares a value, which is {@code defaultValue} until it is set. */
  record Descriptor<V>(String name, Codec<V> codec, V defaultValue, @Nullable Duration ttl)
      implements StateDescriptor {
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

    /** Returns a source of default values that share no modifiable part. */
    public Supplier<V> createDefaultFactory() {
      return ValueCopier.createFactory(defaultValue, codec);
    }
  }

  /** Returns a copy of the value or the default. Changes to it count only after {@link #set}. */
  V get();

  void set(V value);

  /** Deletes the value, so that it is the default again. */
  void clear();
}

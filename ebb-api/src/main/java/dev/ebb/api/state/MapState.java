package dev.ebb.api.state;

import dev.ebb.api.codec.Codec;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A map for each key. Mappings are stored in small buckets, so an operation's cost ignores the
 * size.
 */
public interface MapState<M, V> {
  /** Declares a map. */
  record Descriptor<M, V>(
      String name, Codec<M> keyCodec, Codec<V> valueCodec, @Nullable Duration ttl)
      implements StateDescriptor {
    public Descriptor {
      Ttls.validateTtl(name, ttl);
    }

    public Descriptor(String name, Codec<M> keyCodec, Codec<V> valueCodec) {
      this(name, keyCodec, valueCodec, null);
    }

    /**
     * Returns a descriptor under which each entry is deleted {@code timeToLive} after its last
     * write.
     */
    public Descriptor<M, V> withTtl(Duration timeToLive) {
      return new Descriptor<>(name, keyCodec, valueCodec, timeToLive);
    }
  }

  @Nullable V get(M mapKey);

  void put(M mapKey, V value);

  void remove(M mapKey);

  int size();

  /** Returns a copy of the map's keys, in an order that depends only on earlier operations. */
  List<M> getKeys();

  void clear();
}

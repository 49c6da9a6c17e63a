package dev.ebb.api.state;

import dev.ebb.api.codec.Codec;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A list for each key. Elements are stored in small chunks, so an operation's cost ignores the
 * size.
 */
public interface ListState<V> {
  /** Declares a list. */
  record Descriptor<V>(String name, Codec<V> codec, @Nullable Duration ttl)
      implements StateDescriptor {
    public Descriptor {
      Ttls.validateTtl(name, ttl);
    }

    public Descriptor(String name, Codec<V> codec) {
      this(name, codec, null);
    }

    /**
     * Returns a descriptor under which each element is deleted {@code timeToLive} after it was
     * added.
     */
    public Descriptor<V> withTtl(Duration timeToLive) {
      return new Descriptor<>(name, codec, timeToLive);
    }
  }

  void add(V element);

  V get(int index);

  V removeFirst();

  int size();

  /** Returns a copy of the elements. */
  List<V> getAll();

  void clear();
}

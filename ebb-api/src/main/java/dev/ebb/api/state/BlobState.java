package dev.ebb.api.state;

import dev.ebb.api.codec.Codec;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Byte arrays for each key, by name. Unlike a {@link MapState} it cannot list its names; in return
 * a write reads nothing, and a read copies only the range that it needs.
 */
public interface BlobState<M> {
  /** Declares a set of byte arrays. */
  record Descriptor<M>(String name, Codec<M> nameCodec, @Nullable Duration ttl)
      implements StateDescriptor {
    public Descriptor {
      Ttls.validateTtl(name, ttl);
    }

    public Descriptor(String name, Codec<M> nameCodec) {
      this(name, nameCodec, null);
    }

    /**
     * Returns a descriptor under which each array is deleted {@code timeToLive} after its last
     * write.
     */
    public Descriptor<M> withTtl(Duration timeToLive) {
      return new Descriptor<>(name, nameCodec, timeToLive);
    }
  }

  void put(M name, byte[] content);

  /**
   * Copies up to {@code length} bytes, from {@code offset} of the content, to the start of {@code
   * target}. Returns the content's full length, or -1 if {@code name} is absent.
   */
  int read(M name, int offset, byte[] target, int length);

  /**
   * Says that a later record will probably read {@code name}. If it is not cached, it is loaded in
   * the background, so that the task need not wait for a disk or another machine then. This affects
   * only speed.
   */
  default void preload(M name) {}

  void remove(M name);
}

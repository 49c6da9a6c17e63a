package dev.ebb.api.codec;

/**
 * Marks the encoding of a key under which state is stored. Equal keys must give equal bytes in
 * every release, so a format then keeps nothing that {@code equals} ignores, such as the order of a
 * map. Pipelines have no use for this class.
 */
public final class KeyEncoding {
  private static final ScopedValue<Boolean> ACTIVE = ScopedValue.newInstance();

  private KeyEncoding() {}

  public static boolean isActive() {
    return ACTIVE.isBound();
  }

  /** Appends {@code key}, during which {@link #isActive} is true. */
  public static <K> void encodeKey(Codec<K> codec, K key, Encoder encoder) {
    ScopedValue.where(ACTIVE, true).run(() -> codec.encode(key, encoder));
  }
}

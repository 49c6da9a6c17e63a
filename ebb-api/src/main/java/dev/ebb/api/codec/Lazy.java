package dev.ebb.api.codec;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A value that is computed at its first use. Concurrent first uses may each compute it. */
public final class Lazy<T> implements Supplier<T> {
  private final Supplier<? extends T> factory;
  private volatile @Nullable T value;

  public Lazy(Supplier<? extends T> factory) {
    this.factory = factory;
  }

  @Override
  public T get() {
    T result = value;
    if (result == null) {
      result = factory.get();
      value = result;
    }
    return result;
  }
}

package dev.ebb.worker.trace;

import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Holds one of the items that it was offered, with a probability proportional to its weight. */
public final class Reservoir<T> {
  private final RandomGenerator random;
  private @Nullable T item;
  private long totalWeight;

  public Reservoir(RandomGenerator random) {
    this.random = random;
  }

  /** Calls {@code factory} only if its item replaces the present one, which gets ever rarer. */
  public void offer(long weight, Supplier<T> factory) {
    totalWeight += weight;
    if (weight > 0 && random.nextLong(totalWeight) < weight) {
      item = factory.get();
    }
  }

  public @Nullable T getItem() {
    return item;
  }
}

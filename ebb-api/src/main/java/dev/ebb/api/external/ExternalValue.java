package dev.ebb.api.external;

import dev.ebb.api.codec.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * A small value that another service holds, and that never changes once it exists. A cluster
 * fetches it once, and stores it before any call sees it, so a replay needs no service.
 */
public abstract class ExternalValue {
  /** Answers {@link #get} for the engine. Pipelines have no use for it. */
  public interface Resolver {
    Optional<Bytes> resolveValue(ExternalValue value);

    /** Answers {@link ReplaceableValue#getHistory}. */
    default List<Bytes> resolveHistory(ReplaceableValue value) {
      return resolveValue(value).stream().toList();
    }

    /** Returns the result of {@code step}, during which this answers the current thread. */
    default <T> T callInScope(Supplier<T> step) {
      return ScopedValue.where(RESOLVER, this).call(step::get);
    }
  }

  static final ScopedValue<Resolver> RESOLVER = ScopedValue.newInstance();

  private final String key;
  private volatile Optional<Bytes> fetched = Optional.empty();

  /** {@code key} must identify the service and the value, and hold no secret. */
  protected ExternalValue(String key) {
    this.key = key;
  }

  public final String getKey() {
    return key;
  }

  /**
   * Asks the service, and returns nothing if it says that the value does not exist. It may block.
   *
   * @throws IOException if there is no such answer; a cluster then waits and asks again
   */
  public abstract Optional<Bytes> fetch() throws IOException;

  /**
   * Returns the value, or nothing if it did not exist at the time of the current call. In a
   * pipeline, only a stage's function may call it. Any other program asks the service.
   */
  public final Optional<Bytes> get() {
    try {
      return RESOLVER.isBound() ? RESOLVER.get().resolveValue(this) : fetchOnce();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Like {@link #fetch}, but this object keeps a value that exists. */
  public final Optional<Bytes> fetchOnce() throws IOException {
    Optional<Bytes> value = fetched.isPresent() ? fetched : fetch();
    fetched = value;
    return value;
  }
}

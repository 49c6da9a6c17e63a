package dev.ebb.api;

import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The results of one {@link Table#derive}, for as long as a task uses them. Only the engine calls
 * it.
 */
public final class DerivedViews {
  final Function<Object, Object> function;

  private final Map<UUID, WeakReference<Supplier<Object>>> viewsByHash = new HashMap<>();

  DerivedViews(Function<Object, Object> function) {
    this.function = function;
  }

  /**
   * Returns the view of the content with {@code contentHash}. The caller must keep the supplier.
   */
  public Supplier<Object> getView(UUID contentHash, Supplier<Map<Object, Object>> content) {
    WeakReference<Supplier<Object>> cached = viewsByHash.get(contentHash);
    Supplier<Object> view = cached == null ? null : cached.get();
    if (view == null) {
      view = createView(content.get());
      viewsByHash.values().removeIf(reference -> reference.refersTo(null));
      viewsByHash.put(contentHash, new WeakReference<>(view));
    }
    return view;
  }

  /** Keeps a failure too, or the function would run again for every record. */
  private Supplier<Object> createView(Map<Object, Object> content) {
    try {
      Object view = function.apply(content);
      return () -> view;
    } catch (RuntimeException failure) {
      return () -> {
        throw failure;
      };
    }
  }
}

package dev.ebb.api.codec;

import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The fields that were removed and added again since a stored value was written. A format that
 * decodes the value must treat them as absent. Pipelines have no use for this class.
 */
public record StaleFields(Map<String, Set<String>> namesByClass) {
  public static final StaleFields NONE = new StaleFields(Map.of());

  private static final ScopedValue<StaleFields> CURRENT = ScopedValue.newInstance();

  /** Returns the stale fields of the value that this thread is decoding. */
  public static StaleFields getCurrent() {
    return CURRENT.orElse(NONE);
  }

  /** Returns the result of {@code decoder}, during which {@link #getCurrent} returns this. */
  public <T> T callDecoder(Supplier<T> decoder) {
    return isEmpty() ? decoder.get() : ScopedValue.where(CURRENT, this).call(decoder::get);
  }

  public boolean isEmpty() {
    return namesByClass.isEmpty();
  }

  public boolean containsField(String className, String fieldName) {
    return namesByClass.getOrDefault(className, Set.of()).contains(fieldName);
  }
}

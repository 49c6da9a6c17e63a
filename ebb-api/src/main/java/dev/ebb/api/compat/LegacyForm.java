package dev.ebb.api.compat;

import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The form in which a version of a pipeline stores its data if one of the first three releases has
 * deployed it. A JSON format's codec then writes JSON. The form is a scoped value, since a
 * pipeline's own codec may call a format.
 */
public final class LegacyForm {
  private static final ScopedValue<Boolean> ACTIVE = ScopedValue.newInstance();
  private static final ScopedValue.Carrier ACTIVE_BINDING = ScopedValue.where(ACTIVE, true);

  private static final ScopedValue<Boolean> FIRST_RELEASE = ScopedValue.newInstance();

  private LegacyForm() {}

  /** Returns whether release 0.1.0 may have written the value that this thread is decoding. */
  public static boolean mayBeOfFirstRelease() {
    return FIRST_RELEASE.isBound();
  }

  /** Returns the result of {@code decoder}, during which {@link #mayBeOfFirstRelease} is true. */
  public static <T extends @Nullable Object> T decodeAfterFirstRelease(Supplier<T> decoder) {
    return ScopedValue.where(FIRST_RELEASE, true).call(decoder::get);
  }

  public static boolean isActive() {
    return ACTIVE.isBound();
  }

  /** Returns the result of {@code step}, during which {@link #isActive} is true. */
  public static <T extends @Nullable Object> T call(Supplier<T> step) {
    return isActive() ? step.get() : ACTIVE_BINDING.call(step::get);
  }

  /** Returns a supplier that calls {@code factory} once for each form. */
  public static <T> Supplier<T> cachePerForm(Supplier<T> factory) {
    var valuesByForm = new ConcurrentHashMap<Boolean, T>();
    return () -> valuesByForm.computeIfAbsent(isActive(), _ -> factory.get());
  }

  public static void run(Runnable step) {
    if (isActive()) {
      step.run();
    } else {
      ACTIVE_BINDING.run(step);
    }
  }
}

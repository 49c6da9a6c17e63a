package dev.ebb.json.jackson;

import dev.ebb.api.compat.ReplayRules;
import dev.ebb.api.compat.Revision;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The binding of one type in each {@link Revision}. Only a replay creates an earlier one. */
public final class Bindings<T> {
  private final Supplier<Binding<T>> factory;
  private final Binding<T> latest;
  private volatile @Nullable Binding<T> secondRelease;

  /** {@code factory} creates the binding of the current revision. */
  public Bindings(Supplier<Binding<T>> factory) {
    this.factory = factory;
    latest = Revision.LATEST.call(factory);
  }

  public Binding<T> getCurrent() {
    if (!ReplayRules.SECOND_RELEASE_JSON_MAPPER.isActive()) {
      return latest; // It also has the plain mapper of release 0.1.0.
    }
    Binding<T> binding = secondRelease;
    if (binding == null) {
      binding = factory.get();
      secondRelease = binding;
    }
    return binding;
  }
}

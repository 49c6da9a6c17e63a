package dev.ebb.json.jackson;

import dev.ebb.api.compat.ReplayRules;
import dev.ebb.api.compat.Revision;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The binding of one type in each {@link Revision}. An earlier one is created at its first use. */
public final class Bindings<T> {
  private final Supplier<Binding<T>> factory;
  private final List<ReplayRules> rules;
  private final Binding<T> latest;
  private final Map<ReplayRules, Binding<T>> bindingsByRule = new ConcurrentHashMap<>();

  /**
   * {@code factory} creates the binding of the current revision.
   *
   * @param laterRules those after the second release under which that binding differs
   */
  public Bindings(Supplier<Binding<T>> factory, ReplayRules... laterRules) {
    this.factory = factory;
    rules =
        Stream.concat(Stream.of(ReplayRules.SECOND_RELEASE_JSON_MAPPER), Stream.of(laterRules))
            .toList();
    latest = Revision.LATEST.call(factory);
  }

  public Binding<T> getCurrent() {
    Revision revision = Revision.getCurrent();
    for (ReplayRules rule : rules) {
      if (rule.isActiveIn(revision)) {
        return bindingsByRule.computeIfAbsent(rule, _ -> factory.get());
      }
    }
    return latest; // It also has the plain mapper of release 0.1.0.
  }
}

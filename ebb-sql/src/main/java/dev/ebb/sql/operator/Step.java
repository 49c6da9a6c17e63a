package dev.ebb.sql.operator;

import dev.ebb.api.Context;
import dev.ebb.sql.value.RowChange;
import org.jspecify.annotations.Nullable;

/**
 * A stateless operator, which passes its results to the next step. One stage runs a whole chain.
 */
@FunctionalInterface
public interface Step {
  /** At least one of the rows is present. */
  void processChange(
      @Nullable Object @Nullable [] before,
      @Nullable Object @Nullable [] after,
      Context<RowChange> context);
}

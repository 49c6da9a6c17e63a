package dev.ebb.sql.expression;

import dev.ebb.sql.value.ValueException;
import org.jspecify.annotations.Nullable;

/** A compiled expression. It throws only {@link ValueException}, and depends only on its row. */
@FunctionalInterface
public interface Evaluator {
  @Nullable Object evaluate(@Nullable Object[] row);

  default boolean isTrue(@Nullable Object[] row) {
    return evaluate(row) instanceof Boolean result && result;
  }
}

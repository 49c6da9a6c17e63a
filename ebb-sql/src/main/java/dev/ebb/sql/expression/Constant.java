package dev.ebb.sql.expression;

import dev.ebb.sql.value.ValueException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An expression that has the same value for all rows. */
record Constant(@Nullable Object value) implements Evaluator {
  @Override
  public @Nullable Object evaluate(@Nullable Object[] row) {
    return value;
  }

  /** Returns {@code parser}, or its one result if {@code argument} is a string that it accepts. */
  static <T> Function<String, T> cacheIfConstant(Evaluator argument, Function<String, T> parser) {
    try {
      if (argument instanceof Constant(String text)) {
        T parsed = parser.apply(text);
        return _ -> parsed;
      }
    } catch (ValueException _) {
      // The rows that reach the call report it.
    }
    return parser;
  }
}

package dev.ebb.sql.expression;

import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Calls of functions that are NULL if an argument is. All arguments are evaluated first. */
final class Strict {
  private Strict() {}

  static Evaluator ofUnary(
      Evaluator argument, Function<Object, ? extends @Nullable Object> function) {
    return row -> {
      Object value = argument.evaluate(row);
      return value == null ? null : function.apply(value);
    };
  }

  static Evaluator ofBinary(
      Evaluator[] arguments, BiFunction<Object, Object, ? extends @Nullable Object> function) {
    Evaluator leftArgument = arguments[0];
    Evaluator rightArgument = arguments[1];
    return row -> {
      Object left = leftArgument.evaluate(row);
      Object right = rightArgument.evaluate(row);
      return left == null || right == null ? null : function.apply(left, right);
    };
  }

  static Evaluator ofAll(Evaluator[] arguments, Function<Object[], @Nullable Object> function) {
    return row -> {
      var values = new Object[arguments.length];
      boolean hasNull = false;
      for (int index = 0; index < values.length; index++) {
        Object value = arguments[index].evaluate(row);
        if (value == null) {
          hasNull = true;
        } else {
          values[index] = value;
        }
      }
      return hasNull ? null : function.apply(values);
    };
  }
}

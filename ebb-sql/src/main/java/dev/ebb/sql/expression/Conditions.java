package dev.ebb.sql.expression;

import dev.ebb.sql.value.ValueException;
import dev.ebb.sql.value.Values;
import java.util.ArrayList;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The functions that may skip arguments, or that give NULL a meaning. */
final class Conditions {
  private Conditions() {}

  /** SQL defines no order of evaluation, so a failure counts only if no other argument decides. */
  static Evaluator compileConnective(Evaluator[] arguments, boolean decisiveValue) {
    return row -> {
      ValueException failure = null;
      boolean hasNull = false;
      for (Evaluator argument : arguments) {
        try {
          var value = (Boolean) argument.evaluate(row);
          if (value == null) {
            hasNull = true;
          } else if (value == decisiveValue) {
            return value;
          }
        } catch (ValueException e) {
          failure = failure == null ? e : failure;
        }
      }
      if (failure != null) {
        throw failure;
      }
      return hasNull ? null : !decisiveValue;
    };
  }

  static Evaluator compileIn(Evaluator[] arguments) {
    var constants = new TreeSet<@Nullable Object>(Values::compareValues);
    var variables = new ArrayList<Evaluator>();
    for (int index = 1; index < arguments.length; index++) {
      if (arguments[index] instanceof Constant(Object value) && value != null) {
        constants.add(value);
      } else {
        variables.add(arguments[index]);
      }
    }
    return row -> {
      Object value = arguments[0].evaluate(row);
      boolean isFound = constants.contains(value);
      boolean hasNull = value == null;
      for (Evaluator variable : variables) {
        Object candidate = variable.evaluate(row);
        hasNull |= candidate == null;
        isFound |= candidate != null && Objects.deepEquals(value, candidate);
      }
      return (!isFound && hasNull) ? null : isFound;
    };
  }

  static Evaluator compileCase(Evaluator[] arguments) {
    return row -> {
      for (int index = 0; index + 1 < arguments.length; index += 2) {
        if (arguments[index].isTrue(row)) {
          return arguments[index + 1].evaluate(row);
        }
      }
      return arguments[arguments.length - 1].evaluate(row);
    };
  }

  static Evaluator compileCoalesce(Evaluator[] arguments) {
    return row -> {
      Object value = null;
      for (int index = 0; value == null && index < arguments.length; index++) {
        value = arguments[index].evaluate(row);
      }
      return value;
    };
  }

  static Evaluator compileNullIf(Evaluator[] arguments, UnaryOperator<Object> cast) {
    return row -> {
      Object value = arguments[0].evaluate(row);
      Object other = arguments[1].evaluate(row);
      return value != null && Objects.deepEquals(cast.apply(value), other) ? null : value;
    };
  }

  static Evaluator compileNullCheck(Evaluator argument, String columnName) {
    return row -> {
      Object value = argument.evaluate(row);
      if (value == null) {
        throw new ValueException("column '" + columnName + "' is NOT NULL, but its value is NULL");
      }
      return value;
    };
  }
}

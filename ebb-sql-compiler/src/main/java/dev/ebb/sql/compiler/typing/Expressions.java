package dev.ebb.sql.compiler.typing;

import dev.ebb.sql.expression.Casts;
import dev.ebb.sql.expression.ExpressionCompiler;
import dev.ebb.sql.plan.Expression;
import dev.ebb.sql.plan.Expression.Call;
import dev.ebb.sql.plan.Expression.Literal;
import dev.ebb.sql.plan.ScalarFunction;
import dev.ebb.sql.plan.SqlType;
import dev.ebb.sql.value.Numbers;
import dev.ebb.sql.value.ValueException;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Builds and inspects typed expressions. */
public final class Expressions {
  private static final ExpressionCompiler COMPILER =
      new ExpressionCompiler(ZoneOffset.UTC.getRules());

  private Expressions() {}

  public static Literal createString(String text) {
    return new Literal(text, SqlType.STRING);
  }

  public static Literal createInteger(long value) {
    return new Literal(Long.toString(value), value == (int) value ? SqlType.INT : SqlType.BIGINT);
  }

  public static Call createCall(ScalarFunction function, SqlType type, Expression... arguments) {
    return new Call(function, List.of(arguments), type);
  }

  /** Returns references to the columns of {@code types}. */
  public static List<Expression> createReferences(List<SqlType> types) {
    return IntStream.range(0, types.size())
        .<Expression>mapToObj(index -> new Expression.Reference(index, types.get(index)))
        .toList();
  }

  public static Expression castTo(Expression value, SqlType type) {
    if (value.type().equals(type)) {
      return value;
    }
    if (!Casts.isSupported(value.type(), type)) {
      throw new TypingException("cannot cast " + value.type() + " to " + type);
    }
    return value instanceof Literal(String text, _) && text == null
        ? new Literal(null, type)
        : createCall(ScalarFunction.CAST, type, value);
  }

  /** Casts to a type that is at least as wide. All integers have one representation already. */
  public static Expression widenTo(Expression value, SqlType type) {
    return value.type().isInteger() && type.isInteger() ? value : castTo(value, type);
  }

  /** Returns the value of a literal, or throws if its text is invalid for its type. */
  public static @Nullable Object evaluateLiteral(Literal literal) {
    try {
      return COMPILER.evaluateConstant(literal);
    } catch (ValueException e) {
      throw new TypingException(String.valueOf(e.getMessage()));
    }
  }

  /** Returns the value of a number without references that does not fail. */
  public static Optional<BigDecimal> findConstantNumber(Expression expression) {
    if (!expression.type().isNumeric()
        || expression
            .streamParts()
            .anyMatch(part -> part instanceof Expression.Reference || !part.type().isNumeric())) {
      return Optional.empty();
    }
    try {
      return Optional.ofNullable(COMPILER.evaluateConstant(expression)).map(Numbers::toDecimal);
    } catch (ValueException _) {
      return Optional.empty();
    }
  }

  public static boolean canFail(Expression expression) {
    return expression
        .streamParts()
        .anyMatch(
            part ->
                part instanceof Call call
                    && call.function().canFail()
                    && findConstantNumber(call).isEmpty());
  }

  public static List<Expression> splitConjuncts(Expression condition) {
    if (condition instanceof Call(var function, var arguments, _)
        && function == ScalarFunction.AND) {
      return arguments.stream().flatMap(argument -> splitConjuncts(argument).stream()).toList();
    }
    return condition.equals(Literal.TRUE) ? List.of() : List.of(condition);
  }

  public static Expression joinConjuncts(List<Expression> conjuncts) {
    return switch (conjuncts.size()) {
      case 0 -> Literal.TRUE;
      case 1 -> conjuncts.getFirst();
      default -> new Call(ScalarFunction.AND, conjuncts, SqlType.BOOLEAN);
    };
  }

  /** Refuses {@code PROCTIME()} anywhere but in the order of a ranking. */
  public static void requireValues(SqlType type) {
    if (type.kind() == SqlType.Kind.PROCTIME) {
      throw new TypingException(
          "PROCTIME() has no value, since a replay could not repeat a clock; it can only be the"
              + " ORDER BY of a ROW_NUMBER");
    }
  }
}

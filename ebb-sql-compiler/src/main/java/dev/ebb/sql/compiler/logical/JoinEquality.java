package dev.ebb.sql.compiler.logical;

import dev.ebb.sql.compiler.typing.Expressions;
import dev.ebb.sql.plan.Expression;
import dev.ebb.sql.plan.ScalarFunction;
import dev.ebb.sql.plan.SqlType;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A conjunct that compares the two inputs of a join. Each expression reads its own input. */
record JoinEquality(Expression left, Expression right, boolean isNullSafe) {
  static Optional<JoinEquality> findEquality(Expression conjunct, int leftCount) {
    if (!(conjunct instanceof Expression.Call(var function, var arguments, _))) {
      return Optional.empty();
    }
    return switch (function) {
      case EQUAL -> orientOperands(arguments, leftCount, /* isNullSafe= */ false);
      case IS_NOT_DISTINCT_FROM -> orientOperands(arguments, leftCount, /* isNullSafe= */ true);
      case OR ->
          findSpelledOutOperands(arguments)
              .or(() -> findSpelledOutOperands(arguments.reversed()))
              .flatMap(operands -> orientOperands(operands, leftCount, /* isNullSafe= */ true));
      default -> Optional.empty();
    };
  }

  /** Returns a and b of {@code a = b OR (a IS NULL AND b IS NULL)}. */
  private static Optional<List<Expression>> findSpelledOutOperands(List<Expression> alternatives) {
    if (alternatives.size() != 2
        || !(alternatives.getFirst() instanceof Expression.Call(var function, var operands, _))
        || function != ScalarFunction.EQUAL) {
      return Optional.empty();
    }
    Set<Expression> nullChecks =
        operands.stream()
            .map(JoinEquality::removeCast)
            .map(value -> Expressions.createCall(ScalarFunction.IS_NULL, SqlType.BOOLEAN, value))
            .collect(Collectors.toSet());
    return nullChecks.equals(Set.copyOf(Expressions.splitConjuncts(alternatives.getLast())))
        ? Optional.of(operands)
        : Optional.empty();
  }

  private static Expression removeCast(Expression value) {
    return value instanceof Expression.Call call && call.function() == ScalarFunction.CAST
        ? call.arguments().getFirst()
        : value;
  }

  private static Optional<JoinEquality> orientOperands(
      List<Expression> operands, int leftCount, boolean isNullSafe) {
    return Stream.of(operands, operands.reversed())
        .filter(pair -> readsOnly(pair.getFirst(), index -> index < leftCount))
        .filter(pair -> readsOnly(pair.getLast(), index -> index >= leftCount))
        .findFirst()
        .map(
            pair ->
                new JoinEquality(
                    pair.getFirst(),
                    pair.getLast().mapColumnIndexes(index -> index - leftCount),
                    isNullSafe));
  }

  private static boolean readsOnly(Expression expression, IntPredicate isOwn) {
    return expression.streamColumnIndexes().findAny().isPresent()
        && expression.streamColumnIndexes().allMatch(isOwn);
  }
}

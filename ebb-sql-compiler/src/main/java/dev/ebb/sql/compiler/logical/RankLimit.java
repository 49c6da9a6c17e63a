package dev.ebb.sql.compiler.logical;

import dev.ebb.sql.compiler.typing.Expressions;
import dev.ebb.sql.plan.Expression;
import dev.ebb.sql.plan.ScalarFunction;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;

/**
 * The greatest row number for which a conjunct can be true.
 *
 * @param isEquivalent whether it is true for all numbers up to that
 */
record RankLimit(long limit, boolean isEquivalent) {
  private static final BigDecimal MAX_LIMIT = BigDecimal.valueOf(Integer.MAX_VALUE);

  static Optional<RankLimit> findLimit(Expression conjunct, Expression.Reference number) {
    if (!(conjunct instanceof Expression.Call(var function, var arguments, _))) {
      return Optional.empty();
    }
    boolean isReversed =
        function == ScalarFunction.GREATER
            || function == ScalarFunction.GREATER_OR_EQUAL
            || (function == ScalarFunction.EQUAL && arguments.getLast().equals(number));
    List<Expression> operands = isReversed ? arguments.reversed() : arguments;
    List<Optional<BigDecimal>> bounds =
        operands.stream().skip(1).map(Expressions::findConstantNumber).toList();
    if (!operands.getFirst().equals(number) || bounds.contains(Optional.<BigDecimal>empty())) {
      return Optional.empty();
    }
    long bound =
        bounds.stream()
            .flatMap(Optional::stream)
            .reduce(BigDecimal.ZERO, BigDecimal::max)
            .min(MAX_LIMIT)
            .longValue();
    return switch (function) {
      case LESS, GREATER -> Optional.of(new RankLimit(Math.max(0, bound - 1), true));
      case LESS_OR_EQUAL, GREATER_OR_EQUAL -> Optional.of(new RankLimit(bound, true));
      case EQUAL -> Optional.of(new RankLimit(bound, bound <= 1));
      case IN -> Optional.of(new RankLimit(bound, false));
      default -> Optional.empty();
    };
  }
}

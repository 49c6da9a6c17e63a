package dev.ebb.sql.compiler.calcite;

import dev.ebb.sql.compiler.logical.Logical;
import dev.ebb.sql.compiler.typing.CallResolver;
import dev.ebb.sql.compiler.typing.Expressions;
import dev.ebb.sql.compiler.typing.TypingException;
import dev.ebb.sql.plan.Expression;
import java.util.List;
import java.util.function.Function;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexCorrelVariable;
import org.apache.calcite.rex.RexFieldAccess;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.SqlTypeName;

/**
 * Turns Calcite's expressions into typed ones.
 *
 * @param columns what each input reference stands for
 * @param correlatedColumns the row of the left input, within an UNNEST
 * @param numberer returns a reference to the result of a ROW_NUMBER
 */
record RexTranslator(
    List<Expression> columns,
    List<Expression> correlatedColumns,
    Function<RexOver, Expression> numberer) {
  RexTranslator(List<Expression> columns, List<Expression> correlatedColumns) {
    this(
        columns,
        correlatedColumns,
        _ -> {
          throw new TypingException("ROW_NUMBER must be a column of a SELECT");
        });
  }

  RexTranslator(Logical input) {
    this(input.listReferences(), List.of());
  }

  List<Expression> translateAll(List<RexNode> nodes) {
    return nodes.stream().map(this::translateExpression).toList();
  }

  Expression translateExpression(RexNode node) {
    return switch (node) {
      case RexInputRef reference -> columns.get(reference.getIndex());
      case RexOver over -> numberer.apply(over);
      case RexFieldAccess access when access.getReferenceExpr() instanceof RexCorrelVariable -> {
        if (correlatedColumns.isEmpty()) {
          throw new TypingException(RelTranslator.LATERAL_REFUSAL);
        }
        yield correlatedColumns.get(access.getField().getIndex());
      }
      case RexFieldAccess access ->
          CallResolver.resolveField(
              translateExpression(access.getReferenceExpr()), access.getField().getIndex());
      case RexCall call when call.getOperator() instanceof ScalarOperator operator ->
          operator.resolveCall(translateAll(call.getOperands()), call.getParserPosition());
      // The rest is Calcite's own, as for USING. Its casts follow its types, which do not count.
      case RexCall call when call.getKind() == SqlKind.CAST ->
          translateExpression(call.getOperands().getFirst());
      case RexCall call ->
          CallResolver.resolveCall(call.getOperator().getName(), translateAll(call.getOperands()));
      case RexLiteral literal when literal.isAlwaysTrue() -> Expression.Literal.TRUE;
      // The placeholder of a projection without columns.
      case RexLiteral literal when literal.getTypeName() == SqlTypeName.DECIMAL ->
          Expressions.createInteger(RexLiteral.intValue(literal));
      default -> throw new TypingException("the expression " + node + " is not supported");
    };
  }
}

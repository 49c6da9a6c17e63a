package dev.ebb.sql.compiler.calcite;

import dev.ebb.sql.compiler.script.ScriptException;
import dev.ebb.sql.compiler.typing.TypingException;
import dev.ebb.sql.plan.Expression;
import dev.ebb.sql.plan.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSpecialOperator;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.SqlWriter;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorScope;

/**
 * Stands for every literal, function and operator in what Calcite sees. Calcite knows nothing about
 * it, so it adds no casts and simplifies nothing, and its rules for types do not apply.
 */
final class ScalarOperator extends SqlSpecialOperator {
  private final QueryText text;
  private final Function<List<Expression>, Expression> resolver;

  /** Calcite takes operators with equal names for equal, as when it matches a GROUP BY. */
  ScalarOperator(String name, QueryText text, Function<List<Expression>, Expression> resolver) {
    super(name, SqlKind.OTHER_FUNCTION);
    this.text = text;
    this.resolver = resolver;
  }

  Expression resolveCall(List<Expression> arguments, SqlParserPos position) {
    try {
      return resolver.apply(arguments);
    } catch (TypingException e) {
      throw new ScriptException(text.getOffset(position), String.valueOf(e.getMessage()));
    }
  }

  @Override
  public RelDataType deriveType(SqlValidator validator, SqlValidatorScope scope, SqlCall call) {
    var arguments = new ArrayList<Expression>();
    for (SqlNode operand : call.getOperandList()) {
      SqlType type = CalciteTypes.fromCalcite(validator.deriveType(scope, operand));
      // The type of some results depends on a literal.
      arguments.add(
          operand instanceof SqlCall inner
                  && inner.getOperator() instanceof ScalarOperator operator
                  && inner.operandCount() == 0
              ? operator.resolveCall(List.of(), inner.getParserPosition())
              : new Expression.Reference(arguments.size(), type));
    }
    return CalciteTypes.toCalcite(resolveCall(arguments, call.getParserPosition()).type());
  }

  @Override
  public void unparse(SqlWriter writer, SqlCall call, int leftPrecedence, int rightPrecedence) {
    SqlUtil.unparseFunctionSyntax(this, writer, call, /* ordered= */ false);
  }
}

package dev.ebb.sql.compiler.calcite;

import static java.util.Objects.requireNonNull;

import dev.ebb.sql.compiler.script.ScriptException;
import dev.ebb.sql.compiler.script.ScriptLimits;
import dev.ebb.sql.compiler.script.TypeParser;
import dev.ebb.sql.compiler.typing.CallResolver;
import dev.ebb.sql.compiler.typing.Expressions;
import dev.ebb.sql.compiler.typing.TypingException;
import dev.ebb.sql.compiler.typing.UnsupportedFunctions;
import dev.ebb.sql.plan.Expression;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlWindow;
import org.apache.calcite.sql.fun.SqlBetweenOperator;
import org.apache.calcite.sql.fun.SqlCase;
import org.apache.calcite.sql.fun.SqlLiteralChainOperator;

/** Refuses the expressions that are out of scope, and gives the others {@link ScalarOperator}s. */
final class ExpressionRewriter {
  static final String DEPTH_REFUSAL =
      "the expression is nested deeper than the limit of " + ScriptLimits.MAX_EXPRESSION_DEPTH;

  private static final Set<String> AGGREGATES = Set.of("COUNT", "SUM", "AVG", "MIN", "MAX");
  private static final Set<String> CHAINED_OPERATORS = Set.of("AND", "OR", "||");

  private final QueryText text;
  private final TermBudget budget;

  /** Numbers the literals and the casts, which need a distinct name each. */
  private final Map<Object, Integer> idsByValue = new HashMap<>();

  private int depth;

  ExpressionRewriter(QueryText text, TermBudget budget) {
    this.text = text;
    this.budget = budget;
  }

  SqlNode rewriteExpression(SqlNode node) {
    budget.addTerms(1, text.getOffset(node.getParserPosition()));
    if (++depth > ScriptLimits.MAX_EXPRESSION_DEPTH) {
      throw text.createError(node, DEPTH_REFUSAL);
    }
    try {
      return switch (node) {
        case SqlIdentifier identifier -> checkIdentifier(identifier);
        case SqlLiteral literal -> createConstant(Literals.convertLiteral(literal), node);
        case SqlIntervalQualifier unit -> createConstant(Literals.convertUnit(unit), node);
        case SqlCall call when !node.isA(SqlKind.QUERY) -> rewriteCall(call);
        case SqlCall _ -> throw refuseSubquery(node);
        default -> throw text.createError(node, "this expression is not supported");
      };
    } catch (TypingException e) {
      throw text.createError(node, String.valueOf(e.getMessage()));
    } finally {
      depth--;
    }
  }

  /** Rewrites the elements of {@code nodes} in place. */
  void rewriteList(SqlNodeList nodes) {
    for (int index = 0; index < nodes.size(); index++) {
      nodes.set(index, rewriteExpression(nodes.get(index)));
    }
  }

  void rewriteWindow(SqlWindow window) {
    if (window.getLowerBound() != null) {
      throw text.createError(window, "ROW_NUMBER takes no ROWS or RANGE");
    }
    rewriteList(window.getPartitionList());
    rewriteList(window.getOrderList());
  }

  private SqlNode rewriteCall(SqlCall call) {
    String name = getName(call);
    List<SqlNode> operands = call.getOperandList();
    return switch (call.getKind()) {
      case AS, DESCENDING, NULLS_FIRST, NULLS_LAST -> rewriteOperands(call, 1);
      case FILTER -> rewriteOperands(call, 2);
      case OVER -> rewriteOver(call);
      case EXISTS, SOME, ALL -> throw refuseSubquery(call);
      case CAST, SAFE_CAST -> rewriteCast(call);
      case CASE -> rewriteCase((SqlCase) call);
      case BETWEEN -> rewriteBetween(call);
      case LITERAL_CHAIN -> rewriteExpression(SqlLiteralChainOperator.concatenateOperands(call));
      case IN, NOT_IN -> {
        if (!(operands.getLast() instanceof SqlNodeList candidates)) {
          throw refuseSubquery(operands.getLast());
        }
        yield createCall(
            name,
            call,
            Stream.concat(Stream.of(operands.getFirst()), candidates.stream()).toList());
      }
      case DOT -> {
        var field = Expressions.createString(operands.getLast().toString());
        yield wrapOperands(
            name,
            call,
            List.of(rewriteExpression(operands.getFirst()), createConstant(field, call)));
      }
      case INTERVAL -> {
        var unit = Literals.convertInterval("1", (SqlIntervalQualifier) operands.getLast(), 1);
        yield wrapOperands(
            "*", call, List.of(createConstant(unit, call), rewriteExpression(operands.getFirst())));
      }
      default -> {
        if (AGGREGATES.contains(name)) {
          yield rewriteOperands(call, operands.size());
        }
        CallResolver.requireSupport(name);
        if (call.getFunctionQuantifier() != null) {
          throw text.createError(call, "only aggregates take DISTINCT or ALL");
        }
        yield createCall(name, call, CHAINED_OPERATORS.contains(name) ? listChain(call) : operands);
      }
    };
  }

  private SqlNode rewriteOver(SqlCall over) {
    if (!(over.operand(0) instanceof SqlCall function) || !getName(function).equals("ROW_NUMBER")) {
      throw text.createError(
          over, "OVER is supported only for ROW_NUMBER with a limit; use GROUP BY and a join");
    }
    if (over.operand(1) instanceof SqlWindow window) {
      rewriteWindow(window);
    }
    return over;
  }

  private SqlNode rewriteCast(SqlCall call) {
    boolean isTry = call.getKind() == SqlKind.SAFE_CAST;
    if (call.operandCount() != 2 || !getName(call).equals(isTry ? "TRY_CAST" : "CAST")) {
      throw text.createError(call, "this form of a cast is not supported");
    }
    TypeParser.DeclaredType target = text.getCastType(call.operand(1));
    return new ScalarOperator(
            getName(call) + "$" + getId(target),
            text,
            arguments -> CallResolver.resolveCast(arguments.getFirst(), target, isTry))
        .createCall(call.getParserPosition(), rewriteExpression(call.operand(0)));
  }

  /** The parser has turned {@code CASE value WHEN} into comparisons, and has added an ELSE. */
  private SqlNode rewriteCase(SqlCase call) {
    var operands = new ArrayList<SqlNode>();
    for (int index = 0; index < call.getWhenOperands().size(); index++) {
      operands.add(call.getWhenOperands().get(index));
      operands.add(call.getThenOperands().get(index));
    }
    operands.add(requireNonNull(call.getElseOperand()));
    return createCall("CASE", call, operands);
  }

  private SqlNode rewriteBetween(SqlCall call) {
    var operator = (SqlBetweenOperator) call.getOperator();
    SqlNode test = createRangeTest(call, 1, 2);
    if (operator.flag == SqlBetweenOperator.Flag.SYMMETRIC) {
      test = wrapOperands("OR", call, List.of(test, createRangeTest(call, 2, 1)));
    }
    return operator.isNegated() ? wrapOperands("NOT", call, List.of(test)) : test;
  }

  private SqlNode createRangeTest(SqlCall call, int lowerIndex, int upperIndex) {
    return wrapOperands(
        "AND",
        call,
        List.of(
            createCall(">=", call, List.of(call.operand(0), call.operand(lowerIndex))),
            createCall("<=", call, List.of(call.operand(0), call.operand(upperIndex)))));
  }

  /** Returns a copy, since the parser uses one node in several places of a CASE. */
  private SqlNode rewriteOperands(SqlCall call, int count) {
    var operands = new ArrayList<>(call.getOperandList());
    for (int index = 0; index < count; index++) {
      operands.set(index, rewriteExpression(operands.get(index)));
    }
    return call.getOperator()
        .createCall(call.getFunctionQuantifier(), call.getParserPosition(), operands);
  }

  private SqlNode createCall(String name, SqlCall source, List<SqlNode> operands) {
    return wrapOperands(name, source, operands.stream().map(this::rewriteExpression).toList());
  }

  private SqlNode wrapOperands(String name, SqlCall source, List<SqlNode> rewrittenOperands) {
    return new ScalarOperator(name, text, arguments -> CallResolver.resolveCall(name, arguments))
        .createCall(source.getParserPosition(), rewrittenOperands);
  }

  private SqlNode createConstant(Expression.Literal literal, SqlNode source) {
    return new ScalarOperator("LITERAL$" + getId(literal), text, _ -> literal)
        .createCall(source.getParserPosition());
  }

  private int getId(Object value) {
    return idsByValue.computeIfAbsent(value, _ -> idsByValue.size());
  }

  private SqlNode checkIdentifier(SqlIdentifier identifier) {
    String name = identifier.names.getFirst().toUpperCase(Locale.ROOT);
    if (UnsupportedFunctions.CLOCK_KEYWORDS.contains(name) && !identifier.isComponentQuoted(0)) {
      throw text.createError(identifier, UnsupportedFunctions.describeRefusal(name));
    }
    return identifier;
  }

  private ScriptException refuseSubquery(SqlNode node) {
    return text.createError(
        node, "subqueries in expressions are not supported; join the subquery instead");
  }

  /** Returns the operands of {@code a OR b OR c}, which the parser has nested to the left. */
  private static List<SqlNode> listChain(SqlCall call) {
    var operands = new ArrayDeque<SqlNode>();
    SqlNode rest = call;
    while (rest instanceof SqlCall inner && inner.getOperator().equals(call.getOperator())) {
      operands.addFirst(inner.operand(1));
      rest = inner.operand(0);
    }
    operands.addFirst(rest);
    return List.copyOf(operands);
  }

  private static String getName(SqlCall call) {
    return call.getOperator().getName().toUpperCase(Locale.ROOT);
  }
}

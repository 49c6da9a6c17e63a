package dev.ebb.sql.compiler.calcite;

import dev.ebb.sql.compiler.script.ScriptLimits;
import dev.ebb.sql.compiler.typing.UnsupportedFunctions;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWindow;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the clauses that are out of scope, and rewrites the expressions of the others in place.
 */
final class QueryRewriter {
  private static final Set<JoinType> JOIN_TYPES =
      EnumSet.of(
          JoinType.INNER,
          JoinType.LEFT,
          JoinType.RIGHT,
          JoinType.FULL,
          JoinType.CROSS,
          JoinType.COMMA);

  private final QueryText text;
  private final TermBudget budget;
  private final ExpressionRewriter expressions;
  private final Map<String, Long> termCountsByName;
  private final Set<String> usedNames = new TreeSet<>();

  /** {@code termCountsByName} has the size of each table and view. */
  QueryRewriter(QueryText text, TermBudget budget, Map<String, Long> termCountsByName) {
    this.text = text;
    this.budget = budget;
    this.termCountsByName = new HashMap<>(termCountsByName);
    expressions = new ExpressionRewriter(text, budget);
  }

  /** Returns the names in FROM clauses. */
  Set<String> getUsedNames() {
    return usedNames;
  }

  /** Takes a query, or a part of a FROM clause. */
  void rewriteQuery(SqlNode node) {
    switch (node.getKind()) {
      case SELECT -> rewriteSelect((SqlSelect) node);
      case UNION -> ((SqlCall) node).getOperandList().forEach(this::rewriteQuery);
      case AS, LATERAL, EXPLICIT_TABLE -> rewriteQuery(((SqlCall) node).operand(0));
      case WITH -> rewriteWith((SqlWith) node);
      case JOIN -> rewriteJoin((SqlJoin) node);
      case UNNEST -> rewriteUnnest((SqlCall) node);
      case IDENTIFIER -> {
        String name = ((SqlIdentifier) node).names.getLast();
        usedNames.add(name);
        addTerms(termCountsByName.getOrDefault(name, 0L), node);
      }
      case ORDER_BY -> {
        var orderBy = (SqlOrderBy) node;
        throw text.createError(
            Stream.of(orderBy.orderList, orderBy.fetch, orderBy.offset)
                .filter(clause -> clause != null && !SqlNodeList.isEmptyList(clause))
                .findFirst()
                .orElse(node),
            "ORDER BY and LIMIT are not supported; use ROW_NUMBER with a limit");
      }
      case EXCEPT, INTERSECT ->
          throw text.createError(node, node.getKind() + " is not supported; use a join");
      case COLLECTION_TABLE -> {
        String name = ((SqlCall) ((SqlCall) node).operand(0)).getOperator().getName();
        throw text.createError(
            node, UnsupportedFunctions.describeRefusal(name.toUpperCase(Locale.ROOT)));
      }
      case SNAPSHOT -> throw text.createError(node, "temporal joins are not supported yet");
      case VALUES -> throw text.createError(node, "VALUES is not supported; rows come from topics");
      default ->
          throw text.createError(
              node,
              node.isA(SqlKind.EXPRESSION)
                  ? "expected a query"
                  : node.getKind() + " is not supported");
    }
  }

  private void rewriteSelect(SqlSelect select) {
    addTerms(ScriptLimits.TERMS_PER_QUERY, select);
    if (select.getFrom() == null) {
      throw text.createError(select, "a SELECT needs a FROM clause; rows come from topics");
    }
    expressions.rewriteList(select.getSelectList());
    rewriteQuery(select.getFrom());
    select.setWhere(rewriteClause(select.getWhere()));
    if (select.getGroup() != null) {
      select.setGroupBy(rewriteGroupBy(select.getGroup()));
    }
    select.setHaving(rewriteClause(select.getHaving()));
    select.setQualify(rewriteClause(select.getQualify()));
    select.getWindowList().forEach(window -> expressions.rewriteWindow((SqlWindow) window));
  }

  /** The parser has made a ROW of {@code (a, b)}, and an empty list of {@code ()}. */
  private SqlNodeList rewriteGroupBy(SqlNodeList terms) {
    var rewritten = new SqlNodeList(terms.getParserPosition());
    for (SqlNode term : terms) {
      if (term.getKind() == SqlKind.ROW) {
        ((SqlCall) term)
            .getOperandList().stream().map(expressions::rewriteExpression).forEach(rewritten::add);
      } else {
        rewritten.add(SqlNodeList.isEmptyList(term) ? term : expressions.rewriteExpression(term));
      }
    }
    return rewritten;
  }

  private void rewriteWith(SqlWith with) {
    for (SqlNode node : with.withList) {
      var item = (SqlWithItem) node;
      if (item.recursive.booleanValue()) {
        throw text.createError(with, "WITH RECURSIVE is not supported");
      }
      long startCount = budget.getTermCount();
      rewriteQuery(item.query);
      // A name that is hidden within a subquery may be used again after it.
      termCountsByName.merge(item.name.getSimple(), budget.getTermCount() - startCount, Math::max);
    }
    rewriteQuery(with.body);
  }

  private void rewriteJoin(SqlJoin join) {
    addTerms(ScriptLimits.TERMS_PER_QUERY, join);
    if (!JOIN_TYPES.contains(join.getJoinType())) {
      throw text.createError(join, "this kind of join is not supported");
    }
    rewriteQuery(join.getLeft());
    rewriteQuery(join.getRight());
    if (join.getConditionType() == JoinConditionType.ON) {
      int conditionIndex = join.operandCount() - 1;
      join.setOperand(conditionIndex, rewriteClause(join.getCondition()));
    }
  }

  private void rewriteUnnest(SqlCall unnest) {
    if (unnest.operandCount() != 1) {
      throw text.createError(unnest, "UNNEST takes one array");
    }
    unnest.setOperand(0, expressions.rewriteExpression(unnest.operand(0)));
  }

  private @Nullable SqlNode rewriteClause(@Nullable SqlNode expression) {
    return expression == null ? null : expressions.rewriteExpression(expression);
  }

  private void addTerms(long count, SqlNode node) {
    budget.addTerms(count, text.getOffset(node.getParserPosition()));
  }
}

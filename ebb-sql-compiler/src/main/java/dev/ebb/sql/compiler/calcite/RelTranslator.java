package dev.ebb.sql.compiler.calcite;

import static java.util.Objects.requireNonNull;

import dev.ebb.sql.compiler.logical.Logical;
import dev.ebb.sql.compiler.script.ScriptException;
import dev.ebb.sql.compiler.typing.CallResolver;
import dev.ebb.sql.compiler.typing.Expressions;
import dev.ebb.sql.compiler.typing.TypeRules;
import dev.ebb.sql.compiler.typing.TypingException;
import dev.ebb.sql.plan.AggregateFunction;
import dev.ebb.sql.plan.Expression;
import dev.ebb.sql.plan.Relation;
import dev.ebb.sql.plan.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.rel.RelFieldCollation;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.core.Correlate;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.TableScan;
import org.apache.calcite.rel.core.Uncollect;
import org.apache.calcite.rel.core.Union;
import org.apache.calcite.rex.RexFieldCollation;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.jspecify.annotations.Nullable;

/** Turns Calcite's operators into {@link Logical} ones. */
final class RelTranslator {
  static final String LATERAL_REFUSAL =
      "only UNNEST can read the rows of another input; use a join with an equality";

  /** An operator, and the expressions over its columns that are the right input of a join. */
  private record Lateral(Logical operator, List<Expression> columns) {}

  private final Map<String, QueryPlanner.Query> catalog;
  private final Map<RelNode, Integer> offsets;

  RelTranslator(Map<String, QueryPlanner.Query> catalog, Map<RelNode, Integer> offsets) {
    this.catalog = catalog;
    this.offsets = offsets;
  }

  /** A refusal gets {@code outerOffset}, unless the position of {@code node} is known. */
  Logical translateOperator(RelNode node, int outerOffset) {
    int offset = offsets.getOrDefault(node, outerOffset);
    try {
      return switch (node) {
        case TableScan scan ->
            requireNonNull(catalog.get(scan.getTable().getQualifiedName().getLast())).operator();
        case Project project -> translateProject(project, offset);
        case Filter filter -> {
          Logical input = translateOperator(filter.getInput(), offset);
          yield new Logical.Filter(
              input, new RexTranslator(input).translateExpression(filter.getCondition()));
        }
        case Union union -> translateUnion(union, offset);
        case Aggregate aggregate -> translateAggregate(aggregate, offset);
        case Join join when isUnnest(join.getRight()) ->
            translateUnnest(join, join.getJoinType(), join.getCondition(), offset);
        case Join join -> translateJoin(join, offset);
        case Correlate correlate ->
            translateUnnest(correlate, correlate.getJoinType(), null, offset);
        default -> throw new TypingException("UNNEST must follow a table in a FROM clause");
      };
    } catch (TypingException e) {
      throw new ScriptException(offset, String.valueOf(e.getMessage()));
    }
  }

  private Logical translateProject(Project project, int offset) {
    Logical input = translateOperator(project.getInput(), offset);
    var windows = new ArrayList<RexOver>();
    Function<RexOver, Expression> numberer =
        over -> {
          if (!windows.isEmpty() && !windows.getFirst().equals(over)) {
            throw new TypingException("a SELECT can have only one ROW_NUMBER; nest the queries");
          }
          windows.add(over);
          return new Expression.Reference(input.listTypes().size(), SqlType.BIGINT);
        };
    List<Expression> expressions =
        new RexTranslator(input.listReferences(), List.of(), numberer)
            .translateAll(project.getProjects());
    return new Logical.Project(
        windows.isEmpty() ? input : translateRank(input, windows.getFirst(), offset), expressions);
  }

  private static Logical translateRank(Logical input, RexOver over, int offset) {
    var translator = new RexTranslator(input);
    List<Expression> partitionKey = translator.translateAll(over.getWindow().partitionKeys);
    partitionKey.forEach(key -> Expressions.requireValues(key.type()));
    var orders = new ArrayList<Logical.Rank.Order>();
    for (RexFieldCollation key : over.getWindow().orderKeys) {
      orders.add(
          new Logical.Rank.Order(
              translator.translateExpression(key.left),
              key.getDirection().isDescending(),
              key.getNullDirection() == RelFieldCollation.NullDirection.FIRST));
    }
    return new Logical.Rank(input, partitionKey, orders, Logical.Rank.NO_LIMIT, offset);
  }

  private Logical translateUnion(Union union, int offset) {
    List<Logical> inputs =
        union.getInputs().stream().map(input -> translateOperator(input, offset)).toList();
    List<List<SqlType>> inputTypes = inputs.stream().map(Logical::listTypes).toList();
    List<SqlType> types =
        IntStream.range(0, union.getRowType().getFieldCount())
            .mapToObj(index -> inputTypes.stream().map(each -> each.get(index)).toList())
            .map(TypeRules::findCommonType)
            .toList();
    Logical all = new Logical.Union(inputs.stream().map(each -> castColumns(each, types)).toList());
    return union.all ? all : createAggregate(all, all.listReferences(), List.of());
  }

  private static Logical castColumns(Logical input, List<SqlType> types) {
    List<Expression> columns = input.listReferences();
    return new Logical.Project(
        input,
        IntStream.range(0, types.size())
            .mapToObj(index -> Expressions.castTo(columns.get(index), types.get(index)))
            .toList());
  }

  /** Takes the arguments from the projection below, so that a FILTER guards their evaluation. */
  private Logical translateAggregate(Aggregate aggregate, int offset) {
    Logical input = translateOperator(aggregate.getInput(), offset);
    List<Expression> columns =
        input instanceof Logical.Project project ? project.expressions() : input.listReferences();
    List<AggregateCall> calls = aggregate.getAggCallList();
    return createAggregate(
        input instanceof Logical.Project project ? project.input() : input,
        aggregate.getGroupSet().asList().stream().map(columns::get).toList(),
        IntStream.range(0, calls.size())
            .mapToObj(index -> translateCall(calls.get(index), index, columns))
            .toList());
  }

  private static Logical createAggregate(
      Logical input, List<Expression> keys, List<Logical.Aggregate.Call> calls) {
    keys.forEach(key -> Expressions.requireValues(key.type()));
    return new Logical.Aggregate(input, keys, calls);
  }

  private static Logical.Aggregate.Call translateCall(
      AggregateCall call, int position, List<Expression> columns) {
    List<Expression> arguments = call.getArgList().stream().map(columns::get).toList();
    if (arguments.isEmpty() && !call.hasFilter()) {
      return new Logical.Aggregate.Call(
          new Relation.Aggregate.Call(
              AggregateFunction.COUNT_ROWS, false, SqlType.BIGINT, position),
          null);
    }
    var conditions = new ArrayList<Expression>();
    if (call.hasFilter()) {
      conditions.add(columns.get(call.filterArg));
    }
    Expression argument = arguments.isEmpty() ? Expression.Literal.TRUE : arguments.getFirst();
    if (arguments.size() > 1) {
      argument = CallResolver.resolveCall("ROW", arguments);
      arguments.forEach(
          each -> conditions.add(CallResolver.resolveCall("IS NOT NULL", List.of(each))));
    }
    if (!conditions.isEmpty()) {
      argument =
          CallResolver.resolveCall(
              "CASE",
              List.of(
                  Expressions.joinConjuncts(conditions),
                  argument,
                  new Expression.Literal(null, SqlType.NULL)));
    }
    Expressions.requireValues(argument.type());
    var function = AggregateFunction.valueOf(call.getAggregation().getName());
    SqlType type = TypeRules.getAggregateType(function, argument.type());
    return new Logical.Aggregate.Call(
        new Relation.Aggregate.Call(function, call.isDistinct(), type, position), argument);
  }

  private Logical translateJoin(Join join, int offset) {
    var kind = Relation.Join.Kind.valueOf(join.getJoinType().name());
    Logical left = translateOperator(join.getLeft(), offset);
    Logical right = translateOperator(join.getRight(), offset);
    Expression condition =
        new RexTranslator(new Logical.Join(kind, left, right, List.of(), offset))
            .translateExpression(join.getCondition());
    return new Logical.Join(kind, left, right, Expressions.splitConjuncts(condition), offset);
  }

  /** {@code join} is a {@link Join} if the array is a constant, and else a {@link Correlate}. */
  private Logical translateUnnest(
      RelNode join, JoinRelType type, @Nullable RexNode condition, int offset) {
    if (!isUnnest(join.getInput(1)) || type.generatesNullsOnLeft()) {
      throw new TypingException(LATERAL_REFUSAL);
    }
    Logical left = translateOperator(join.getInput(0), offset);
    boolean isOuter = type == JoinRelType.LEFT;
    Lateral right = translateLateral(join.getInput(1), left, isOuter);
    List<Expression> columns =
        Stream.concat(left.listReferences().stream(), right.columns.stream()).toList();
    Logical operator = right.operator;
    if (condition != null) {
      operator =
          filterElements(
              operator,
              new RexTranslator(columns, List.of()).translateExpression(condition),
              isOuter);
    }
    return new Logical.Project(operator, columns);
  }

  private static Lateral translateLateral(RelNode node, Logical left, boolean isOuter) {
    List<Expression> leftColumns = left.listReferences();
    if (node instanceof Uncollect uncollect) {
      RexNode array = ((Project) uncollect.getInput()).getProjects().getFirst();
      var unnest =
          new Logical.Unnest(
              left, new RexTranslator(List.of(), leftColumns).translateExpression(array), isOuter);
      Expression element = unnest.listReferences().get(leftColumns.size());
      var columns = new ArrayList<Expression>();
      if (element.type().kind() == SqlType.Kind.ROW) {
        element
            .type()
            .fields()
            .forEach(_ -> columns.add(CallResolver.resolveField(element, columns.size())));
      } else {
        columns.add(element);
      }
      if (uncollect.withOrdinality) {
        columns.add(unnest.listReferences().getLast());
      }
      return new Lateral(unnest, columns);
    }
    Lateral input = translateLateral(node.getInput(0), left, isOuter);
    var translator = new RexTranslator(input.columns, leftColumns);
    if (node instanceof Filter filter) {
      Expression condition = translator.translateExpression(filter.getCondition());
      return new Lateral(filterElements(input.operator, condition, isOuter), input.columns);
    }
    List<Expression> columns = translator.translateAll(((Project) node).getProjects());
    if (isOuter && !input.columns.containsAll(columns)) {
      throw new TypingException(LATERAL_REFUSAL);
    }
    return new Lateral(input.operator, columns);
  }

  private static Logical filterElements(Logical input, Expression condition, boolean isOuter) {
    if (isOuter && !condition.equals(Expression.Literal.TRUE)) {
      throw new TypingException("a LEFT JOIN of an UNNEST takes only ON TRUE");
    }
    return new Logical.Filter(input, condition);
  }

  private static boolean isUnnest(RelNode node) {
    return node instanceof Uncollect
        || ((node instanceof Project || node instanceof Filter) && isUnnest(node.getInput(0)));
  }
}

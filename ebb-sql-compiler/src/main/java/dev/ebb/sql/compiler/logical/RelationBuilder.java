package dev.ebb.sql.compiler.logical;

import static java.util.Objects.requireNonNull;

import dev.ebb.sql.compiler.script.ScriptException;
import dev.ebb.sql.compiler.typing.Expressions;
import dev.ebb.sql.plan.Column;
import dev.ebb.sql.plan.Expression;
import dev.ebb.sql.plan.InputTable;
import dev.ebb.sql.plan.Relation;
import dev.ebb.sql.plan.SortKey;
import dev.ebb.sql.plan.SqlType;
import dev.ebb.sql.plan.StoredColumns;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** Builds the plan of a query, in which state has only the columns that later operators read. */
public final class RelationBuilder {
  /** A relation that has some columns of a logical operator, at other indexes. */
  private record Built(Relation relation, Map<Integer, Integer> indexes) {
    Expression remapColumns(Expression expression) {
      return expression.mapColumnIndexes(index -> requireNonNull(indexes.get(index)));
    }
  }

  /** The input of a stateful operator: the needed columns of a logical one, and then its keys. */
  private final class StoredInput {
    final Built built;
    final List<Expression> expressions = new ArrayList<>();
    final List<Expression> logicalExpressions = new ArrayList<>();
    final Map<Integer, Integer> indexes = new HashMap<>();

    /** Keeps the order of {@code built}, which does not depend on that of a table's columns. */
    StoredInput(Logical input, BitSet needed, List<Expression> keys) {
      built = buildNode(input, addColumns(needed, keys));
      selections.add(new Selection(input, logicalExpressions));
      List<Expression> references = input.listReferences();
      needed.stream()
          .boxed()
          .sorted(Comparator.comparing(index -> requireNonNull(built.indexes.get(index))))
          .forEach(index -> indexes.put(index, addColumn(references.get(index))));
    }

    int addColumn(Expression expression) {
      Expression remapped = built.remapColumns(expression);
      if (!expressions.contains(remapped)) {
        expressions.add(remapped);
        logicalExpressions.add(expression);
      }
      return expressions.indexOf(remapped);
    }

    Relation createRelation() {
      return createProjection(built.relation, expressions);
    }
  }

  /** The values that an operator stores for each row of {@code input}. */
  private record Selection(Logical input, List<Expression> stored) {}

  private final List<Selection> selections = new ArrayList<>();

  /** Returns a relation with exactly the columns of {@code query}. */
  public Relation buildRelation(Logical query) {
    return buildProjection(FilterPlacer.placeFilters(query), query.listReferences());
  }

  /** Describes the operators that {@link #buildRelation} has built. */
  public List<StoredColumns> describeStoredColumns() {
    return selections.stream()
        .map(each -> ColumnDefinitions.describeColumns(each.input, each.stored))
        .toList();
  }

  private Relation buildProjection(Logical input, List<Expression> expressions) {
    Built built = buildNode(input, addColumns(new BitSet(), expressions));
    return createProjection(built.relation, expressions.stream().map(built::remapColumns).toList());
  }

  private Built buildNode(Logical node, BitSet needed) {
    return switch (node) {
      case Logical.Scan(InputTable table) -> buildScan(table, needed);
      case Logical.Project project -> buildProject(project, needed);
      case Logical.Filter(var input, var condition) -> {
        Built built = buildNode(input, addColumns(needed, List.of(condition)));
        yield new Built(
            new Relation.Filter(built.relation, built.remapColumns(condition)), built.indexes);
      }
      case Logical.Unnest unnest -> buildUnnest(unnest, needed);
      case Logical.Union(var inputs) -> {
        List<Expression> columns = selectElements(node.listReferences(), needed);
        yield new Built(
            new Relation.Union(
                inputs.stream().map(each -> buildProjection(each, columns)).toList()),
            numberColumns(needed));
      }
      case Logical.Aggregate aggregate -> buildAggregate(aggregate, needed);
      case Logical.Join join -> buildJoin(join, needed);
      case Logical.Rank rank -> buildRank(rank, needed);
    };
  }

  private static Built buildScan(InputTable table, BitSet needed) {
    List<Column> all = table.columns();
    List<Integer> selected =
        IntStream.range(0, all.size())
            .filter(
                index -> needed.get(index) || table.primaryKey().contains(all.get(index).name()))
            .boxed()
            .sorted(Comparator.comparing(index -> all.get(index).name()))
            .toList();
    var indexes = new HashMap<Integer, Integer>();
    selected.forEach(index -> indexes.put(index, indexes.size()));
    return new Built(new Relation.Scan(table, selected.stream().map(all::get).toList()), indexes);
  }

  private Built buildProject(Logical.Project project, BitSet needed) {
    List<Expression> expressions = selectElements(project.expressions(), needed);
    if (!expressions.stream().allMatch(Expression.Reference.class::isInstance)) {
      return new Built(buildProjection(project.input(), expressions), numberColumns(needed));
    }
    Built built = buildNode(project.input(), addColumns(new BitSet(), expressions));
    var indexes = new HashMap<Integer, Integer>();
    needed.stream()
        .forEach(
            index -> {
              Expression source = built.remapColumns(project.expressions().get(index));
              indexes.put(index, ((Expression.Reference) source).index());
            });
    return new Built(built.relation, indexes);
  }

  private Built buildUnnest(Logical.Unnest unnest, BitSet needed) {
    int inputCount = unnest.input().listTypes().size();
    Built built =
        buildNode(unnest.input(), addColumns(needed.get(0, inputCount), List.of(unnest.array())));
    int builtCount = built.relation.listColumns().size();
    var indexes = new HashMap<>(built.indexes);
    indexes.put(inputCount, builtCount);
    indexes.put(inputCount + 1, builtCount + 1);
    return new Built(
        new Relation.Unnest(built.relation, built.remapColumns(unnest.array()), unnest.isOuter()),
        indexes);
  }

  private Built buildAggregate(Logical.Aggregate aggregate, BitSet needed) {
    int keyCount = aggregate.keys().size();
    var kept = (BitSet) needed.clone();
    kept.set(0, keyCount);
    List<Logical.Aggregate.Call> calls =
        selectElements(aggregate.calls(), kept.get(keyCount, kept.length()));
    var columns = new ArrayList<>(aggregate.keys());
    calls.stream()
        .map(Logical.Aggregate.Call::argument)
        .filter(Objects::nonNull)
        .forEach(columns::add);
    var relation =
        new Relation.Aggregate(
            buildProjection(aggregate.input(), columns),
            keyCount,
            calls.stream().map(Logical.Aggregate.Call::call).toList());
    if (relation.isAppendOnly()) {
      selections.add(new Selection(aggregate.input(), aggregate.keys()));
    }
    return new Built(relation, numberColumns(kept));
  }

  private Built buildJoin(Logical.Join join, BitSet needed) {
    int leftCount = join.left().listTypes().size();
    var equalities = new ArrayList<JoinEquality>();
    var others = new ArrayList<Expression>();
    for (Expression conjunct : join.conjuncts()) {
      JoinEquality.findEquality(conjunct, leftCount)
          .ifPresentOrElse(equalities::add, () -> others.add(conjunct));
    }
    if (equalities.isEmpty()) {
      throw new ScriptException(
          join.offset(),
          "a join needs an equality between its two inputs, which selects the task of each row");
    }
    BitSet stored = addColumns(needed, others);
    var left =
        new StoredInput(
            join.left(),
            stored.get(0, leftCount),
            equalities.stream().map(JoinEquality::left).toList());
    var right =
        new StoredInput(
            join.right(),
            stored.get(leftCount, Math.max(leftCount, stored.length())),
            equalities.stream().map(JoinEquality::right).toList());
    var keys = new ArrayList<Relation.Join.Key>();
    for (JoinEquality equality : equalities) {
      keys.add(
          new Relation.Join.Key(
              left.addColumn(equality.left()),
              right.addColumn(equality.right()),
              equality.isNullSafe()));
    }
    var indexes = new HashMap<>(left.indexes);
    right.indexes.forEach(
        (from, to) -> indexes.put(leftCount + from, left.expressions.size() + to));
    Expression condition =
        Expressions.joinConjuncts(others)
            .mapColumnIndexes(index -> requireNonNull(indexes.get(index)));
    return new Built(
        new Relation.Join(
            join.kind(), left.createRelation(), right.createRelation(), keys, condition),
        indexes);
  }

  private Built buildRank(Logical.Rank rank, BitSet needed) {
    if (rank.limit() == Logical.Rank.NO_LIMIT) {
      throw new ScriptException(
          rank.offset(),
          "ROW_NUMBER needs a limit; select from this query with a condition such as"
              + " WHERE row_number <= 10");
    }
    List<Logical.Rank.Order> orders =
        rank.orders().stream()
            .takeWhile(order -> order.value().type().kind() != SqlType.Kind.PROCTIME)
            .toList();
    Relation.Rank.TieBreaker tieBreaker =
        orders.size() == rank.orders().size()
            ? Relation.Rank.TieBreaker.ALL_COLUMNS
            : rank.orders().get(orders.size()).isDescending()
                ? Relation.Rank.TieBreaker.LAST_ARRIVAL
                : Relation.Rank.TieBreaker.FIRST_ARRIVAL;
    int inputCount = rank.input().listTypes().size();
    var keys = new ArrayList<>(rank.partitionKey());
    orders.forEach(order -> keys.add(order.value()));
    var input = new StoredInput(rank.input(), needed.get(0, inputCount), keys);
    List<Integer> partitionKey = rank.partitionKey().stream().map(input::addColumn).toList();
    List<SortKey> sortKeys =
        orders.stream()
            .map(
                order ->
                    new SortKey(
                        input.addColumn(order.value()),
                        order.isDescending(),
                        order.hasNullsFirst()))
            .toList();
    Relation relation = input.createRelation();
    if (tieBreaker != Relation.Rank.TieBreaker.ALL_COLUMNS && !relation.isAppendOnly()) {
      throw new ScriptException(
          rank.offset(), "rows that are updated have no order of arrival; ORDER BY a column");
    }
    input.indexes.put(inputCount, input.expressions.size());
    return new Built(
        new Relation.Rank(
            relation, partitionKey, sortKeys, tieBreaker, rank.limit(), needed.get(inputCount)),
        input.indexes);
  }

  /** Omits a projection that changes nothing, and merges one that only selects columns. */
  private static Relation createProjection(Relation input, List<Expression> expressions) {
    if (expressions.equals(Expressions.createReferences(Column.listTypes(input.listColumns())))) {
      return input;
    }
    if (input instanceof Relation.Project(var source, var computed)
        && expressions.stream().allMatch(Expression.Reference.class::isInstance)
        && expressions.stream().distinct().count() == computed.size()
        && expressions.size() == computed.size()) {
      return new Relation.Project(
          source,
          expressions.stream()
              .map(each -> each.replaceReferences(reference -> computed.get(reference.index())))
              .toList());
    }
    return new Relation.Project(input, expressions);
  }

  /** Returns {@code indexes} and the columns that {@code expressions} read. */
  private static BitSet addColumns(BitSet indexes, List<Expression> expressions) {
    var union = (BitSet) indexes.clone();
    expressions.forEach(expression -> expression.streamColumnIndexes().forEach(union::set));
    return union;
  }

  private static Map<Integer, Integer> numberColumns(BitSet kept) {
    var indexes = new HashMap<Integer, Integer>();
    kept.stream().forEach(index -> indexes.put(index, indexes.size()));
    return indexes;
  }

  private static <T> List<T> selectElements(List<T> elements, BitSet indexes) {
    return indexes.stream().mapToObj(elements::get).toList();
  }
}

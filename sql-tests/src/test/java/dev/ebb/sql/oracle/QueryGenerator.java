package dev.ebb.sql.oracle;

import static dev.ebb.sql.oracle.Term.ofCall;
import static dev.ebb.sql.oracle.TermGenerator.retryUnless;

import dev.ebb.sql.plan.SqlType;
import dev.ebb.sql.plan.TopicFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Generates nested queries. Ebb evaluates no column that nothing reads, so a column may fail only
 * if its query {@code isFullyUsed}.
 */
final class QueryGenerator {
  private final Choices choices;
  private final Conversions conversions;
  private final List<SourceTable> tables;
  private final StringBuilder views = new StringBuilder();
  private int nameCount;

  QueryGenerator(Choices choices, Conversions conversions, List<SourceTable> tables) {
    this.choices = choices;
    this.conversions = conversions;
    this.tables = tables;
  }

  /** Returns the definitions of the views that the queries read. */
  String formatViews() {
    return views.toString();
  }

  Query createQuery(int depth, boolean isFullyUsed) {
    if (depth == 0) {
      return choices.chooseWithPercent(8) ? createRankByArrival() : createScan(isFullyUsed);
    }
    int inputDepth = choices.chooseInt(Math.max(0, depth - 2), depth - 1);
    List<Supplier<Query>> factories =
        List.of(
            () -> createProjection(inputDepth, isFullyUsed),
            () -> createAggregate(inputDepth, isFullyUsed),
            () -> createAggregate(inputDepth, isFullyUsed),
            () -> createDistinct(inputDepth),
            () -> createJoin(inputDepth, isFullyUsed),
            () -> createJoin(inputDepth, isFullyUsed),
            () -> createJoin(inputDepth, isFullyUsed),
            () -> createUnion(inputDepth, isFullyUsed),
            () -> createRank(inputDepth),
            () -> createRank(inputDepth),
            () -> createUnnest(inputDepth),
            () -> nameQuery(createQuery(depth, isFullyUsed)));
    return choices.chooseFrom(factories).get();
  }

  private Query createScan(boolean isFullyUsed) {
    SourceTable table = choices.chooseFrom(tables);
    String from = table.name() + " AS t";
    var select = new Select(from, from, table.format() == TopicFormat.JSON);
    List<Term> columns = table.listColumns();
    addRandomWhere(select, columns);
    boolean keepsKey = choices.chooseWithPercent(60);
    var terms = new ArrayList<>(keepsKey ? columns.subList(0, 2) : List.of());
    terms.addAll(choices.chooseSubset(columns, 1, 6));
    terms.addAll(createTerms(columns, 0, 2, isFullyUsed));
    return select.selectTerms(
        terms, IntStream.range(0, keepsKey ? table.keyCount() : 0).boxed().toList());
  }

  private Query createProjection(int depth, boolean isFullyUsed) {
    boolean keepsColumns = choices.chooseWithPercent(40);
    Query input = createQuery(depth, isFullyUsed && keepsColumns);
    List<Term> columns = input.listColumns("t");
    Select select = addRandomWhere(Select.of(input), columns);
    var terms = new ArrayList<>(keepsColumns ? columns : choices.chooseSubset(columns, 0, 2));
    terms.addAll(createTerms(columns, 1, 3, isFullyUsed));
    return select.selectTerms(terms, keepsColumns ? input.uniqueKey() : List.of());
  }

  private Query createAggregate(int depth, boolean isFullyUsed) {
    Query input = createQuery(depth, false);
    List<Term> columns = input.listColumns("t");
    Select select = addRandomWhere(Select.of(input), columns);
    var keys = new ArrayList<>(choices.chooseSubset(columns, 0, choices.chooseInt(1, 2)));
    if (choices.chooseWithPercent(25)) {
      // A ROW in a GROUP BY is a list of keys.
      keys.add(createGenerator(columns, 1).createFrom(Domain.SCALARS));
    }
    var aggregates = new AggregateGenerator(createGenerator(columns, 1));
    List<AggregateGenerator.Call> calls =
        choices.createList(1, 6, () -> aggregates.createCall(isFullyUsed));
    var inputs = new ArrayList<>(keys);
    calls.forEach(call -> inputs.add(call.argument()));
    Term having = null;
    if (choices.chooseWithPercent(25)) {
      String condition = "COUNT(*) " + choices.chooseText("> 1", "< 3", "<> 2");
      having = new Term(condition, condition, Term.NEVER, SqlType.BOOLEAN);
    }
    return select.selectGroups(
        keys, inputs, calls.stream().map(AggregateGenerator.Call::result).toList(), having);
  }

  private Query createDistinct(int depth) {
    Query input = createQuery(depth, true);
    List<Term> columns = input.listColumns("t");
    return Select.of(input)
        .selectGroups(columns, List.of(), List.of(), null)
        .withEbb("SELECT DISTINCT * FROM " + input.formatEbb("t"));
  }

  private Query createJoin(int depth, boolean isFullyUsed) {
    boolean keepsColumns = choices.chooseWithPercent(30);
    Query left = createQuery(depth, isFullyUsed && keepsColumns);
    Query right =
        choices.chooseWithPercent(15) ? left : createQuery(depth, isFullyUsed && keepsColumns);
    List<Term> columns =
        Stream.concat(left.listColumns("l").stream(), right.listColumns("r").stream()).toList();
    var conjuncts =
        new ArrayList<>(
            choices.createList(
                1, choices.chooseWithPercent(25) ? 2 : 1, () -> createEquality(left, right)));
    if (choices.chooseWithPercent(40)) {
      conjuncts.add(
          retryUnless(false, () -> createGenerator(columns, 1).createTerm(Domain.BOOLEAN)));
    }
    Term condition =
        conjuncts.stream()
            .reduce((a, b) -> ofCall("{0} AND {1}", "{0} AND {1}", SqlType.BOOLEAN, a, b))
            .get();
    String kind = choices.chooseText("INNER", "LEFT", "RIGHT", "FULL", ",");
    boolean hasComma = kind.equals(",");
    String format = hasComma ? "%s, %s" : "%s " + kind + " JOIN %s ON %s";
    var select =
        new Select(
            format.formatted(left.formatEbb("l"), right.formatEbb("r"), condition.ebb()),
            format.formatted(
                left.formatPostgres("l"), right.formatPostgres("r"), condition.postgres()),
            hasComma || kind.equals("INNER"),
            left,
            right);
    if (hasComma) {
      select.addWhere(condition);
    } else {
      addRandomWhere(select.markFiltered(), columns);
    }
    return select.selectTerms(
        keepsColumns ? columns : choices.chooseSubset(columns, 1, 5), List.of());
  }

  /** PostgreSQL's FULL JOIN needs a plain equality, which for arrays is null-safe. */
  private Term createEquality(Query left, Query right) {
    Term leftColumn = choices.chooseFrom(left.listColumns("l"));
    List<Term> candidates =
        right.listColumns("r").stream()
            .filter(
                column ->
                    Domain.of(column.type()) == Domain.of(leftColumn.type())
                        || (column.type().isNumeric() && leftColumn.type().isNumeric()))
            .toList();
    Term[] operands =
        candidates.isEmpty() || leftColumn.type().isNested()
            ? Stream.of(leftColumn, choices.chooseFrom(right.listColumns("r")))
                .map(
                    column ->
                        ofCall("({0} IS NULL)", "(num_nulls({0}) = 1)", SqlType.BOOLEAN, column))
                .toArray(Term[]::new)
            : TermGenerator.alignTypes(leftColumn, choices.chooseFrom(candidates));
    return switch (choices.chooseInt(0, 5)) {
      case 0 ->
          ofCall(
              "{0} IS NOT DISTINCT FROM {1}", "ARRAY[{0}] = ARRAY[{1}]", SqlType.BOOLEAN, operands);
      case 1 ->
          ofCall(
              "({0} = {1} OR {1} IS NULL AND {0} IS NULL)",
              "ARRAY[{0}] = ARRAY[{1}]", SqlType.BOOLEAN, operands);
      case 2 -> ofCall("{1} = {0}", "{1} = {0}", SqlType.BOOLEAN, operands);
      default -> ofCall("{0} = {1}", "{0} = {1}", SqlType.BOOLEAN, operands);
    };
  }

  private Query createUnion(int depth, boolean isFullyUsed) {
    boolean isDistinct = choices.chooseWithPercent(40);
    Query left = createQuery(depth, isFullyUsed || isDistinct);
    Query input = createQuery(depth, false);
    TermGenerator generator = createGenerator(input.listColumns("t"), 0);
    var leftTerms = new ArrayList<Term>();
    var rightTerms = new ArrayList<Term>();
    for (Term column : left.listColumns("t")) {
      Term other = generator.createLeaf(Domain.of(column.type()));
      SqlType type = ExpectedTypes.getCommonType(column.type(), other.type());
      if (conversions.widenTo(column, type).canFail()
          || conversions.widenTo(other, type).canFail()) {
        type = column.type();
        other =
            ofCall(
                "TRY_CAST({0} AS " + type + ")",
                conversions.formatCast(other.type(), type),
                type,
                other);
      }
      leftTerms.add(conversions.widenTo(column, type));
      rightTerms.add(conversions.widenTo(other, type));
    }
    Query first = Select.of(left).selectTerms(leftTerms, List.of());
    Query second = Select.of(input).selectTerms(rightTerms, List.of());
    String format = isDistinct ? "(%s UNION %s) AS t" : "(%s UNION ALL %s) AS t";
    return new Select(
            format.formatted(first.ebb(), second.ebb()),
            format.formatted(first.postgres(), second.postgres()),
            true,
            first,
            second)
        .selectTerms(first.listColumns("t"), List.of());
  }

  /** It selects only the columns that it orders by, so the order of ties does not show. */
  private Query createRank(int depth) {
    Query input = createQuery(depth, false);
    List<Term> columns = input.listColumns("t");
    List<Term> partitionKey = choices.chooseSubset(columns, 0, 2);
    var ordered = new ArrayList<>(choices.chooseSubset(columns, 1, 4));
    ordered.removeIf(column -> column.type().isNested());
    ordered.add(retryUnless(false, () -> createGenerator(columns, 1).createFrom(Domain.SCALARS)));
    var select = new Select(input.formatEbb("t"), input.formatPostgres("t"), false, input);
    return selectFirstRows(
        select, partitionKey, ordered, ordered.stream().map(this::createOrder).toList());
  }

  private Query createRankByArrival() {
    SourceTable table =
        tables.stream()
            .filter(each -> each.name().equals(SourceTable.ORDERED_NAME))
            .findFirst()
            .get();
    List<Term> columns = table.listColumns();
    var orders = new ArrayList<Term>();
    if (choices.chooseWithPercent(30)) {
      orders.add(createOrder(columns.get(2)));
    }
    String direction = choices.chooseText(" ASC", " DESC");
    String arrival = choices.chooseText("t.arrival", "PROCTIME()");
    orders.add(new Term(arrival + direction, "t.arrival" + direction, Term.NEVER, SqlType.NULL));
    String from = table.name() + " AS t";
    return selectFirstRows(
        new Select(from, from, orders.size() == 1 && direction.equals(" ASC")),
        choices.chooseSubset(columns, 0, 1),
        choices.chooseSubset(columns, 1, 4),
        orders);
  }

  private Term createOrder(Term value) {
    String direction = choices.chooseText("", " ASC", " DESC");
    String nulls = choices.chooseText("", "", " NULLS FIRST", " NULLS LAST");
    String defaultNulls = direction.equals(" DESC") ? " NULLS LAST" : " NULLS FIRST";
    return ofCall(
        "{0}" + direction + nulls,
        "{0}" + direction + (nulls.isEmpty() ? defaultNulls : nulls),
        value.type(),
        value);
  }

  private Query selectFirstRows(
      Select select, List<Term> partitionKey, List<Term> others, List<Term> orders) {
    Function<Function<List<Term>, String>, String> formatNumber =
        dialect ->
            "ROW_NUMBER() OVER (%s ORDER BY %s)"
                .formatted(
                    partitionKey.isEmpty() ? "" : "PARTITION BY " + dialect.apply(partitionKey),
                    dialect.apply(orders));
    var terms = new ArrayList<>(partitionKey);
    terms.addAll(others);
    terms.add(
        new Term(
            formatNumber.apply(Term::joinEbb),
            formatNumber.apply(Term::joinPostgres),
            Term.NEVER,
            SqlType.BIGINT));
    Query numbered = select.selectTerms(terms, List.of());
    List<Term> columns = numbered.listColumns("t");
    String limit =
        choices.chooseText(
            "{0} = 1",
            "{0} <= 1",
            "{0} <= 2",
            "{0} < 4",
            "3 >= {0}",
            "{0} = 2",
            "{0} BETWEEN 2 AND 3",
            "{0} IN (1, 3)");
    Select limited =
        Select.of(numbered).addWhere(ofCall(limit, limit, SqlType.BOOLEAN, columns.getLast()));
    List<Integer> key = new ArrayList<>(IntStream.range(0, partitionKey.size()).boxed().toList());
    if (choices.chooseWithPercent(50)) {
      return limited.selectTerms(
          columns.subList(0, columns.size() - 1), limit.endsWith("= 1") ? key : List.of());
    }
    key.add(columns.size() - 1);
    return limited.selectTerms(columns, key);
  }

  private Query createUnnest(int depth) {
    Query input = createQuery(depth, false);
    var columns = new ArrayList<>(input.listColumns("t"));
    Term array =
        retryUnless(
            false,
            () ->
                createGenerator(input.listColumns("t"), 1)
                    .createFrom(List.of(Domain.INTEGERS, Domain.PAIRS)));
    var names = new ArrayList<>(List.of("x"));
    columns.add(Term.ofColumn("u.x", SqlType.INT));
    if (Domain.of(array.type()) == Domain.PAIRS) {
      names.add("y");
      columns.add(Term.ofColumn("u.y", SqlType.STRING));
    }
    boolean hasOrdinality = choices.chooseWithPercent(30);
    if (hasOrdinality) {
      names.add("n");
      columns.add(Term.ofColumn("u.n", SqlType.INT));
    }
    String unnest =
        "UNNEST(%s)"
            + (hasOrdinality ? " WITH ORDINALITY" : "")
            + " AS u ("
            + String.join(", ", names)
            + ")";
    String format =
        choices.chooseText(
            "%s, " + unnest, "%s CROSS JOIN " + unnest, "%s LEFT JOIN " + unnest + " ON TRUE");
    var select =
        new Select(
            format.formatted(input.formatEbb("t"), array.ebb()),
            format.formatted(input.formatPostgres("t"), array.postgres()),
            true,
            input);
    return addRandomWhere(select, columns)
        .selectTerms(choices.chooseSubset(columns, 2, 6), List.of());
  }

  private Query nameQuery(Query query) {
    String name = "named" + ++nameCount;
    if (choices.chooseWithPercent(50)) {
      return query.withEbb("WITH %s AS (%s) SELECT * FROM %s".formatted(name, query.ebb(), name));
    }
    views.append("CREATE VIEW %s AS %s;\n".formatted(name, query.ebb()));
    return query.withEbb("SELECT * FROM " + name);
  }

  private Select addRandomWhere(Select select, List<Term> columns) {
    return choices.chooseWithPercent(20)
        ? select.addWhere(
            createGenerator(columns, choices.chooseInt(1, 2)).createTerm(Domain.BOOLEAN))
        : select;
  }

  private List<Term> createTerms(List<Term> columns, int minCount, int maxCount, boolean mayFail) {
    return choices.createList(
        minCount,
        maxCount,
        () -> retryUnless(mayFail, createGenerator(columns, choices.chooseInt(1, 3))::createAny));
  }

  private TermGenerator createGenerator(List<Term> columns, int depth) {
    return new TermGenerator(choices, conversions, columns, depth);
  }
}

package dev.ebb.sql.oracle;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds a query over some inputs. It omits and counts the rows for which a term fails. */
final class Select {
  private final String ebbFrom;
  private final String postgresFrom;
  private final List<String> errorCounts = new ArrayList<>();
  private final List<String> postgresConditions = new ArrayList<>(List.of("true"));
  private String ebbClauses = "";
  private boolean isAppendOnly;
  private boolean hasExactErrors = true;

  Select(String ebbFrom, String postgresFrom, boolean isAppendOnly, Query... inputs) {
    this.ebbFrom = ebbFrom;
    this.postgresFrom = postgresFrom;
    this.isAppendOnly = isAppendOnly;
    for (Query input : inputs) {
      errorCounts.addAll(input.errorCounts());
      hasExactErrors &= input.hasExactErrors();
      this.isAppendOnly &= input.isAppendOnly();
    }
  }

  static Select of(Query input) {
    return new Select(input.formatEbb("t"), input.formatPostgres("t"), true, input);
  }

  /** Declares that a condition of this query may be evaluated before the terms of its inputs. */
  Select markFiltered() {
    hasExactErrors &= errorCounts.isEmpty();
    return this;
  }

  Select addWhere(Term condition) {
    markFiltered();
    hasExactErrors &= !condition.canFail() || !ebbFrom.contains("(");
    omitFailures(List.of(condition));
    postgresConditions.add(condition.postgres());
    // Ebb would evaluate the operands of a top-level AND separately.
    ebbClauses = " WHERE " + condition.ebb() + (condition.canFail() ? " IS TRUE" : "");
    return this;
  }

  Query selectTerms(List<Term> terms, List<Integer> uniqueKey) {
    omitFailures(terms);
    return createQuery(
        "SELECT " + nameColumns(terms, Term::ebb) + " FROM " + ebbFrom + ebbClauses,
        "SELECT " + nameColumns(terms, Term::postgres) + formatPostgresClauses(),
        terms,
        uniqueKey);
  }

  /**
   * Returns the keys and the aggregates of each group. The failure of each term of {@code inputs}
   * concerns a row, and that of an aggregate its group.
   */
  Query selectGroups(
      List<Term> keys, List<Term> inputs, List<Term> aggregates, @Nullable Term having) {
    omitFailures(inputs);
    List<Term> columns = Stream.concat(keys.stream(), aggregates.stream()).toList();
    String positions =
        IntStream.rangeClosed(1, keys.size())
            .mapToObj(Integer::toString)
            .collect(Collectors.joining(", "));
    String groups =
        "SELECT %s%s%s HAVING count(*) > 0 AND "
            .formatted(
                nameColumns(columns, Term::postgres),
                formatPostgresClauses(),
                keys.isEmpty() ? "" : " GROUP BY " + positions);
    String failure = Term.joinFailures(aggregates.stream().map(Term::failure));
    if (!failure.equals(Term.NEVER)) {
      errorCounts.add("SELECT count(*) FROM (" + groups + failure + ") AS t");
    }
    isAppendOnly &= aggregates.isEmpty() && having == null;
    return createQuery(
        "SELECT %s FROM %s%s%s%s"
            .formatted(
                nameColumns(columns, Term::ebb),
                ebbFrom,
                ebbClauses,
                keys.isEmpty() ? "" : " GROUP BY " + Term.joinEbb(keys),
                having == null ? "" : " HAVING " + having.ebb()),
        groups + "NOT " + failure + (having == null ? "" : " AND " + having.postgres()),
        columns,
        IntStream.range(0, keys.size()).boxed().toList());
  }

  private void omitFailures(List<Term> terms) {
    String failure = Term.joinFailures(terms.stream().map(Term::failure));
    if (!failure.equals(Term.NEVER)) {
      errorCounts.add("SELECT count(*)" + formatPostgresClauses() + " AND " + failure);
      postgresConditions.add("NOT " + failure);
    }
  }

  private String formatPostgresClauses() {
    return " FROM " + postgresFrom + " WHERE " + String.join(" AND ", postgresConditions);
  }

  private Query createQuery(String ebb, String postgres, List<Term> columns, List<Integer> key) {
    return new Query(
        ebb,
        postgres,
        columns.stream().map(Term::type).toList(),
        isAppendOnly,
        key,
        List.copyOf(errorCounts),
        hasExactErrors);
  }

  private static String nameColumns(List<Term> terms, Function<Term, String> dialect) {
    return IntStream.range(0, terms.size())
        .mapToObj(index -> dialect.apply(terms.get(index)) + " AS c" + index)
        .collect(Collectors.joining(", "));
  }
}

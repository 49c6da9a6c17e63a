package dev.ebb.sql.oracle;

import dev.ebb.sql.plan.SqlType;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One query in both dialects. Its columns are named c0, c1 and so on.
 *
 * @param uniqueKey the indexes of columns that are known to be unique, or none
 * @param errorCounts PostgreSQL queries that each count some of the rows that Ebb must report
 * @param hasExactErrors false if the moves of filters may change which rows are evaluated
 */
record Query(
    String ebb,
    String postgres,
    List<SqlType> types,
    boolean isAppendOnly,
    List<Integer> uniqueKey,
    List<String> errorCounts,
    boolean hasExactErrors) {
  List<Term> listColumns(String alias) {
    return IntStream.range(0, types.size())
        .mapToObj(index -> Term.ofColumn(alias + ".c" + index, types.get(index)))
        .toList();
  }

  String formatEbb(String alias) {
    return "(" + ebb + ") AS " + alias;
  }

  /** The OFFSET keeps PostgreSQL from copying expressions into the outer query. */
  String formatPostgres(String alias) {
    return "(" + postgres + " OFFSET 0) AS " + alias;
  }

  Query withEbb(String text) {
    return new Query(text, postgres, types, isAppendOnly, uniqueKey, errorCounts, hasExactErrors);
  }
}

package dev.ebb.sql.oracle;

import dev.ebb.sql.plan.SqlType;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One expression in both dialects.
 *
 * @param postgres never raises an error, and is arbitrary where {@code failure} is true
 * @param failure a PostgreSQL condition for the rows on which Ebb's evaluation must fail
 */
record Term(String ebb, String postgres, String failure, SqlType type) {
  static final String NEVER = "false";

  static Term ofColumn(String name, SqlType type) {
    return new Term(name, name, NEVER, type);
  }

  /** Returns a call that evaluates all {@code arguments}. Each format has them as {0}, {1}, ... */
  static Term ofCall(String ebbFormat, String postgresFormat, SqlType type, Term... arguments) {
    return new Term(
        insertArguments(ebbFormat, arguments, Term::ebb),
        insertArguments(postgresFormat, arguments, Term::postgres),
        joinFailures(Stream.of(arguments).map(Term::failure)),
        type);
  }

  /** Like {@link #ofCall}, for one that has failed if only its result is NULL. */
  static Term ofCheckedCall(
      String ebbFormat, String postgresFormat, SqlType type, Term... arguments) {
    Term call = ofCall(ebbFormat, postgresFormat, type, arguments);
    String ownFailure =
        "(num_nulls(%s) = 0 AND num_nulls(%s) = 1)"
            .formatted(joinPostgres(List.of(arguments)), call.postgres);
    return call.withFailure(joinFailures(Stream.of(call.failure, ownFailure)));
  }

  static String joinFailures(Stream<String> failures) {
    List<String> possible = failures.filter(failure -> !failure.equals(NEVER)).toList();
    return possible.isEmpty() ? NEVER : "(" + String.join(" OR ", possible) + ")";
  }

  static String joinEbb(List<Term> terms) {
    return terms.stream().map(Term::ebb).collect(Collectors.joining(", "));
  }

  static String joinPostgres(List<Term> terms) {
    return terms.stream().map(Term::postgres).collect(Collectors.joining(", "));
  }

  Term withFailure(String condition) {
    return new Term(ebb, postgres, condition, type);
  }

  boolean canFail() {
    return !failure.equals(NEVER);
  }

  /** Returns a condition for the rows on which this succeeds and {@code test} holds for it. */
  String formatSuccess(String test) {
    return "(NOT %s AND (%s) %s)".formatted(failure, postgres, test);
  }

  private static String insertArguments(
      String format, Term[] arguments, Function<Term, String> dialect) {
    return Pattern.compile("\\{(\\d)}")
        .matcher(format)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    dialect.apply(arguments[Integer.parseInt(match.group(1))])));
  }
}

package dev.ebb.sql.oracle;

import dev.ebb.sql.plan.SqlType;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/** Generates aggregate calls, with arguments from {@code terms}. */
record AggregateGenerator(TermGenerator terms) {
  /** {@code argument} has the failure for a row, and {@code result} that for a group. */
  record Call(Term argument, Term result) {}

  Call createCall(boolean mayFail) {
    return Stream.generate(this::createAnyCall)
        .filter(call -> mayFail || !(call.argument.canFail() || call.result.canFail()))
        .findFirst()
        .get();
  }

  /** Prefers a plain column, whose values vary more than an expression's. */
  private Term createArgument(List<Domain> domains) {
    List<Term> columns =
        terms.columns().stream()
            .filter(column -> domains.contains(Domain.of(column.type())))
            .toList();
    return columns.isEmpty() || terms.choices().chooseWithPercent(25)
        ? terms.createFrom(domains)
        : terms.choices().chooseFrom(columns);
  }

  private Call createAnyCall() {
    Choices choices = terms.choices();
    String name = choices.chooseText("COUNT", "SUM", "SUM", "AVG", "MIN", "MAX");
    Term argument =
        switch (name) {
          case "COUNT" ->
              choices.chooseWithPercent(40) ? Term.ofColumn("*", SqlType.NULL) : terms.createAny();
          case "SUM", "AVG" -> createArgument(Domain.NUMBERS);
          default -> createArgument(Domain.SCALARS);
        };
    String quantifier =
        !argument.ebb().equals("*") && choices.chooseWithPercent(35) ? "DISTINCT " : "";
    String ebbFilter = "";
    String postgresFilter = "";
    if (choices.chooseWithPercent(25)) {
      Term condition = TermGenerator.retryUnless(false, () -> terms.createTerm(Domain.BOOLEAN));
      ebbFilter = " FILTER (WHERE " + condition.ebb() + ")";
      postgresFilter = " FILTER (WHERE " + condition.postgres() + ")";
      argument =
          argument.withFailure(
              TermGenerator.guardFailure("(" + condition.postgres() + ") IS TRUE", argument));
    }
    String ebb = name + "(" + quantifier + argument.ebb() + ")" + ebbFilter;
    String operand = argument.postgres();
    String suffix = postgresFilter;
    BinaryOperator<String> formatCall =
        (function, value) -> function + "(" + quantifier + value + ")" + suffix;
    SqlType type = argument.type();
    if (name.equals("COUNT")) {
      return new Call(
          argument, new Term(ebb, formatCall.apply(name, operand), Term.NEVER, SqlType.BIGINT));
    }
    if (name.startsWith("M")) {
      boolean isBoolean = type.equals(SqlType.BOOLEAN);
      String function = !isBoolean ? name : name.equals("MIN") ? "bool_and" : "bool_or";
      return new Call(
          argument, new Term(ebb, formatCall.apply(function, operand), Term.NEVER, type));
    }
    boolean isAverage = name.equals("AVG");
    if (type.kind() == SqlType.Kind.DECIMAL) {
      type = SqlType.ofDecimal(38, Math.max(type.scale(), isAverage ? 6 : 0));
    }
    String count = formatCall.apply("count", operand);
    String divisor = isAverage ? count : "1";
    String result =
        type.equals(SqlType.DOUBLE)
            ? "apply_to_doubles('/', fit_double(%s), %s)"
                .formatted(formatCall.apply("sum", "to_exact_numeric(" + operand + ")"), divisor)
            : Conversions.fitNumber(
                "divide_exactly(%s, %s)".formatted(formatCall.apply("sum", operand), divisor),
                type);
    boolean alwaysFits =
        type.isInteger()
            ? isAverage
            : type.kind() == SqlType.Kind.DECIMAL && argument.type().precision() < 30;
    return new Call(
        argument,
        new Term(
            ebb,
            result,
            alwaysFits ? Term.NEVER : "(%s > 0 AND %s IS NULL)".formatted(count, result),
            type));
  }
}

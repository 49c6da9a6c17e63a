package dev.ebb.sql.oracle;

import static dev.ebb.sql.oracle.Term.ofCall;
import static dev.ebb.sql.oracle.Term.ofCheckedCall;

import dev.ebb.sql.plan.SqlType;
import java.util.List;
import java.util.Map;

/** Generates calls of the time functions, with operands from {@code terms}. */
record TimeTermGenerator(TermGenerator terms) {
  private static final long DAY_MILLIS = 86_400_000;

  Term createExtract() {
    Term time = terms.createFrom(Domain.TIMES);
    String field =
        getChoices()
            .chooseText(
                "MILLENNIUM",
                "CENTURY",
                "DECADE",
                "ISOYEAR",
                "DOY",
                "DOW",
                "ISODOW",
                "EPOCH",
                "YEAR",
                "QUARTER",
                "MONTH",
                "WEEK",
                "DAY",
                "HOUR",
                "MINUTE",
                "SECOND",
                "MILLISECOND",
                "MICROSECOND",
                "NANOSECOND");
    String format =
        switch (field) {
          case "DOW" -> "extract(dow FROM %s) + 1";
          case "MILLISECOND" -> "mod(extract(milliseconds FROM %s), 1000)";
          case "MICROSECOND" -> "mod(extract(microseconds FROM %s), 1000000)";
          case "NANOSECOND" -> "mod(extract(microseconds FROM %s), 1000000) * 1000";
          default -> "extract(" + field + " FROM %s)";
        };
    String operand = field.equals("EPOCH") ? "{0}" : toLocalTime(time);
    return ofCall(
        "EXTRACT(" + field + " FROM {0})",
        "floor(" + format.formatted(operand) + ")::bigint",
        SqlType.BIGINT,
        time);
  }

  Term createDifference() {
    Domain domain = getChoices().chooseFrom(Domain.TIMES);
    String seconds = "extract(epoch FROM {1}) - extract(epoch FROM {0})";
    List<String> unit =
        getChoices()
            .chooseFrom(
                List.of(
                    List.of("YEAR", "count_months({0}, {1})", "12"),
                    List.of("QUARTER", "count_months({0}, {1})", "3"),
                    List.of("MONTH", "count_months({0}, {1})", "1"),
                    List.of("WEEK", seconds, "604800"),
                    List.of("DAY", seconds, "86400"),
                    List.of("HOUR", seconds, "3600"),
                    List.of("MINUTE", seconds, "60"),
                    List.of("SECOND", seconds, "1")));
    return ofCheckedCall(
        "TIMESTAMPDIFF(" + unit.getFirst() + ", {0}, {1})",
        "fit_integer(div(%s, %s), 32)".formatted(unit.get(1), unit.get(2)),
        SqlType.INT,
        terms.createTerm(domain),
        terms.createTerm(domain));
  }

  /** The year is left out, since Java prints a sign before one of five digits. */
  Term createFormat() {
    Term time = terms.createFrom(List.of(Domain.TIMESTAMP, Domain.INSTANT));
    List<String> patterns =
        getChoices()
            .chooseFrom(
                List.of(
                    List.of("MM-dd HH:mm:ss.SSS", "MM-DD HH24:MI:SS.MS"),
                    List.of("EEE, d MMM hh a", "Dy, FMDD Mon HH12 AM")));
    return ofCall(
        "DATE_FORMAT({0}, '" + patterns.getFirst() + "')",
        "to_char(%s, '%s')".formatted(toLocalTime(time), patterns.getLast()),
        SqlType.STRING,
        time);
  }

  Term createShift(Domain domain) {
    Term time = terms.createTerm(domain);
    String sign = getChoices().chooseText("+", "-");
    if (getChoices().chooseWithPercent(30)) {
      String interval = getChoices().chooseText("'1' MONTH", "'1' YEAR", "'1-2' YEAR TO MONTH");
      String format = "({0} " + sign + " INTERVAL " + interval + ")";
      return ofCheckedCall(format, Conversions.fitTime(format, time.type()), time.type(), time);
    }
    Map.Entry<String, Long> interval =
        getChoices()
            .chooseFrom(
                List.of(
                    Map.entry("'1' DAY", DAY_MILLIS),
                    Map.entry("'25' HOUR", 25 * 3_600_000L),
                    Map.entry("'0.5' SECOND", 500L),
                    Map.entry("'-1 00:01' DAY TO MINUTE", -DAY_MILLIS - 60_000)));
    boolean hasFactor = getChoices().chooseWithPercent(30);
    String millis =
        "%s(%d::numeric%s)".formatted(sign, interval.getValue(), hasFactor ? " * {1}" : "");
    if (domain == Domain.DATE) {
      millis = "div(%s, %d) * %d".formatted(millis, DAY_MILLIS, DAY_MILLIS);
    }
    return ofCheckedCall(
        "({0} %s %sINTERVAL %s)".formatted(sign, hasFactor ? "{1} * " : "", interval.getKey()),
        Conversions.fitTime("add_millis({0}, " + millis + ")", time.type()),
        time.type(),
        hasFactor ? new Term[] {time, terms.createInt()} : new Term[] {time});
  }

  Term createFloor(Domain domain) {
    Term time = terms.createTerm(domain);
    String unit =
        getChoices()
            .chooseText("YEAR", "QUARTER", "MONTH", "WEEK", "DAY", "HOUR", "MINUTE", "SECOND");
    String local = toLocalTime(time);
    String start =
        unit.equals("WEEK")
            ? "(date_trunc('week', %s + interval '1 day') - interval '1 day')".formatted(local)
            : "date_trunc('%s', %s)".formatted(unit, local);
    return ofCheckedCall(
        "FLOOR({0} TO " + unit + ")",
        List.of("HOUR", "MINUTE", "SECOND").contains(unit)
            ? Conversions.fitTime("({0} - (%s - %s))".formatted(local, start), time.type())
            : terms.conversions().fromLocalTime(start, time.type()),
        time.type(),
        time);
  }

  Term createFromEpoch() {
    SqlType type = Domain.INSTANT.types.getFirst();
    boolean isSeconds = getChoices().chooseWithPercent(50);
    return ofCheckedCall(
        "TO_TIMESTAMP_LTZ({0}, " + (isSeconds ? "0)" : "3)"),
        Conversions.fitTime(
            "add_millis('epoch', trunc({0} * " + (isSeconds ? "1000" : "1") + "::numeric))", type),
        type,
        terms.createFrom(List.of(Domain.INTEGER, Domain.DECIMAL)));
  }

  private String toLocalTime(Term time) {
    return terms.conversions().toLocalTime("{0}", time.type());
  }

  private Choices getChoices() {
    return terms.choices();
  }
}

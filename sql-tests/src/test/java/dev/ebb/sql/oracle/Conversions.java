package dev.ebb.sql.oracle;

import dev.ebb.sql.plan.SqlType;
import dev.ebb.sql.plan.SqlType.Kind;

/** Casts in PostgreSQL's dialect. Each is a format of its operand {0}, and NULL if it fails. */
record Conversions(String zone) {
  /** Returns the format that brings a PostgreSQL {@code numeric} into {@code type}. */
  static String fitNumber(String value, SqlType type) {
    return switch (type.kind()) {
      case DOUBLE -> "fit_double(%s)".formatted(value);
      case DECIMAL -> "fit_decimal(%s, %d, %d)".formatted(value, type.precision(), type.scale());
      default -> "fit_integer(%s, %d)".formatted(value, Domain.countBits(type));
    };
  }

  static String fitTime(String value, SqlType type) {
    return "fit_timestamp(%s, %d)"
        .formatted(
            type.kind() == Kind.DATE ? "date_trunc('day', " + value + ")" : value,
            type.precision());
  }

  /** Converts {@code term} as CASE and UNION do, which can round a decimal. */
  Term widenTo(Term term, SqlType type) {
    if (term.type().equals(type) || type.isNested()) {
      return term;
    }
    // Rounding 38 nines up can overflow.
    return type.scale() < term.type().scale() && type.kind() == Kind.DECIMAL
        ? Term.ofCheckedCall("{0}", formatCast(term.type(), type), type, term)
        : Term.ofCall("{0}", formatCast(term.type(), type), type, term);
  }

  String toLocalTime(String value, SqlType type) {
    return type.kind() == Kind.TIMESTAMP_LTZ ? "to_local(%s, '%s')".formatted(value, zone) : value;
  }

  String fromLocalTime(String value, SqlType type) {
    return fitTime(
        type.kind() == Kind.TIMESTAMP_LTZ ? "to_instant(%s, '%s')".formatted(value, zone) : value,
        type);
  }

  String formatCast(SqlType from, SqlType to) {
    boolean isString = from.kind() == Kind.STRING;
    if (to.isNumeric()) {
      return fitNumber(
          switch (from.kind()) {
            case STRING -> "parse_number({0})";
            case BOOLEAN -> "({0})::int::numeric";
            case DOUBLE -> to.isInteger() ? "to_exact_numeric({0})" : "({0})::text::numeric";
            default -> "({0})::numeric";
          },
          to);
    }
    if (to.isDateOrTimestamp()) {
      return from.kind() == to.kind()
          ? fitTime("{0}", to)
          : fromLocalTime(isString ? "parse_timestamp({0})" : toLocalTime("{0}", from), to);
    }
    if (to.kind() == Kind.BOOLEAN) {
      return isString ? "parse_boolean({0})" : "({0} <> 0)";
    }
    return switch (from.kind()) {
      case BOOLEAN -> "upper(({0})::text)";
      case DECIMAL -> "round({0}, %d)::text".formatted(from.scale());
      case DATE -> "to_char({0}, 'YYYY-MM-DD')";
      case TIMESTAMP, TIMESTAMP_LTZ ->
          "to_char(%s, 'YYYY-MM-DD HH24:MI:SS.FF%d')"
              .formatted(toLocalTime("{0}", from), from.precision());
      default -> "({0})::text";
    };
  }
}

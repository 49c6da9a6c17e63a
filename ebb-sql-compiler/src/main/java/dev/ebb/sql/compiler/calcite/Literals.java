package dev.ebb.sql.compiler.calcite;

import dev.ebb.sql.compiler.typing.Expressions;
import dev.ebb.sql.compiler.typing.TypingException;
import dev.ebb.sql.plan.Expression.Literal;
import dev.ebb.sql.plan.SqlType;
import dev.ebb.sql.plan.SqlType.Kind;
import java.math.BigDecimal;
import java.util.Locale;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.runtime.CalciteException;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlIntervalLiteral;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlUnknownLiteral;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.parser.SqlParserUtil;

/** Converts the literals that Calcite has parsed. */
final class Literals {
  private static final int MAX_INTERVAL_DIGITS = 9;

  private Literals() {}

  static Literal convertLiteral(SqlLiteral literal) {
    Literal converted =
        switch (literal) {
          case SqlNumericLiteral number -> convertNumber(number);
          case SqlCharStringLiteral text -> Expressions.createString(text.getValueAs(String.class));
          case SqlIntervalLiteral _ -> {
            var interval = literal.getValueAs(SqlIntervalLiteral.IntervalValue.class);
            yield convertInterval(
                interval.getIntervalLiteral(), interval.getIntervalQualifier(), interval.getSign());
          }
          case SqlUnknownLiteral time -> convertTime(time.tag, time.getValue());
          default ->
              switch (literal.getTypeName()) {
                case NULL -> new Literal(null, SqlType.NULL);
                case BOOLEAN ->
                    new Literal(
                        literal.getValue() instanceof Boolean flag
                            ? (flag ? "TRUE" : "FALSE")
                            : null,
                        SqlType.BOOLEAN);
                case SYMBOL -> Expressions.createString(String.valueOf(literal.getValue()));
                default -> throw refuseType(literal.getTypeName().getName());
              };
        };
    Expressions.evaluateLiteral(converted);
    return converted;
  }

  /** Unlike Flink, it needs no precision for a number of over two digits. */
  static Literal convertInterval(String text, SqlIntervalQualifier qualifier, int sign) {
    var widened =
        new SqlIntervalQualifier(
            qualifier.getStartUnit(),
            MAX_INTERVAL_DIGITS,
            qualifier.getEndUnit(),
            RelDataType.PRECISION_NOT_SPECIFIED,
            SqlParserPos.ZERO);
    try {
      return qualifier.isYearMonth()
          ? new Literal(
              Long.toString(sign * SqlParserUtil.intervalToMonths(text, widened)),
              SqlType.of(Kind.INTERVAL_MONTHS))
          : new Literal(
              Long.toString(sign * SqlParserUtil.intervalToMillis(text, widened)),
              SqlType.of(Kind.INTERVAL_MILLIS));
    } catch (CalciteException _) {
      throw new TypingException(
          "'" + text + "' is not a valid INTERVAL " + qualifier.timeUnitRange);
    }
  }

  static Literal convertUnit(SqlIntervalQualifier unit) {
    return Expressions.createString(
        unit.timeFrameName != null
            ? unit.timeFrameName.toUpperCase(Locale.ROOT).replace("SQL_TSI_", "")
            : unit.getStartUnit().name());
  }

  private static Literal convertNumber(SqlNumericLiteral number) {
    BigDecimal value = number.getValueAs(BigDecimal.class);
    if (!number.isExact()) {
      return new Literal(value.toString(), SqlType.DOUBLE);
    }
    if (value.scale() == 0 && value.unscaledValue().bitLength() < Long.SIZE) {
      return Expressions.createInteger(value.longValue());
    }
    int precision = Math.max(value.precision(), value.scale() + 1);
    if (Math.max(value.precision(), value.scale()) > SqlType.MAX_DECIMAL_PRECISION) {
      throw new TypingException(
          "a number may have " + SqlType.MAX_DECIMAL_PRECISION + " digits; add an exponent");
    }
    return new Literal(
        value.toPlainString(),
        SqlType.ofDecimal(Math.min(precision, SqlType.MAX_DECIMAL_PRECISION), value.scale()));
  }

  private static Literal convertTime(String typeName, String text) {
    int precision = text.contains(".") ? text.strip().length() - text.strip().indexOf('.') - 1 : 0;
    return switch (typeName) {
      case "DATE" -> new Literal(text, SqlType.DATE);
      case "TIMESTAMP" ->
          new Literal(text, SqlType.ofTimestamp(Kind.TIMESTAMP, Math.min(precision, 9)));
      default -> throw refuseType(typeName);
    };
  }

  private static TypingException refuseType(String typeName) {
    return new TypingException("literals of the type " + typeName + " are not supported");
  }
}

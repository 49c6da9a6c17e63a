package dev.ebb.sql.compiler.typing;

import java.util.Set;

/** Says why a function is refused, and what to write instead. */
public final class UnsupportedFunctions {
  public static final String WINDOW_REFUSAL =
      "windows are not supported yet; GROUP BY FLOOR(time TO unit) gives updating results";

  /** The clocks that need no parentheses. */
  public static final Set<String> CLOCK_KEYWORDS =
      Set.of("CURRENT_DATE", "CURRENT_TIME", "CURRENT_TIMESTAMP", "LOCALTIME", "LOCALTIMESTAMP");

  private static final Set<String> VARYING_FUNCTIONS =
      Set.of(
          "NOW",
          "UNIX_TIMESTAMP",
          "CURRENT_ROW_TIMESTAMP",
          "CURRENT_WATERMARK",
          "RAND",
          "RAND_INTEGER",
          "UUID");

  private UnsupportedFunctions() {}

  public static String describeRefusal(String name) {
    if (CLOCK_KEYWORDS.contains(name) || VARYING_FUNCTIONS.contains(name)) {
      return name
          + " is not supported, since a retraction could not repeat a clock or randomness; have"
          + " the producer add a column";
    }
    if (name.matches("\\$?(TUMBLE|HOP|SESSION)(_.*)?")) {
      return WINDOW_REFUSAL;
    }
    String workaround =
        switch (name) {
          case "YEAR", "QUARTER", "MONTH", "WEEK", "HOUR", "MINUTE", "SECOND" ->
              "EXTRACT(" + name + " FROM time)";
          case "DAYOFMONTH", "DAYOFWEEK", "DAYOFYEAR" -> "EXTRACT";
          case "IF" -> "CASE";
          case "IFNULL", "NVL" -> "COALESCE";
          case "CEIL", "CEILING" -> "-FLOOR(-x)";
          case "LENGTH" -> "CHAR_LENGTH";
          case "SUBSTR", "LEFT", "RIGHT" -> "SUBSTRING";
          case "LTRIM", "RTRIM", "BTRIM" -> "TRIM";
          case "TO_DATE", "TO_TIMESTAMP" -> "CAST";
          case "TIMESTAMPADD" -> "+ INTERVAL";
          case "REGEXP", "SIMILAR TO", "RLIKE" -> "REGEXP_EXTRACT(...) IS NOT NULL";
          case "FIRST_VALUE", "LAST_VALUE" -> "ROW_NUMBER with a limit of 1";
          default -> "";
        };
    return name + " is not supported" + (workaround.isEmpty() ? "" : "; use " + workaround);
  }
}

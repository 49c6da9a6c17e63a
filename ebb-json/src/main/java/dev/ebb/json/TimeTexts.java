package dev.ebb.json;

import java.text.ParsePosition;
import java.text.SimpleDateFormat;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.Locale;
import java.util.Objects;
import java.util.TimeZone;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Prepares the texts of times for Jackson, which reads few spellings, and moves an impossible date
 * to a neighboring one. Each method throws {@link DateTimeException} for such a date.
 */
final class TimeTexts {
  /** ISO 8601 in its basic or extended form, and what SQL databases and Go print. */
  private static final Pattern DATE_AND_TIME =
      Pattern.compile(
          "(\\d{4})-?(\\d\\d)-?(\\d\\d)[T ](\\d\\d):?(\\d\\d)(?::?(\\d\\d)(?:[.,](\\d{1,9}))?)?(?:"
              + " ?(?:(?<utc>Z|UTC|GMT)|(?<hours>[+-]\\d\\d)(?::?(?<minutes>\\d\\d))?(?:"
              + " [A-Z]{3,5})?))?",
          Pattern.CASE_INSENSITIVE);

  private static final Pattern RFC_1123 =
      Pattern.compile("(\\p{Alpha}{3}, )?\\d\\d? \\p{Alpha}{3} \\d{4} .*");
  private static final DateTimeFormatter STRICT_RFC_1123 =
      DateTimeFormatter.RFC_1123_DATE_TIME.withResolverStyle(ResolverStyle.STRICT);
  private static final Pattern ISO_FIELDS =
      Pattern.compile("(\\d{4}-\\d\\d-\\d\\d)(?:T(\\d\\d:\\d\\d(?::\\d\\d)?).*)?");

  private TimeTexts() {}

  /**
   * Returns {@code text} in the extended form of ISO 8601, or as it is if its spelling is unknown.
   */
  static String toIsoForm(String text) {
    if (RFC_1123.matcher(text).matches()) {
      return DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(STRICT_RFC_1123.parse(text));
    }
    Matcher parts = DATE_AND_TIME.matcher(text);
    if (!parts.matches()) {
      return text;
    }
    String offset =
        parts.group("hours") != null
            ? parts.group("hours") + ":" + Objects.requireNonNullElse(parts.group("minutes"), "00")
            : parts.group("utc") != null ? "Z" : "";
    return String.join("-", parts.group(1), parts.group(2), parts.group(3))
        + "T"
        + String.join(
            ":", parts.group(4), parts.group(5), Objects.requireNonNullElse(parts.group(6), "00"))
        + (parts.group(7) == null ? "" : "." + parts.group(7))
        + offset;
  }

  /** Checks the text of a {@link java.util.Date}, which Jackson reads with a lenient calendar. */
  static void checkIsoFields(String text) {
    Matcher parts = ISO_FIELDS.matcher(text);
    if (parts.matches()) {
      var _ = LocalDate.parse(parts.group(1));
      var _ = LocalTime.parse(Objects.requireNonNullElse(parts.group(2), "00:00"));
    }
  }

  /** The default resolver of {@code pattern} would take February 31 for the month's last day. */
  static void checkDayOfMonth(String text, DateTimeFormatter pattern) {
    TemporalAccessor fields = pattern.parseUnresolved(text, new ParsePosition(0));
    if (fields == null
        || !fields.isSupported(ChronoField.DAY_OF_MONTH)
        || !fields.isSupported(ChronoField.MONTH_OF_YEAR)) {
      return;
    }
    ChronoField year =
        fields.isSupported(ChronoField.YEAR) ? ChronoField.YEAR : ChronoField.YEAR_OF_ERA;
    if (fields.isSupported(year)) {
      var _ =
          LocalDate.of(
              (int) fields.getLong(year),
              (int) fields.getLong(ChronoField.MONTH_OF_YEAR),
              (int) fields.getLong(ChronoField.DAY_OF_MONTH));
    }
  }

  /** Checks a text for a {@link java.util.Date} with a pattern, which may also end early. */
  static void checkLegacyPattern(String text, String pattern, Locale locale) {
    var format = new SimpleDateFormat(pattern, locale);
    format.setTimeZone(TimeZone.getTimeZone("UTC"));
    format.setLenient(false);
    var position = new ParsePosition(0);
    if (format.parse(text, position) == null || position.getIndex() < text.length()) {
      throw new DateTimeException("it is no valid time of the pattern " + pattern);
    }
  }
}

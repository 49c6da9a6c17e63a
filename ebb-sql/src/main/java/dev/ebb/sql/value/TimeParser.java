package dev.ebb.sql.value;

import dev.ebb.sql.plan.SqlType;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * Parses {@code 2024-05-01}, optionally followed by {@code 10:00:00.5} and by {@code Z} or {@code
 * +02:00}. A {@code DateTimeFormatter} would take longer than all the rest of a record.
 */
public final class TimeParser {
  /** The parts of a text. {@code offset} is null if it has none. */
  public record Result(LocalDateTime localTime, boolean hasTime, @Nullable ZoneOffset offset) {}

  private final String text;
  private final SqlType type;
  private int position;

  private TimeParser(String text, SqlType type) {
    this.text = text;
    this.type = type;
  }

  /** Parses {@code text} on the way to {@code type}, which only an error's message names. */
  public static Result parseTime(String text, SqlType type) {
    try {
      return new TimeParser(text, type).readAll();
    } catch (DateTimeException _) {
      throw ValueException.ofInvalidText(text, type);
    }
  }

  private Result readAll() {
    LocalDate date = LocalDate.of(readNumber(4, 4), readPart('-'), readPart('-'));
    if (position == text.length()) {
      return new Result(date.atStartOfDay(), /* hasTime= */ false, null);
    }
    require(tryConsume(' ') || tryConsume('T'));
    int hour = readNumber(1, 2);
    int minute = readPart(':');
    int second = readPart(':');
    int nano = 0;
    if (tryConsume('.')) {
      int start = position;
      nano = readNumber(1, Times.NANO_DIGITS) * Times.getNanosPerUnit(position - start);
    }
    return new Result(date.atTime(hour, minute, second, nano), /* hasTime= */ true, readOffset());
  }

  private @Nullable ZoneOffset readOffset() {
    if (position == text.length()) {
      return null;
    }
    boolean isUtc = position == text.length() - 1 && text.charAt(position) == 'Z';
    return isUtc ? ZoneOffset.UTC : ZoneOffset.of(text.substring(position));
  }

  private int readPart(char separator) {
    require(tryConsume(separator));
    int first = getDigit(position);
    int second = getDigit(position + 1);
    require(first >= 0);
    position += second < 0 ? 1 : 2;
    return second < 0 ? first : first * 10 + second;
  }

  private int readNumber(int minDigits, int maxDigits) {
    int value = 0;
    int digitCount = 0;
    for (int digit;
        digitCount < maxDigits && (digit = getDigit(position + digitCount)) >= 0;
        digitCount++) {
      value = value * 10 + digit;
    }
    require(digitCount >= minDigits);
    position += digitCount;
    return value;
  }

  /** Returns a negative number unless the text has a digit at {@code index}. */
  private int getDigit(int index) {
    int digit = index < text.length() ? text.charAt(index) - '0' : -1;
    return digit > 9 ? -1 : digit;
  }

  private boolean tryConsume(char expected) {
    boolean isNext = position < text.length() && text.charAt(position) == expected;
    position += isNext ? 1 : 0;
    return isNext;
  }

  private void require(boolean condition) {
    if (!condition) {
      throw ValueException.ofInvalidText(text, type);
    }
  }
}

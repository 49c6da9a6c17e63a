package dev.ebb.sql.expression;

import dev.ebb.sql.value.ValueException;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** String functions, which count in code points. Each takes the values of its arguments. */
final class Strings {
  /** Nested calls could otherwise fill the heap from one record. */
  private static final int MAX_LENGTH = 16 << 20;

  private static final Pattern WHITESPACE = Pattern.compile("\\p{javaWhitespace}");

  private Strings() {}

  static long countCodePoints(String text) {
    return text.codePointCount(0, text.length());
  }

  /** As in Flink, position 0 is the first one too, and a negative one counts from the end. */
  static @Nullable String getSubstring(Object[] values) {
    var text = (String) values[0];
    long position = (Long) values[1];
    long length = values.length > 2 ? (Long) values[2] : Long.MAX_VALUE;
    if (length < 0) {
      return null;
    }
    long size = countCodePoints(text);
    long start = position < 0 ? size + position : Math.max(position - 1, 0);
    if (start < 0 || start >= size) {
      return "";
    }
    int startIndex = text.offsetByCodePoints(0, (int) start);
    return text.substring(
        startIndex, text.offsetByCodePoints(startIndex, (int) Math.min(length, size - start)));
  }

  static String trimCharacters(Object[] values) {
    var characters = (String) values[1];
    var text = (String) values[2];
    int start = 0;
    int end = text.length();
    while (!values[0].equals("TRAILING")
        && start < end
        && characters.indexOf(text.codePointAt(start)) >= 0) {
      start = text.offsetByCodePoints(start, 1);
    }
    while (!values[0].equals("LEADING")
        && start < end
        && characters.indexOf(text.codePointBefore(end)) >= 0) {
      end = text.offsetByCodePoints(end, -1);
    }
    return text.substring(start, end);
  }

  static String replaceOccurrences(Object[] values) {
    var text = (String) values[0];
    var target = (String) values[1];
    if (target.isEmpty()) {
      return text;
    }
    var result = new StringBuilder();
    int start = 0;
    for (int end = text.indexOf(target); end >= 0; end = text.indexOf(target, start)) {
      checkLength(result.append(text, start, end).append(values[2]).length());
      start = end + target.length();
    }
    return result.append(text, start, text.length()).toString();
  }

  /** Joins the values from {@code startIndex} on that are not NULL. */
  static String joinParts(String separator, @Nullable Object[] values, int startIndex) {
    var result = new StringJoiner(separator);
    for (int index = startIndex; index < values.length; index++) {
      if (values[index] instanceof String part) {
        checkLength(result.add(part).length());
      }
    }
    return result.toString();
  }

  /** As in Flink, an empty string has no parts, and an empty separator stands for whitespace. */
  static @Nullable String getSplitPart(Object[] values) {
    var text = (String) values[0];
    var separator = (String) values[1];
    long partIndex = (Long) values[2];
    if (text.isEmpty() || partIndex < 0) {
      return null;
    }
    if (separator.isEmpty()) {
      String[] parts = WHITESPACE.split(text, -1);
      return partIndex < parts.length ? parts[(int) partIndex] : null;
    }
    int start = 0;
    for (long index = 0; index < partIndex; index++) {
      int end = text.indexOf(separator, start);
      if (end < 0) {
        return null;
      }
      start = end + separator.length();
    }
    int end = text.indexOf(separator, start);
    return text.substring(start, end < 0 ? text.length() : end);
  }

  private static void checkLength(int length) {
    if (length > MAX_LENGTH) {
      throw new ValueException("the string is longer than " + MAX_LENGTH + " characters");
    }
  }
}

package dev.ebb.sql.expression;

import dev.ebb.sql.value.ValueException;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/** {@code REGEXP_EXTRACT}, with the syntax of {@link Pattern}. */
public final class RegexpExtraction {
  /** Ends a match that backtracks without end, at the same point in every replay. */
  private static final int MAX_READ_COUNT = 20_000_000;

  private RegexpExtraction() {}

  public static Pattern parsePattern(String text) {
    try {
      return Pattern.compile(text);
    } catch (PatternSyntaxException _) {
      throw ValueException.ofInvalidText(text, "regular expression");
    }
  }

  /** Takes the text, the pattern and the index of the group. */
  static Evaluator compileExtraction(Evaluator[] arguments) {
    Function<String, Pattern> parser =
        Constant.cacheIfConstant(arguments[1], RegexpExtraction::parsePattern);
    return Strict.ofAll(
        arguments,
        values -> {
          Matcher matcher =
              parser.apply((String) values[1]).matcher(new CountingText((String) values[0]));
          long group = (Long) values[2];
          return group >= 0 && group <= matcher.groupCount() && matcher.find()
              ? matcher.group((int) group)
              : null;
        });
  }

  private static final class CountingText implements CharSequence {
    private final String text;
    private int readCount;

    CountingText(String text) {
      this.text = text;
    }

    @Override
    public char charAt(int index) {
      if (++readCount > MAX_READ_COUNT) {
        throw new ValueException("the regular expression takes over " + MAX_READ_COUNT + " steps");
      }
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.substring(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
  }
}

package dev.ebb.gateway.group;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.regex.MatchResult;

/** The regular expressions by which consumers subscribe. They have RE2's syntax and linear time. */
public final class TopicPatterns {
  private static final int MAX_EXPANDED_LENGTH = 100_000;
  private static final int MAX_LENGTH = 1000;
  private static final java.util.regex.Pattern REPETITION =
      java.util.regex.Pattern.compile("\\{(?:\\d*,)?(\\d+),?}");

  private TopicPatterns() {}

  /** Throws {@link PatternSyntaxException} if {@code text} is invalid or too large. */
  public static Pattern compilePattern(String text) {
    if (text.length() > MAX_LENGTH || estimateExpandedLength(text) > MAX_EXPANDED_LENGTH) {
      throw new PatternSyntaxException("the pattern or its repetition counts are too large");
    }
    return Pattern.compile(text);
  }

  /** The library unrolls counted repetitions, so nested ones could exhaust the heap. */
  private static double estimateExpandedLength(String text) {
    return REPETITION
        .matcher(text)
        .results()
        .mapToDouble(TopicPatterns::parseCount)
        .reduce(text.length(), (left, right) -> left * right);
  }

  private static double parseCount(MatchResult repetition) {
    return Math.max(1, Double.parseDouble(repetition.group(1)));
  }
}

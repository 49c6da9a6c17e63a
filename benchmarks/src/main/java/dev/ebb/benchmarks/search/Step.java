package dev.ebb.benchmarks.search;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An offline search, or the run of a planner.
 *
 * @param rate in positions per second, or 0 for the workload's
 * @param initialFactor the first worker count, relative to the offline best
 */
public record Step(String name, int rate, double initialFactor) {
  static final String OFFLINE = "offline";
  private static final double DEFAULT_INITIAL_FACTOR = 1.25;
  private static final Pattern SYNTAX =
      Pattern.compile(
          "(offline|ebb|ebb-without-[a-z-]+|cpu-threshold|ds2|clasp)(?:@(\\d{1,9}))?(?::(\\d+(?:\\.\\d+)?))?");

  public static Step parse(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "expected offline, ebb, ebb-without-TERM, cpu-threshold, ds2 or clasp, with an optional"
              + " @RATE and :FACTOR, but got '"
              + text
              + "'");
    }
    return new Step(
        matcher.group(1),
        matcher.group(2) == null ? 0 : Integer.parseInt(matcher.group(2)),
        matcher.group(3) == null ? DEFAULT_INITIAL_FACTOR : Double.parseDouble(matcher.group(3)));
  }
}

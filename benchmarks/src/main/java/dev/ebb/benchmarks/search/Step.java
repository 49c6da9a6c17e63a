package dev.ebb.benchmarks.search;

import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A calibration of the rate, an offline search, or the run of a planner.
 *
 * @param ratePercent of the workload's rate, or of the calibrated one
 * @param initialFactor the first worker count, relative to the offline best
 */
public record Step(String name, int ratePercent, double initialFactor) {
  static final String CALIBRATE = "calibrate";
  static final String OFFLINE = "offline";
  private static final String NAMES =
      "calibrate|offline|ebb|ebb-without-(?:local-handoffs|remote-handoffs|bytes|messages|tasks|base)|cpu-threshold|ds2|clasp";
  private static final Pattern SYNTAX =
      Pattern.compile("(" + NAMES + ")(?:@(100|[1-9]\\d?))?(?::(\\d+(?:\\.\\d+)?))?");

  public static Step parse(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "expected %s, with an optional @PERCENT and :FACTOR, but got '%s'"
              .formatted(NAMES.replace("?:", ""), text));
    }
    return new Step(
        matcher.group(1),
        Integer.parseInt(Objects.requireNonNullElse(matcher.group(2), "100")),
        Double.parseDouble(Objects.requireNonNullElse(matcher.group(3), "1")));
  }
}

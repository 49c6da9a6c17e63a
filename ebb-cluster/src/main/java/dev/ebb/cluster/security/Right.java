package dev.ebb.cluster.security;

import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** What a user may do. No right implies another. */
public enum Right {
  /** What a request needs if anyone may make it, even without a token. */
  NONE,
  PRODUCE,
  CONSUME,
  /** Reading the status, the dashboard and the metrics. */
  MONITOR,
  ADMINISTER;

  public static final List<Right> GRANTABLE = List.of(PRODUCE, CONSUME, MONITOR, ADMINISTER);

  /** Parses a list such as {@code produce,consume}. */
  public static Set<Right> parseList(String text) {
    var rights = EnumSet.noneOf(Right.class);
    for (String name : text.split(",", -1)) {
      rights.add(
          GRANTABLE.stream()
              .filter(right -> right.name().equalsIgnoreCase(name))
              .findFirst()
              .orElseThrow(
                  // The text is not quoted, since it may be a token in the wrong column.
                  () -> new IllegalArgumentException("a right is not one of " + GRANTABLE)));
    }
    return rights;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}

package dev.ebb.cluster.metadata;

import dev.ebb.cluster.Incarnation;

/**
 * The entries of {@code writer}'s log from {@code startIndex} up to, but excluding, {@code
 * endIndex}.
 */
public record LogRange(Incarnation writer, long startIndex, long endIndex) {
  /** The {@code endIndex} of a range that reaches to the end of the log. */
  public static final long OPEN = Long.MAX_VALUE;
}

package dev.ebb.cluster.metadata;

import dev.ebb.cluster.Incarnation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A part of a log, and the nodes that keep it.
 *
 * @param number orders the segments of a log
 * @param extent null while the segment is a spare or may still receive appends
 */
public record Segment(long number, List<Incarnation> replicas, @Nullable Extent extent) {
  /** The entries from {@code startIndex} up to, but excluding, {@code endIndex}. */
  public record Extent(long startIndex, long endIndex) {}
}

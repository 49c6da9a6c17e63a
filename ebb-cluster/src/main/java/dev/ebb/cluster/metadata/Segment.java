package dev.ebb.cluster.metadata;

import dev.ebb.cluster.Incarnation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A part of a log, and the nodes that keep it.
 *
 * @param number identifies the segment in its log; spares are used in any order
 * @param extent null while the segment is a spare or may still receive appends
 */
public record Segment(long number, List<Incarnation> replicas, @Nullable Extent extent) {
  public boolean isOpen() {
    return extent == null;
  }

  /** The entries from {@code startIndex} up to, but excluding, {@code endIndex}. */
  public record Extent(long startIndex, long endIndex) {
    public static final Extent EMPTY = new Extent(0, 0);

    public boolean isEmpty() {
      return endIndex <= startIndex;
    }

    public boolean contains(long index) {
      return startIndex <= index && index < endIndex;
    }

    public boolean covers(Extent other) {
      return startIndex <= other.startIndex && other.endIndex <= endIndex;
    }
  }
}

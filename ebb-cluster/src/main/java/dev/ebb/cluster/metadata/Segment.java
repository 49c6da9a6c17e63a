package dev.ebb.cluster.metadata;

import dev.ebb.cluster.Incarnation;
import java.util.Comparator;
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

  /** Returns whether this only marks entries within the log that no task needs any more. */
  public boolean isDiscarded() {
    return extent != null && replicas.isEmpty();
  }

  /** The entries from {@code startIndex} up to, but excluding, {@code endIndex}. */
  public record Extent(long startIndex, long endIndex) {
    public static final Extent EMPTY = new Extent(0, 0);

    /** Returns the first index from {@code startIndex} on that none of {@code extents} contains. */
    public static long findFirstGap(long startIndex, List<Extent> extents) {
      long index = startIndex;
      for (Extent extent :
          extents.stream().sorted(Comparator.comparingLong(Extent::startIndex)).toList()) {
        if (extent.contains(index)) {
          index = extent.endIndex();
        }
      }
      return index;
    }

    public boolean isEmpty() {
      return endIndex <= startIndex;
    }

    public boolean contains(long index) {
      return startIndex <= index && index < endIndex;
    }

    public boolean overlaps(LogRange range) {
      return startIndex < range.endIndex() && range.startIndex() < endIndex;
    }

    public boolean covers(Extent other) {
      return startIndex <= other.startIndex && other.endIndex <= endIndex;
    }
  }
}

package dev.ebb.cluster.metadata;

import dev.ebb.cluster.Incarnation;
import java.util.List;
import java.util.Optional;

/**
 * The log that one incarnation writes. Its entries are numbered from 0, across segments.
 *
 * @param startIndex the entries before it were truncated, because no ownership record needed them
 * @param durableEndIndex at least the entries before it were acknowledged
 * @param endIndex {@link LogRange#OPEN} until the log is sealed
 * @param nextSegmentNumber above every number that was ever registered
 */
public record LogMetadata(
    Incarnation writer,
    long startIndex,
    long durableEndIndex,
    long endIndex,
    long nextSegmentNumber,
    List<Segment> segments) {
  public boolean isSealed() {
    return endIndex != LogRange.OPEN;
  }

  public Optional<Segment> findSegment(long number) {
    return segments.stream().filter(segment -> segment.number() == number).findFirst();
  }
}

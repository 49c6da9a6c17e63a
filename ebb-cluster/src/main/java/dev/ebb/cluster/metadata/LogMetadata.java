package dev.ebb.cluster.metadata;

import dev.ebb.cluster.Incarnation;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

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

  /** Returns the index from which on no entry is truncated or discarded. */
  public long findContiguousStartIndex() {
    return segments.stream()
        .filter(Segment::isDiscarded)
        .flatMap(segment -> Stream.ofNullable(segment.extent()))
        .mapToLong(Segment.Extent::endIndex)
        .reduce(startIndex, Math::max);
  }

  /** Returns whether every remaining entry before {@code limitIndex} is in a closed segment. */
  public boolean isClosedBefore(long limitIndex) {
    List<Segment.Extent> extents =
        segments.stream().flatMap(segment -> Stream.ofNullable(segment.extent())).toList();
    return Segment.Extent.findFirstGap(startIndex, extents) >= limitIndex;
  }
}

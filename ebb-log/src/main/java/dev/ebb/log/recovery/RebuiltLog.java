package dev.ebb.log.recovery;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.metadata.LogMetadata;
import dev.ebb.cluster.metadata.LogRange;
import dev.ebb.cluster.metadata.Segment;
import dev.ebb.cluster.metadata.Segment.Extent;
import dev.ebb.log.recovery.LogInventory.Holder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A log as its surviving replicas have it.
 *
 * @param log sealed if entries are missing, and otherwise ready for an ordinary seal
 * @param missingExtents the acknowledged entries that no replica has
 */
public record RebuiltLog(LogMetadata log, List<Extent> missingExtents) {
  static RebuiltLog fromHolders(
      LogMetadata outdated, List<Holder> holders, long acknowledgedEndIndex) {
    var holdersByNumber = new TreeMap<Long, List<Holder>>();
    for (Holder holder : holders) {
      boolean isInUse =
          outdated
              .findSegment(holder.number())
              .map(known -> !known.isDiscarded())
              .orElse(!outdated.isSealed() && holder.number() >= outdated.nextSegmentNumber());
      if (isInUse) {
        holdersByNumber.computeIfAbsent(holder.number(), _ -> new ArrayList<>()).add(holder);
      }
    }
    var closed =
        new ArrayList<>(outdated.segments().stream().filter(Segment::isDiscarded).toList());
    var sealable = new ArrayList<>(closed);
    holdersByNumber.forEach(
        (number, files) -> {
          Optional<Extent> knownExtent = outdated.findSegment(number).map(Segment::extent);
          Segment longest =
              createClosedSegment(
                  number, files, knownExtent.map(Extent::endIndex).orElse(LogRange.OPEN));
          if (!getExtent(longest).isEmpty()) {
            closed.add(longest);
          }
          sealable.add(knownExtent.isPresent() ? longest : reopenSegment(longest, files));
        });
    long endIndex =
        outdated.isSealed()
            ? outdated.endIndex()
            : Stream.concat(outdated.segments().stream(), closed.stream())
                .flatMap(segment -> Stream.ofNullable(segment.extent()))
                .mapToLong(Extent::endIndex)
                .reduce(Math.max(acknowledgedEndIndex, outdated.durableEndIndex()), Math::max);
    List<Extent> gaps =
        listGaps(
            outdated.startIndex(), endIndex, closed.stream().map(RebuiltLog::getExtent).toList());
    long nextNumber = holdersByNumber.isEmpty() ? 0 : holdersByNumber.lastKey() + 1;
    return new RebuiltLog(
        new LogMetadata(
            outdated.writer(),
            outdated.startIndex(),
            outdated.durableEndIndex(),
            gaps.isEmpty() ? outdated.endIndex() : endIndex,
            Math.max(outdated.nextSegmentNumber(), nextNumber),
            List.copyOf(gaps.isEmpty() ? sealable : closed)),
        gaps);
  }

  private static Segment createClosedSegment(long number, List<Holder> files, long maxEndIndex) {
    Extent longest =
        files.stream()
            .map(Holder::extent)
            .filter(extent -> !extent.isEmpty())
            .max(Comparator.comparingLong(Extent::endIndex))
            .orElse(Extent.EMPTY);
    var extent = new Extent(longest.startIndex(), Math.min(longest.endIndex(), maxEndIndex));
    return new Segment(
        number,
        files.stream().filter(file -> file.extent().covers(extent)).map(Holder::replica).toList(),
        extent);
  }

  /**
   * Leaves the extent to the seal, which can tell corruption, unless a lost seal has made a longer
   * copy.
   */
  private static Segment reopenSegment(Segment closed, List<Holder> files) {
    List<Holder> originals = files.stream().filter(file -> !file.isCopy()).toList();
    if (originals.stream()
        .noneMatch(file -> file.extent().endIndex() >= getExtent(closed).endIndex())) {
      return closed;
    }
    // No running incarnation has this token, so the seal takes each replica for a restarted one.
    return new Segment(
        closed.number(),
        originals.stream().map(file -> new Incarnation(file.replica().node(), 0)).toList(),
        null);
  }

  private static List<Extent> listGaps(long startIndex, long endIndex, List<Extent> extents) {
    var gaps = new ArrayList<Extent>();
    long index = Extent.findFirstGap(startIndex, extents);
    while (index < endIndex) {
      long gapStart = index;
      long gapEnd =
          extents.stream()
              .mapToLong(Extent::startIndex)
              .filter(start -> start > gapStart)
              .reduce(endIndex, Math::min);
      gaps.add(new Extent(gapStart, gapEnd));
      index = Extent.findFirstGap(gapEnd, extents);
    }
    return gaps;
  }

  private static Extent getExtent(Segment closed) {
    return Objects.requireNonNull(closed.extent());
  }
}

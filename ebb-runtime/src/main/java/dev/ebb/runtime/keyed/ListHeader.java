package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * The positions that a {@link StoredList} uses, and its last chunk until that is full.
 *
 * @param gaps the positions after {@code start} whose elements have expired before an earlier one,
 *     ascending and not adjacent. Each change of the time to live makes at most one.
 */
record ListHeader(long start, long end, Bytes lastChunk, List<Range> gaps) {
  /** A half-open range of positions. */
  record Range(long start, long end) {}

  static final ListHeader EMPTY = new ListHeader(0, 0, Bytes.EMPTY, List.of());

  private record Bounds(long start, long end, Bytes lastChunk) {}

  private static final Codec<Bounds> BOUNDS_CODEC = Codecs.ofRecord(Bounds.class);
  private static final Codec<Range> RANGE_CODEC = Codecs.ofRecord(Range.class);

  /** The gaps fill the rest of the stored value. */
  static final Codec<ListHeader> CODEC =
      new Codec<>() {
        @Override
        public void encode(ListHeader header, Encoder encoder) {
          BOUNDS_CODEC.encode(new Bounds(header.start, header.end, header.lastChunk), encoder);
          for (int index = 0; index < header.gaps.size(); index++) {
            RANGE_CODEC.encode(header.gaps.get(index), encoder);
          }
        }

        @Override
        public ListHeader decode(Decoder decoder) {
          Bounds bounds = BOUNDS_CODEC.decode(decoder);
          List<Range> gaps = decoder.getRemaining() == 0 ? List.of() : new ArrayList<>();
          while (decoder.getRemaining() > 0) {
            gaps.add(RANGE_CODEC.decode(decoder));
          }
          return new ListHeader(bounds.start, bounds.end, bounds.lastChunk, gaps);
        }
      };

  int getSize() {
    long size = end - start;
    for (int index = 0; index < gaps.size(); index++) {
      size -= gaps.get(index).end - gaps.get(index).start;
    }
    return (int) size;
  }

  /** Returns the position of the element at {@code elementIndex}. */
  long getPosition(int elementIndex) {
    long position = start + elementIndex;
    for (int index = 0; index < gaps.size() && gaps.get(index).start <= position; index++) {
      position += gaps.get(index).end - gaps.get(index).start;
    }
    return position;
  }

  /** Returns the ranges from {@code first} to before {@code limit} that hold elements. */
  List<Range> listElementRanges(long first, long limit) {
    var ranges = new ArrayList<Range>(gaps.size() + 1);
    long rangeStart = start;
    for (int index = 0; index <= gaps.size(); index++) {
      Range gap = index < gaps.size() ? gaps.get(index) : new Range(end, end);
      var range = new Range(Math.max(rangeStart, first), Math.min(gap.start, limit));
      if (range.start < range.end) {
        ranges.add(range);
      }
      rangeStart = gap.end;
    }
    return ranges;
  }

  boolean hasElement(long first, long limit) {
    return gaps.isEmpty()
        ? Math.max(first, start) < Math.min(limit, end)
        : !listElementRanges(first, limit).isEmpty();
  }

  /** Returns the header without the element at {@code position}, which must exist. */
  ListHeader removeElement(long position) {
    if (position == start && gaps.isEmpty()) {
      return new ListHeader(start + 1, end, lastChunk, gaps);
    }
    var removed = new Range(position, position + 1);
    var newGaps = new ArrayList<Range>();
    int removedIndex = 0;
    for (Range gap : gaps) {
      if (gap.end == position || gap.start == position + 1) {
        removed = new Range(Math.min(gap.start, removed.start), Math.max(gap.end, removed.end));
      } else {
        newGaps.add(gap);
        removedIndex += gap.end < position ? 1 : 0;
      }
    }
    if (position == start) {
      return new ListHeader(removed.end, end, lastChunk, newGaps);
    }
    newGaps.add(removedIndex, removed);
    return new ListHeader(start, end, lastChunk, newGaps);
  }
}

package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * The positions that a {@link StoredList} uses, and its last chunk until that is full.
 *
 * @param end the position of the next added element
 * @param runs ascending. Each change of the time to live adds at most one.
 */
record ListHeader(long end, Bytes lastChunk, List<Run> runs) {
  /** A non-empty, half-open range of positions, whose deadlines do not descend. */
  record Run(long start, long end, long firstDeadlineMs, long lastDeadlineMs) {
    Run withBounds(long newStart, long newEnd) {
      return new Run(newStart, newEnd, firstDeadlineMs, lastDeadlineMs);
    }
  }

  static final ListHeader EMPTY = new ListHeader(0, Bytes.EMPTY, List.of());

  /** The form without deadlines: the start, the end, the last chunk, and then each gap's bounds. */
  static final Codec<ListHeader> PERMANENT_CODEC =
      new Codec<>() {
        @Override
        public void encode(ListHeader header, Encoder encoder) {
          List<Run> runs = header.runs;
          encoder.writeSignedVarLong(header.getStart());
          encoder.writeSignedVarLong(header.end);
          encoder.writeBytes(header.lastChunk);
          for (int index = 0; index < runs.size() && runs.get(index).end < header.end; index++) {
            encoder.writeSignedVarLong(runs.get(index).end);
            encoder.writeSignedVarLong(
                index + 1 < runs.size() ? runs.get(index + 1).start : header.end);
          }
        }

        @Override
        public ListHeader decode(Decoder decoder) {
          long start = decoder.readSignedVarLong();
          long end = decoder.readSignedVarLong();
          Bytes lastChunk = decoder.readBytes();
          var runs = new ArrayList<Run>(1);
          while (start < end) {
            boolean hasGap = decoder.getRemaining() > 0;
            long runEnd = hasGap ? decoder.readSignedVarLong() : end;
            runs.add(new Run(start, runEnd, Deadlines.NEVER, Deadlines.NEVER));
            start = hasGap ? decoder.readSignedVarLong() : end;
          }
          return new ListHeader(end, lastChunk, runs);
        }
      };

  static final Codec<ListHeader> EXPIRING_CODEC =
      new Codec<>() {
        @Override
        public void encode(ListHeader header, Encoder encoder) {
          Deadlines.appendDeadline(header.getLastDeadlineMs(), encoder);
          encoder.writeVarLong(header.end);
          encoder.writeBytes(header.lastChunk);
          for (Run run : header.runs) {
            encoder.writeVarLong(run.start);
            encoder.writeVarLong(run.end);
            encoder.writeVarLong(run.firstDeadlineMs);
            encoder.writeVarLong(run.lastDeadlineMs - run.firstDeadlineMs);
          }
        }

        @Override
        public ListHeader decode(Decoder decoder) {
          Deadlines.skipDeadline(decoder);
          long end = decoder.readVarLong();
          Bytes lastChunk = decoder.readBytes();
          var runs = new ArrayList<Run>(1);
          while (decoder.getRemaining() > 0) {
            long runStart = decoder.readVarLong();
            long runEnd = decoder.readVarLong();
            long firstMs = decoder.readVarLong();
            runs.add(new Run(runStart, runEnd, firstMs, firstMs + decoder.readVarLong()));
          }
          return new ListHeader(end, lastChunk, runs);
        }
      };

  boolean isEmpty() {
    return runs.isEmpty();
  }

  long getStart() {
    return isEmpty() ? end : runs.getFirst().start;
  }

  int getSize() {
    long size = 0;
    for (Run run : runs) {
      size += run.end - run.start;
    }
    return (int) size;
  }

  /** Returns the position of the element at {@code elementIndex}. */
  long getPosition(int elementIndex) {
    long remaining = elementIndex;
    for (Run run : runs) {
      if (remaining < run.end - run.start) {
        return run.start + remaining;
      }
      remaining -= run.end - run.start;
    }
    throw new IndexOutOfBoundsException(elementIndex);
  }

  /** Returns the parts of the runs from {@code first} to before {@code limit}. */
  List<Run> listRuns(long first, long limit) {
    return runs.stream()
        .filter(run -> Math.max(run.start, first) < Math.min(run.end, limit))
        .map(run -> run.withBounds(Math.max(run.start, first), Math.min(run.end, limit)))
        .toList();
  }

  private long getLastDeadlineMs() {
    long latestMs = 0;
    for (Run run : runs) {
      latestMs = Math.max(latestMs, run.lastDeadlineMs);
    }
    return latestMs;
  }

  boolean hasElement(long first, long limit) {
    for (Run run : runs) {
      if (run.start < limit && first < run.end) {
        return true;
      }
    }
    return false;
  }

  /** Returns the header with {@code newRuns}. An empty list starts again at position 0. */
  ListHeader withRuns(List<Run> newRuns) {
    return newRuns.isEmpty() ? EMPTY : new ListHeader(end, lastChunk, newRuns);
  }

  ListHeader addElement(long deadlineMs, Bytes newLastChunk) {
    var newRuns = new ArrayList<>(runs);
    Run last = isEmpty() ? null : runs.getLast();
    if (last != null && last.end == end && last.lastDeadlineMs <= deadlineMs) {
      newRuns.set(runs.size() - 1, new Run(last.start, end + 1, last.firstDeadlineMs, deadlineMs));
    } else {
      newRuns.add(new Run(end, end + 1, deadlineMs, deadlineMs));
    }
    return new ListHeader(end + 1, newLastChunk, newRuns);
  }

  /**
   * Returns the header without {@code position}. Its run's first deadline is then a lower bound.
   */
  ListHeader removeElement(long position) {
    var newRuns = new ArrayList<Run>(runs.size() + 1);
    for (Run run : runs) {
      if (run.start < position) {
        newRuns.add(run.withBounds(run.start, Math.min(run.end, position)));
      }
      if (position + 1 < run.end) {
        newRuns.add(run.withBounds(Math.max(run.start, position + 1), run.end));
      }
    }
    return withRuns(newRuns);
  }
}

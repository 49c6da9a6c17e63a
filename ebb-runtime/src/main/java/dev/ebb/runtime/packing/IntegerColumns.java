package dev.ebb.runtime.packing;

import static dev.ebb.runtime.packing.BitPacking.MAX_UNALIGNED_WIDTH;

import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Codes consecutive columns of any integers, which have one count. The codes of adjacent columns
 * share a word: joining them takes a few vector instructions, and packing bits a dozen per word.
 *
 * <pre>
 * group: the column count, each column's {@link NumberFrame}, the joined codes, each column's rest
 * rest:  its coding, and then its patches or a {@link WordColumn}
 * </pre>
 */
final class IntegerColumns {
  private static final int NUMBERS = 0;
  private static final int DIFFERENCES = 1;
  private static final int WORDS = 2;

  /** Wider numbers are taken for hashes, which only their repeats can shorten. */
  private static final int MAX_NUMBER_BITS = 48;

  private IntegerColumns() {}

  /** One thread may reuse an instance after {@link #finishColumns}. */
  static final class Writer {
    private final List<NumberFrame> frames = new ArrayList<>();
    private final long[] codes;
    private final Encoder rests = new Encoder();
    private final Encoder nextRest = new Encoder();
    private int groupWidth;

    Writer(int maxCount) {
      codes = new long[maxCount];
    }

    /** Adds the first {@code count} of {@code values}, and overwrites them. */
    void addColumn(long[] values, int count, Encoder output) {
      if (count < NumberColumn.MIN_PACKED_COUNT) {
        NumberColumn.writeColumn(values, count, output);
        return;
      }
      nextRest.clear();
      NumberFrame frame = fitColumn(values, count, nextRest);
      if (frame.width() > 0 && groupWidth + frame.width() > MAX_UNALIGNED_WIDTH) {
        finishColumns(count, output);
      }
      if (frame.width() > 0 && groupWidth == 0) {
        frame.setCodes(values, codes, count);
      } else if (frame.width() > 0) {
        frame.addCodes(values, codes, groupWidth, count);
      }
      groupWidth += frame.width();
      frames.add(frame);
      rests.writeRaw(nextRest.getArray(), 0, nextRest.getSize());
    }

    /** Appends the columns that have not been written yet. */
    void finishColumns(int count, Encoder output) {
      if (frames.isEmpty()) {
        return;
      }
      output.writeVarLong(frames.size() - 1L);
      for (NumberFrame frame : frames) {
        frame.writeFrame(output);
      }
      BitPacking.writeCodes(codes, count, groupWidth, output);
      output.writeRaw(rests.getArray(), 0, rests.getSize());
      reset();
    }

    /** Drops what an interrupted use has left. */
    void reset() {
      frames.clear();
      rests.clear();
      groupWidth = 0;
    }

    private static NumberFrame fitColumn(long[] values, int count, Encoder rest) {
      if (Math.abs(values[count / 2] - values[0]) >>> MAX_NUMBER_BITS != 0) {
        rest.writeByte(WORDS);
        WordColumn.writeColumn(values, count, rest);
        return NumberFrame.ZERO;
      }
      boolean hasDifferences = DeltaColumn.savesSpace(values, count);
      if (hasDifferences) {
        DeltaColumn.takeDifferences(values, count);
      }
      rest.writeByte(hasDifferences ? DIFFERENCES : NUMBERS);
      return NumberFrame.fitValues(values, count, rest);
    }
  }

  /** One thread may reuse an instance after {@link #reset}. */
  static final class Reader {
    private final ArrayDeque<NumberFrame> frames = new ArrayDeque<>();
    private final long[] codes;
    private int bitOffset;

    Reader(int maxCount) {
      codes = new long[maxCount];
    }

    /** Starts a series of columns. */
    void reset() {
      frames.clear();
    }

    /** Reads the next column into the first {@code count} of {@code values}. */
    void readColumn(Decoder input, long[] values, int count) {
      if (count < NumberColumn.MIN_PACKED_COUNT) {
        NumberColumn.readColumn(input, values, count);
        return;
      }
      if (frames.isEmpty()) {
        readGroup(input, count);
      }
      NumberFrame frame = frames.removeFirst();
      int coding = NumberColumn.checkRange(input.readByte(), WORDS);
      if (coding == WORDS) {
        WordColumn.readColumn(input, values, count);
        return;
      }
      frame.decodeValues(codes, bitOffset, values, count);
      bitOffset += frame.width();
      NumberFrame.applyPatches(input, values, count);
      if (coding == DIFFERENCES) {
        DeltaColumn.sumDifferences(values, count);
      }
    }

    private void readGroup(Decoder input, int count) {
      int groupWidth = 0;
      for (int remainingCount = input.readLength(); remainingCount >= 0; remainingCount--) {
        frames.add(NumberFrame.readFrame(input));
        groupWidth = BitPacking.alignWidth(groupWidth + frames.getLast().width());
      }
      BitPacking.readCodes(input, codes, count, groupWidth);
      bitOffset = 0;
    }
  }
}

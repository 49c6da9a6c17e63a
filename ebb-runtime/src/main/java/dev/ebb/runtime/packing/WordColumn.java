package dev.ebb.runtime.packing;

import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;

/**
 * Dictionary coding for values without a narrow range, such as hashes and doubles: the count of
 * distinct values, those values, and each value's index among them. Without enough repeats, the
 * count is 0 and the values follow as they are.
 */
final class WordColumn {
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private static final int SAMPLE_COUNT = 64;

  private WordColumn() {}

  /** Appends the first {@code count} of {@code values}, fewer than 2^16, and may overwrite them. */
  static void writeColumn(long[] values, int count, Encoder output) {
    if (count > SAMPLE_COUNT && !hasManyRepeats(values, count)) {
      output.writeVarLong(0);
      NumberColumn.writeColumn(values, count, output);
      return;
    }
    int slotBits = Words.countBits(count) + 1;
    char[] indexesByHash = new char[1 << slotBits]; // A collision only repeats an entry.
    long[] dictionary = new long[count + 1];
    long[] indexes = new long[count];
    dictionary[0] = values[0];
    int size = 1;
    for (int position = 0; position < count; position++) {
      long value = values[position];
      int slot = (int) ((value * HASH_MULTIPLIER) >>> -slotBits);
      int candidate = indexesByHash[slot];
      long mismatch = dictionary[candidate] ^ value;
      int newEntryCount = (int) ((mismatch | -mismatch) >>> 63); // A branch would be mispredicted.
      int index = candidate + newEntryCount * (size - candidate);
      dictionary[size] = value;
      size += newEntryCount;
      indexesByHash[slot] = (char) index;
      indexes[position] = index;
    }
    if (Long.SIZE * (count - size) <= Words.countBits(size) * count) {
      output.writeVarLong(0);
      NumberColumn.writeColumn(values, count, output);
    } else {
      output.writeVarLong(size);
      NumberColumn.writeColumn(dictionary, size, output);
      NumberColumn.writeColumn(indexes, count, output);
    }
  }

  /** Reads what {@link #writeColumn} wrote into the first {@code count} of {@code values}. */
  static void readColumn(Decoder input, long[] values, int count) {
    long[] dictionary = new long[NumberColumn.checkRange(input.readVarLong(), count)];
    NumberColumn.readColumn(input, dictionary, dictionary.length);
    NumberColumn.readColumn(input, values, count);
    for (int index = 0; index < count && dictionary.length > 0; index++) {
      values[index] = dictionary[NumberColumn.checkRange(values[index], dictionary.length - 1)];
    }
  }

  /** The repeats among some values grow with the square of their number. Fewer save too little. */
  private static boolean hasManyRepeats(long[] values, int count) {
    int slotBits = Words.countBits(SAMPLE_COUNT);
    byte[] indexesByHash = new byte[1 << slotBits];
    int repeatCount = 0;
    for (int index = 1; index < SAMPLE_COUNT; index++) {
      int slot = (int) ((values[index] * HASH_MULTIPLIER) >>> -slotBits);
      repeatCount += values[indexesByHash[slot]] == values[index] ? 1 : 0;
      indexesByHash[slot] = (byte) index;
    }
    return repeatCount * count >= SAMPLE_COUNT * SAMPLE_COUNT / 8;
  }
}

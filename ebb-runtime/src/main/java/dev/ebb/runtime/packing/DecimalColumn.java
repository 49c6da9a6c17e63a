package dev.ebb.runtime.packing;

import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;

/**
 * Codes doubles with few decimal places, such as prices and coordinates, as integers: the number of
 * places, the scaled values, and the bits in which each word differs from its scaled value. Those
 * are 0 for most words, and make the coding exact for any. Other doubles are a {@link WordColumn}.
 */
final class DecimalColumn {
  static final int NOT_DECIMAL = -1;

  private static final double[] SCALES = {1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8};
  private static final int SAMPLE_COUNT = 16;
  private static final double MIN_MAGNITUDE = 1e-8;
  private static final double MAX_SCALED_MAGNITUDE = 1e12;

  private DecimalColumn() {}

  /** Returns the decimal places of the double in {@code word}, or {@link #NOT_DECIMAL} as for 0. */
  static int countPlaces(long word) {
    double magnitude = Math.abs(Double.longBitsToDouble(word));
    for (int places = 0;
        places < SCALES.length
            && magnitude >= MIN_MAGNITUDE
            && magnitude * SCALES[places] < MAX_SCALED_MAGNITUDE;
        places++) {
      if (restoreWord(scaleWord(word, SCALES[places]), SCALES[places]) == word) {
        return places;
      }
    }
    return NOT_DECIMAL;
  }

  /** Appends the first {@code count} of {@code words}, and overwrites them. */
  static void writeColumn(long[] words, int count, Encoder output) {
    int places = NOT_DECIMAL;
    int decimalMajority = 0;
    for (int index = 0; index < count; index += Math.ceilDiv(count, SAMPLE_COUNT)) {
      int samplePlaces = words[index] == 0 ? 0 : countPlaces(words[index]);
      places = Math.max(places, samplePlaces);
      decimalMajority += samplePlaces == NOT_DECIMAL ? -1 : 1;
    }
    if (decimalMajority <= 0) {
      output.writeByte(SCALES.length);
      WordColumn.writeColumn(words, count, output);
      return;
    }
    double scale = SCALES[places];
    long[] scaled = new long[count];
    for (int index = 0; index < count; index++) {
      scaled[index] = scaleWord(words[index], scale);
      words[index] ^= restoreWord(scaled[index], scale);
    }
    output.writeByte(places);
    NumberColumn.writeColumn(scaled, count, output);
    NumberColumn.writeColumn(words, count, output);
  }

  /** Reads what {@link #writeColumn} wrote into the first {@code count} of {@code words}. */
  static void readColumn(Decoder input, long[] words, int count) {
    int places = NumberColumn.checkRange(input.readByte(), SCALES.length);
    if (places == SCALES.length) {
      WordColumn.readColumn(input, words, count);
      return;
    }
    double scale = SCALES[places];
    long[] scaled = new long[count];
    NumberColumn.readColumn(input, scaled, count);
    NumberColumn.readColumn(input, words, count);
    for (int index = 0; index < count; index++) {
      words[index] ^= restoreWord(scaled[index], scale);
    }
  }

  private static long scaleWord(long word, double scale) {
    return (long) Math.rint(Double.longBitsToDouble(word) * scale);
  }

  private static long restoreWord(long scaled, double scale) {
    return Double.doubleToRawLongBits((double) scaled / scale);
  }
}

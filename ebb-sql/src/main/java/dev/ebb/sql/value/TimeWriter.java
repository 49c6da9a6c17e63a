package dev.ebb.sql.value;

import dev.ebb.api.codec.Encoder;
import java.time.LocalDate;
import java.time.LocalDateTime;

/** Writes dates and timestamps in the form that {@link TimeParser} reads. */
public final class TimeWriter {
  private TimeWriter() {}

  public static void writeDate(LocalDate date, Encoder output) {
    writeDigits(date.getYear(), date.getYear() > 9999 ? 5 : 4, output);
    writePart('-', date.getMonthValue(), 2, output);
    writePart('-', date.getDayOfMonth(), 2, output);
  }

  /** Writes a fraction of at least {@code minDigits}, and without further trailing zeros. */
  public static void writeTimestamp(LocalDateTime time, int minDigits, Encoder output) {
    writeDate(time.toLocalDate(), output);
    writePart(' ', time.getHour(), 2, output);
    writePart(':', time.getMinute(), 2, output);
    writePart(':', time.getSecond(), 2, output);
    int nano = time.getNano();
    int digitCount = minDigits;
    while (nano % Times.getNanosPerUnit(digitCount) != 0) {
      digitCount++;
    }
    if (digitCount > 0) {
      writePart('.', nano / Times.getNanosPerUnit(digitCount), digitCount, output);
    }
  }

  private static void writePart(char separator, int value, int digitCount, Encoder output) {
    output.writeByte(separator);
    writeDigits(value, digitCount, output);
  }

  private static void writeDigits(int value, int digitCount, Encoder output) {
    int start = output.extend(digitCount);
    int rest = value;
    for (int index = start + digitCount - 1; index >= start; index--) {
      output.getArray()[index] = (byte) ('0' + rest % 10);
      rest /= 10;
    }
  }
}

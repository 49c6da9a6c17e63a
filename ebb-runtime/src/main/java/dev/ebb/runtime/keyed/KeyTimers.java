package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A modifiable copy of the timers of one key, small enough for its {@linkplain ValueRows row}. */
public final class KeyTimers {
  public static final String TABLE_PREFIX = "timers-";

  private static final int CAPACITY = 6;

  /** A timer for a time in the past has a delay, as it may not fire in the block that set it. */
  public record Timer(long timeMs, long delayMs) {
    public long getDueTimeMs() {
      return timeMs + delayMs;
    }
  }

  /** A few of the timers, in the order in which they fire. */
  private final long[] timesMs = new long[CAPACITY];

  private final long[] dueTimesMs = new long[CAPACITY];
  private int timerCount;

  /** Some of the key's times in the {@link WakeupQueue}, ascending. */
  private final long[] wakeupTimesMs = new long[CAPACITY];

  private int wakeupCount;

  /** The further timers that have entries of their own. */
  int overflowCount;

  /** The further timers in {@link TimerPages}. */
  int pagedCount;

  /** Returns null if {@code cell} holds a pipeline's state. */
  public static @Nullable KeyTimers decodeCell(EncodedState.Cell cell) {
    return cell.tableName().startsWith(TABLE_PREFIX)
        ? new KeyTimers().createCodec().decode(new Decoder(cell.value()))
        : null;
  }

  /** Returns a codec that decodes into this object. */
  Codec<KeyTimers> createCodec() {
    return new Codec<>() {
      @Override
      public void encode(KeyTimers timers, Encoder encoder) {
        timers.encodeFields(encoder);
      }

      @Override
      public KeyTimers decode(Decoder decoder) {
        decodeFields(decoder);
        return KeyTimers.this;
      }
    };
  }

  KeyTimers clear() {
    timerCount = 0;
    wakeupCount = 0;
    overflowCount = 0;
    pagedCount = 0;
    return this;
  }

  public List<Timer> listTimers() {
    return IntStream.range(0, timerCount)
        .mapToObj(index -> new Timer(timesMs[index], dueTimesMs[index] - timesMs[index]))
        .toList();
  }

  public List<Long> listWakeupTimesMs() {
    return Arrays.stream(wakeupTimesMs, 0, wakeupCount).boxed().toList();
  }

  public boolean hasTimers() {
    return timerCount > 0 || overflowCount != 0 || pagedCount != 0;
  }

  boolean isEmpty() {
    return !hasTimers() && wakeupCount == 0;
  }

  boolean isFull() {
    return timerCount == CAPACITY;
  }

  int findTimer(long timeMs) {
    for (int index = 0; index < timerCount; index++) {
      if (timesMs[index] == timeMs) {
        return index;
      }
    }
    return -1;
  }

  /** Returns the largest long if the row has no timer. */
  long getFirstDueTimeMs() {
    return timerCount == 0 ? Long.MAX_VALUE : dueTimesMs[0];
  }

  /** Returns whether the first timer would be missed unless a wakeup were added for it. */
  boolean needsWakeup() {
    return timerCount > 0 && (wakeupCount == 0 || wakeupTimesMs[0] > dueTimesMs[0]);
  }

  void addTimer(long timeMs, long dueTimeMs) {
    int index = timerCount++;
    for (; index > 0 && dueTimesMs[index - 1] > dueTimeMs; index--) {
      timesMs[index] = timesMs[index - 1];
      dueTimesMs[index] = dueTimesMs[index - 1];
    }
    timesMs[index] = timeMs;
    dueTimesMs[index] = dueTimeMs;
  }

  /** Returns the time of the removed timer. */
  long removeTimer(int index) {
    long timeMs = timesMs[index];
    timerCount--;
    System.arraycopy(timesMs, index + 1, timesMs, index, timerCount - index);
    System.arraycopy(dueTimesMs, index + 1, dueTimesMs, index, timerCount - index);
    return timeMs;
  }

  /** Forgetting a later wakeup only means that another may be added for the same time. */
  void addFirstWakeup(long timeMs) {
    wakeupCount = Math.min(wakeupCount + 1, CAPACITY);
    System.arraycopy(wakeupTimesMs, 0, wakeupTimesMs, 1, wakeupCount - 1);
    wakeupTimesMs[0] = timeMs;
  }

  void removeWakeupsThrough(long timeMs) {
    int removedCount = 0;
    while (removedCount < wakeupCount && wakeupTimesMs[removedCount] <= timeMs) {
      removedCount++;
    }
    wakeupCount -= removedCount;
    System.arraycopy(wakeupTimesMs, removedCount, wakeupTimesMs, 0, wakeupCount);
  }

  private void encodeFields(Encoder encoder) {
    encoder.writeVarLong(timerCount);
    for (int index = 0; index < timerCount; index++) {
      encoder.writeSignedVarLong(timesMs[index]);
      encoder.writeSignedVarLong(dueTimesMs[index] - timesMs[index]);
    }
    encoder.writeVarLong(wakeupCount);
    for (int index = 0; index < wakeupCount; index++) {
      encoder.writeSignedVarLong(wakeupTimesMs[index]);
    }
    encoder.writeSignedVarLong(overflowCount);
    if (pagedCount != 0) {
      encoder.writeVarLong(pagedCount);
    }
  }

  private void decodeFields(Decoder decoder) {
    timerCount = (int) decoder.readVarLong();
    for (int index = 0; index < timerCount; index++) {
      timesMs[index] = decoder.readSignedVarLong();
      dueTimesMs[index] = timesMs[index] + decoder.readSignedVarLong();
    }
    wakeupCount = (int) decoder.readVarLong();
    for (int index = 0; index < wakeupCount; index++) {
      wakeupTimesMs[index] = decoder.readSignedVarLong();
    }
    overflowCount = (int) decoder.readSignedVarLong();
    pagedCount = decoder.getRemaining() > 0 ? (int) decoder.readVarLong() : 0;
  }
}

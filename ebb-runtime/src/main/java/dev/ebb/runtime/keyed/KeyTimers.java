package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A modifiable copy of the timers of one key, small enough for its {@linkplain ValueRows row}.
 *
 * <p>The encoding is {@link #MARKER}, a byte of counts and flags, and varints: the timers, the
 * wakeups, and any counts of further timers. Each time is relative to the one before it.
 */
public final class KeyTimers {
  public static final String TABLE_PREFIX = "timers-";

  private static final int CAPACITY = 6;
  private static final int COUNT_BITS = 3;
  private static final int COUNT_MASK = (1 << COUNT_BITS) - 1;

  /** Release 0.5.0 and earlier start with a count of timers in these bits, which is below it. */
  private static final int MARKER = COUNT_MASK;

  private static final int FURTHER_TIMERS_FLAG = 1 << (2 * COUNT_BITS);
  private static final int DELAYS_FLAG = FURTHER_TIMERS_FLAG << 1;

  /** An encoding is padded to a multiple of this, so that most changes can overwrite it. */
  private static final int SIZE_UNIT = 8;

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
  private int overflowCount;

  /** The further timers in {@link TimerPages}. */
  private int pagedCount;

  /** While there are paged timers, none is later than this. */
  private long pagedLimitMs;

  private boolean isModified;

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
        clear().decodeFields(decoder);
        return KeyTimers.this;
      }
    };
  }

  KeyTimers clear() {
    isModified = false;
    timerCount = 0;
    wakeupCount = 0;
    overflowCount = 0;
    pagedCount = 0;
    return this;
  }

  /** Returns whether it has changed since it was read, or since {@link #markStored}. */
  boolean isModified() {
    return isModified;
  }

  void markStored() {
    isModified = false;
  }

  public List<Timer> listTimers() {
    return IntStream.range(0, timerCount)
        .mapToObj(index -> new Timer(timesMs[index], dueTimesMs[index] - timesMs[index]))
        .toList();
  }

  public boolean hasTimers() {
    return timerCount > 0 || pagedCount != 0 || hasOverflowTimers();
  }

  boolean hasOverflowTimers() {
    return overflowCount != 0;
  }

  void addToOverflowCount(int difference) {
    isModified = true;
    overflowCount += difference;
  }

  /** Returns false if no paged timer is at or after {@code timeMs}. */
  boolean mayHavePagedTimerFrom(long timeMs) {
    return pagedCount > 0 && timeMs <= pagedLimitMs;
  }

  void countPagedTimer(long timeMs) {
    isModified = true;
    pagedLimitMs = pagedCount++ == 0 ? timeMs : Math.max(pagedLimitMs, timeMs);
  }

  void uncountPagedTimer() {
    isModified = true;
    pagedCount--;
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
    isModified = true;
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
    isModified = true;
    long timeMs = timesMs[index];
    timerCount--;
    System.arraycopy(timesMs, index + 1, timesMs, index, timerCount - index);
    System.arraycopy(dueTimesMs, index + 1, dueTimesMs, index, timerCount - index);
    return timeMs;
  }

  /** Forgetting a later wakeup only means that another may be added for the same time. */
  void addFirstWakeup(long timeMs) {
    isModified = true;
    wakeupCount = Math.min(wakeupCount + 1, CAPACITY);
    System.arraycopy(wakeupTimesMs, 0, wakeupTimesMs, 1, wakeupCount - 1);
    wakeupTimesMs[0] = timeMs;
  }

  void removeWakeupsThrough(long timeMs) {
    int removedCount = 0;
    while (removedCount < wakeupCount && wakeupTimesMs[removedCount] <= timeMs) {
      removedCount++;
    }
    isModified |= removedCount > 0;
    wakeupCount -= removedCount;
    System.arraycopy(wakeupTimesMs, removedCount, wakeupTimesMs, 0, wakeupCount);
  }

  /** The differences may overflow, which the decoder's sums undo. */
  private void encodeFields(Encoder encoder) {
    int start = encoder.getSize();
    boolean hasFurtherTimers = pagedCount != 0 || overflowCount != 0;
    boolean hasDelays = !Arrays.equals(timesMs, 0, timerCount, dueTimesMs, 0, timerCount);
    encoder.writeByte(MARKER);
    encoder.writeByte(
        timerCount
            | wakeupCount << COUNT_BITS
            | (hasFurtherTimers ? FURTHER_TIMERS_FLAG : 0)
            | (hasDelays ? DELAYS_FLAG : 0));
    long previousMs = 0;
    for (int index = 0; index < timerCount; index++) {
      encoder.writeSignedVarLong(dueTimesMs[index] - previousMs);
      previousMs = dueTimesMs[index];
      if (hasDelays) {
        encoder.writeSignedVarLong(dueTimesMs[index] - timesMs[index]);
      }
    }
    for (int index = 0; index < wakeupCount; index++) {
      encoder.writeSignedVarLong(wakeupTimesMs[index] - previousMs);
      previousMs = wakeupTimesMs[index];
    }
    if (hasFurtherTimers) {
      encoder.writeSignedVarLong(overflowCount);
      encoder.writeVarLong(pagedCount);
      encoder.writeSignedVarLong(pagedCount == 0 ? 0 : pagedLimitMs - previousMs);
    }
    int end = start + Math.ceilDiv(encoder.getSize() - start, SIZE_UNIT) * SIZE_UNIT;
    encoder.writeLong(0);
    encoder.truncate(end);
  }

  private void decodeFields(Decoder decoder) {
    long first = decoder.readVarLong();
    if (first != MARKER) {
      decodeEarlierForm(first, decoder);
      return;
    }
    int header = decoder.readByte();
    timerCount = header & COUNT_MASK;
    wakeupCount = header >> COUNT_BITS & COUNT_MASK;
    long previousMs = 0;
    for (int index = 0; index < timerCount; index++) {
      previousMs += decoder.readSignedVarLong();
      dueTimesMs[index] = previousMs;
      timesMs[index] = previousMs - ((header & DELAYS_FLAG) == 0 ? 0 : decoder.readSignedVarLong());
    }
    for (int index = 0; index < wakeupCount; index++) {
      previousMs += decoder.readSignedVarLong();
      wakeupTimesMs[index] = previousMs;
    }
    if ((header & FURTHER_TIMERS_FLAG) != 0) {
      overflowCount = (int) decoder.readSignedVarLong();
      pagedCount = (int) decoder.readVarLong();
      pagedLimitMs = previousMs + decoder.readSignedVarLong();
    }
  }

  private void decodeEarlierForm(long counts, Decoder decoder) {
    timerCount = (int) counts & COUNT_MASK;
    pagedCount = (int) (counts >>> COUNT_BITS);
    pagedLimitMs = Long.MAX_VALUE;
    for (int index = 0; index < timerCount; index++) {
      timesMs[index] = decoder.readSignedVarLong();
      dueTimesMs[index] = timesMs[index] + decoder.readSignedVarLong();
    }
    wakeupCount = (int) decoder.readVarLong();
    for (int index = 0; index < wakeupCount; index++) {
      wakeupTimesMs[index] = decoder.readSignedVarLong();
    }
    overflowCount = (int) decoder.readSignedVarLong();
  }
}

package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A modifiable copy of the timers of one key, small enough for its {@linkplain ValueRows row}. */
public final class KeyTimers {
  public static final String TABLE_PREFIX = "timers-";

  private static final int CAPACITY = 6;

  /** The encoding starts with the count of timers in this many bits, below {@link #pagedCount}. */
  private static final int COUNT_BITS = 3;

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
  int pagedCount;

  /** The rest of the encoding. A change of a paged timer needs to neither decode nor encode it. */
  private Bytes body = Bytes.EMPTY;

  private boolean isDecoded = true;
  private boolean isModified = true;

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
    isDecoded = true;
    isModified = true;
    timerCount = 0;
    wakeupCount = 0;
    overflowCount = 0;
    pagedCount = 0;
    return this;
  }

  public List<Timer> listTimers() {
    decodeBody();
    return IntStream.range(0, timerCount)
        .mapToObj(index -> new Timer(timesMs[index], dueTimesMs[index] - timesMs[index]))
        .toList();
  }

  public List<Long> listWakeupTimesMs() {
    decodeBody();
    return Arrays.stream(wakeupTimesMs, 0, wakeupCount).boxed().toList();
  }

  public boolean hasTimers() {
    return timerCount > 0 || pagedCount != 0 || hasOverflowTimers();
  }

  boolean hasOverflowTimers() {
    decodeBody();
    return overflowCount != 0;
  }

  void addToOverflowCount(int difference) {
    prepareChange();
    overflowCount += difference;
  }

  boolean isEmpty() {
    return !hasTimers() && wakeupCount == 0;
  }

  boolean isFull() {
    return timerCount == CAPACITY;
  }

  int findTimer(long timeMs) {
    decodeBody();
    for (int index = 0; index < timerCount; index++) {
      if (timesMs[index] == timeMs) {
        return index;
      }
    }
    return -1;
  }

  /** Returns the largest long if the row has no timer. */
  long getFirstDueTimeMs() {
    decodeBody();
    return timerCount == 0 ? Long.MAX_VALUE : dueTimesMs[0];
  }

  /** Returns whether the first timer would be missed unless a wakeup were added for it. */
  boolean needsWakeup() {
    decodeBody();
    return timerCount > 0 && (wakeupCount == 0 || wakeupTimesMs[0] > dueTimesMs[0]);
  }

  void addTimer(long timeMs, long dueTimeMs) {
    prepareChange();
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
    prepareChange();
    long timeMs = timesMs[index];
    timerCount--;
    System.arraycopy(timesMs, index + 1, timesMs, index, timerCount - index);
    System.arraycopy(dueTimesMs, index + 1, dueTimesMs, index, timerCount - index);
    return timeMs;
  }

  /** Forgetting a later wakeup only means that another may be added for the same time. */
  void addFirstWakeup(long timeMs) {
    prepareChange();
    wakeupCount = Math.min(wakeupCount + 1, CAPACITY);
    System.arraycopy(wakeupTimesMs, 0, wakeupTimesMs, 1, wakeupCount - 1);
    wakeupTimesMs[0] = timeMs;
  }

  void removeWakeupsThrough(long timeMs) {
    prepareChange();
    int removedCount = 0;
    while (removedCount < wakeupCount && wakeupTimesMs[removedCount] <= timeMs) {
      removedCount++;
    }
    wakeupCount -= removedCount;
    System.arraycopy(wakeupTimesMs, removedCount, wakeupTimesMs, 0, wakeupCount);
  }

  private void prepareChange() {
    decodeBody();
    isModified = true;
  }

  private void encodeFields(Encoder encoder) {
    encoder.writeVarLong(
        (long) pagedCount << COUNT_BITS | Objects.checkIndex(timerCount, 1 << COUNT_BITS));
    if (!isModified) {
      encoder.writeRaw(body.array(), body.offset(), body.length());
      return;
    }
    for (int index = 0; index < timerCount; index++) {
      encoder.writeSignedVarLong(timesMs[index]);
      encoder.writeSignedVarLong(dueTimesMs[index] - timesMs[index]);
    }
    encoder.writeVarLong(wakeupCount);
    for (int index = 0; index < wakeupCount; index++) {
      encoder.writeSignedVarLong(wakeupTimesMs[index]);
    }
    encoder.writeSignedVarLong(overflowCount);
  }

  private void decodeFields(Decoder decoder) {
    long counts = decoder.readVarLong();
    timerCount = (int) counts & ((1 << COUNT_BITS) - 1);
    pagedCount = (int) (counts >>> COUNT_BITS);
    body = decoder.readRaw(decoder.getRemaining());
    isDecoded = false;
    isModified = false;
  }

  private void decodeBody() {
    if (isDecoded) {
      return;
    }
    isDecoded = true;
    var decoder = new Decoder(body);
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

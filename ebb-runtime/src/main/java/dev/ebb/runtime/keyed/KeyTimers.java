package dev.ebb.runtime.keyed;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The timers of one key, small enough for its {@linkplain ValueRows row}.
 *
 * @param timers a few of the timers, in the order in which they fire
 * @param wakeupTimesMs some of the key's times in the {@link WakeupQueue}, ascending
 * @param overflowCount the timers that did not fit, and have entries of their own
 */
public record KeyTimers(List<Timer> timers, List<Long> wakeupTimesMs, int overflowCount) {
  static final KeyTimers NONE = new KeyTimers(List.of(), List.of(), 0);
  static final Codec<KeyTimers> CODEC = Codecs.ofRecord(KeyTimers.class);
  public static final String TABLE_PREFIX = "timers-";

  private static final int CAPACITY = 6;

  /** A timer for a time in the past has a delay, as it may not fire in the block that set it. */
  public record Timer(long timeMs, long delayMs) {
    public long getDueTimeMs() {
      return timeMs + delayMs;
    }
  }

  /** Returns null if {@code cell} holds a pipeline's state. */
  public static @Nullable KeyTimers decodeCell(EncodedState.Cell cell) {
    return cell.tableName().startsWith(TABLE_PREFIX)
        ? CODEC.decode(new Decoder(cell.value()))
        : null;
  }

  public boolean hasTimers() {
    return !timers.isEmpty() || overflowCount != 0;
  }

  boolean isEmpty() {
    return !hasTimers() && wakeupTimesMs.isEmpty();
  }

  boolean isFull() {
    return timers.size() == CAPACITY;
  }

  int findTimer(long timeMs) {
    for (int index = 0; index < timers.size(); index++) {
      if (timers.get(index).timeMs == timeMs) {
        return index;
      }
    }
    return -1;
  }

  /** Returns whether the first timer would be missed unless a wakeup were added for it. */
  boolean needsWakeup() {
    return !timers.isEmpty()
        && (wakeupTimesMs.isEmpty() || wakeupTimesMs.getFirst() > timers.getFirst().getDueTimeMs());
  }

  KeyTimers addTimer(Timer timer) {
    var changed = new ArrayList<>(timers);
    int index = changed.size();
    while (index > 0 && changed.get(index - 1).getDueTimeMs() > timer.getDueTimeMs()) {
      index--;
    }
    changed.add(index, timer);
    return new KeyTimers(changed, wakeupTimesMs, overflowCount);
  }

  KeyTimers removeTimer(int index) {
    var changed = new ArrayList<>(timers);
    changed.remove(index);
    return new KeyTimers(changed, wakeupTimesMs, overflowCount);
  }

  /** Forgetting a later wakeup only means that another may be added for the same time. */
  KeyTimers addFirstWakeup(long timeMs) {
    var changed = new ArrayList<>(List.of(timeMs));
    changed.addAll(wakeupTimesMs.subList(0, Math.min(wakeupTimesMs.size(), CAPACITY - 1)));
    return new KeyTimers(timers, changed, overflowCount);
  }

  KeyTimers removeWakeupsThrough(long timeMs) {
    var changed = new ArrayList<>(wakeupTimesMs);
    changed.removeIf(wakeupTimeMs -> wakeupTimeMs <= timeMs);
    return new KeyTimers(timers, changed, overflowCount);
  }

  KeyTimers addOverflowCount(int difference) {
    return new KeyTimers(timers, wakeupTimesMs, overflowCount + difference);
  }
}
